package linkmode

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// NAT is the Mode of a mesh whose meters send first, and retry until they have a receipt. No window limits those
// datagrams. Only the send delay and the round time in an ack do. See journal/bugs/collection/nat-mesh-collapses.md.
type NAT struct {
	p *Policy
	// setAt is Config.NATSetAt.
	setAt time.Duration
}

// cellReportsPerTick is the unpaced load that a cell of 250 kbit/s carries.
const cellReportsPerTick = 150

// NeedsBinding implements Mode.
func (NAT) NeedsBinding() bool { return true }

// IsReachable implements Mode. Until a meter has the route that follows setAt, it sends each report once and relies on
// requests. Without those, one lost datagram would leave it out of its total.
func (n NAT) IsReachable(lastReceivedAt time.Duration) bool {
	now, timing := n.p.mesh.GetTime(), n.p.timing
	return now-lastReceivedAt < timing.BindingTime() ||
		n.setAt > 0 && now < n.setAt+deployment.RouteDelayIntervals*timing.Interval+timing.Deadline
}

// GetCollectorPrefix implements Mode. The NAT's addresses do not show the border routers.
func (NAT) GetCollectorPrefix(netip.Addr) netip.Prefix { return netip.Prefix{} }

// GetRoundTime implements Mode. The meters of an overloaded link derive their spread from it.
func (n NAT) GetRoundTime(load Load) time.Duration {
	if spread := n.p.overload.nextSpread; spread > 0 {
		return spread * 2 / 3
	}
	return n.measureRoundTime(load)
}

// measureRoundTime follows load.Rate. No window can correct an optimistic guess, so the link has getInitialRoundTime
// until a collection has measured it. A multi-hop mesh keeps at least that, because it collapses without a rising delay
// before. See journal/load-behind-a-nat.md.
func (n NAT) measureRoundTime(load Load) time.Duration {
	initial := n.getInitialRoundTime(load.MeterCount)
	roundTime := n.p.computeRoundTime(load, max(initial, n.p.timing.Burst()/headroom))
	if !load.HasCollected || n.p.timing.IsMultihop() {
		return max(roundTime, initial)
	}
	return roundTime
}

// getInitialRoundTime is at most two thirds of Timing.SpreadLimit, because a NAT may hide any number of border routers.
func (n NAT) getInitialRoundTime(meterCount int) time.Duration {
	timing, rate := n.p.timing, time.Duration(cellReportsPerTick)
	if n.p.timing.IsMultihop() {
		rate = deployment.MeshReportsPerTick
	}
	return min(time.Duration(meterCount)*timing.Tick()/rate, timing.Deadline/3)
}

// GetSpread implements Mode. It leaves time for retries before the deadline, unless the link is overloaded.
func (n NAT) GetSpread(load Load) time.Duration {
	return max(min(headroom*n.GetRoundTime(load), n.p.timing.SpreadLimit()), n.p.overload.nextSpread)
}

// IsFull implements Mode. It is the meters' own test of the round time in their acks.
func (n NAT) IsFull(load Load) bool { return n.getStatedRoundTime(load) > n.p.timing.Burst() }

func (n NAT) getStatedRoundTime(load Load) time.Duration {
	return max(n.GetRoundTime(load), n.GetPollTime(load))
}

// mayBeFull reports whether IsFull holds, or may have held for the acks of the previous interval. The rate grows by a
// quarter at each close.
func (n NAT) mayBeFull() bool {
	for index := range n.p.mesh.CountCollectors() {
		if n.getStatedRoundTime(n.p.mesh.GetLoad(index)) > n.p.timing.Burst()*3/4 {
			return true
		}
	}
	return false
}

// GetRetryStart implements Mode.
func (n NAT) GetRetryStart() time.Duration {
	switch timing, spreadEnd := n.p.timing, n.p.GetSpreadEnd(); {
	case spreadEnd > timing.SpreadLimit(): // Without wire.CapabilityOverload, a second retry waits for over a round.
		return 2 * spreadEnd
	case n.mayBeFull():
		return timing.GetDeferredRetry(timing.SpreadLimit())
	default:
		return spreadEnd
	}
}

// GetSendDelay implements Mode.
func (n NAT) GetSendDelay(load Load, sender Sender) time.Duration {
	fraction := deployment.GetRankPosition(sender.Rank)
	spread := n.GetSpread(load)
	n.p.overload.assignedSpread = max(n.p.overload.assignedSpread, n.p.overload.nextSpread)
	delay := computeLevelDelay(fraction, float64(spread), float64(n.p.timing.Burst()))
	return max(time.Duration(delay), n.p.timing.Tick())
}

// computeLevelDelay returns the delay within spread before which fraction of the meters send. A meter whose reading is
// later than its delay sends with that reading, so uniform delays would double the rate at the end of burst. Fewer
// delays in its second half keep the rate level, whether the readings come at once or throughout burst.
func computeLevelDelay(fraction, spread, burst float64) float64 {
	switch uniform := fraction * (spread - burst/4); {
	case spread <= burst:
		return fraction * spread
	case uniform <= burst/2:
		return uniform
	case uniform <= burst*3/4:
		return burst * burst / 4 / (burst - uniform)
	default:
		return uniform + burst/4
	}
}

// GetDeferral implements Mode.
func (NAT) GetDeferral(Load, Sender) time.Duration { return 0 }

// GetPollTime implements Mode. It is 0 unless the neighborhoods are so small that the polls outnumber the reports. The
// meters' timeouts follow the round time in an ack, which must then cover the polls.
// See journal/bugs/collection/nat-polls-after-outage.md.
func (n NAT) GetPollTime(load Load) time.Duration {
	if !load.HasQueued || load.Rate == 0 {
		return 0
	}
	pollCount := n.p.mesh.CountHolders() * n.p.countPollsPerDeadline()
	if pollCount <= load.MeterCount {
		return 0
	}
	// After a stall of the host, the rate of a fast link is only its demand. Its round trip shows that.
	exchangeTime := min(time.Duration(float64(time.Second)/load.Rate), 2*load.RoundTrip)
	return min(time.Duration(pollCount)*exchangeTime, n.p.timing.Deadline)
}

func (p *Policy) countPollsPerDeadline() int {
	return int(p.timing.Deadline / p.timing.KeepalivePeriod())
}

// GetPollPeriod returns the least time between a holder's polls, which may take a third of the link. Beyond
// Timing.KeepalivePeriod the holder's binding expires, and it gets its share request when it polls.
func (p *Policy) GetPollPeriod(load Load) time.Duration {
	period := max(p.timing.KeepalivePeriod(), headroom*p.GetPollTime(load)/time.Duration(p.countPollsPerDeadline()))
	isLate := p.mesh.GetTime() >= p.mesh.GetCloseTime(p.getClosedInterval())+p.timing.Deadline
	if load.MeterCount > 0 && p.GetRoundTime(load) > p.timing.Burst() && (isLate || p.overload.spread > 0) {
		holderTime := p.GetRoundTime(load) * time.Duration(p.mesh.CountHolders()) / time.Duration(load.MeterCount)
		period = max(period, min(holderTime*5/2, p.timing.Deadline/2))
	}
	return period
}

// GetMaxPollDelay returns the longest time between the polls of a holder while a late total needs it.
func (p *Policy) GetMaxPollDelay(load Load) time.Duration {
	if load.HasQueued {
		return max(p.GetPollPeriod(load), p.GetRoundTime(load))
	}
	return p.GetPollPeriod(load)
}

// GetShareRate implements Mode.
func (NAT) GetShareRate(load Load) float64 { return load.Rate }

// GetEpochExchangePeriod returns the least time between two share exchanges of one neighborhood, or 0. Its holders may
// all be behind one border router, whose collapse the window of a whole mesh behind a NAT would notice too late.
func (p *Policy) GetEpochExchangePeriod(load Load) time.Duration {
	if p.GetExchangeRateLimit(load) == 0 || p.GetRoundTime(load) <= p.timing.Burst() {
		return 0
	}
	return p.timing.Tick() / (deployment.MeshReportsPerTick - 1) // The holders' polls take the rest.
}

// GetExchangeRateLimit implements Mode. On a full mesh the holders' polls go on, so the exchanges take half of the
// rate, unless that is less than one border router carries.
func (n NAT) GetExchangeRateLimit(load Load) float64 {
	if !n.p.timing.IsMultihop() || !n.IsFull(load) {
		return 0
	}
	rate := min(load.Rate, float64(load.MeterCount)/n.GetRoundTime(load).Seconds()) // load.Rate may be from key setup.
	return max(rate/2, deployment.MeshReportsPerTick/n.p.timing.Tick().Seconds())
}

// DefersBacklog implements Mode. On a link near its capacity, share requests and the holders' polls on top of the
// current reports would collapse it.
func (n NAT) DefersBacklog() bool {
	for index := range n.p.mesh.CountCollectors() {
		if n.p.GetRoundTime(n.p.mesh.GetLoad(index)) > n.p.timing.Burst()/2 {
			return true
		}
	}
	return false
}

// GetMonitoredPeriod implements Mode. No request precedes the seal, and an echo needs a meter that has just sent.
func (n NAT) GetMonitoredPeriod(a Activity) (activeAt, endAt time.Duration, isMonitored bool) {
	timing := n.p.timing
	return max(a.CloseAt, a.LastReceivedAt), min(a.CloseAt+timing.Cutoff, a.LastReceivedAt+timing.RadioTimeout()), true
}

// MayMissRequests implements Mode.
func (NAT) MayMissRequests(time.Duration) bool { return true }

// GetAnnouncementEnd implements Mode. A meter behind a NAT announces nothing.
func (NAT) GetAnnouncementEnd(Total) time.Duration { return wakeup.MinTime }

// GetRetryEnd implements Mode.
func (n NAT) GetRetryEnd(t Total) time.Duration {
	p := n.p
	runEndAt, found := p.FindRunEnd(t)
	if !found {
		return n.getStatedRetryEnd(t)
	} else if t.AwaitsOnlyRetryRuns() {
		return runEndAt
	}
	return max(runEndAt, n.getStatedRetryEnd(t))
}

// getStatedRetryEnd is GetRetryEnd by the delays that other meters have stated.
func (n NAT) getStatedRetryEnd(t Total) time.Duration {
	p := n.p
	period := p.getRetryPeriod()
	if !t.IsLate() {
		// A floor that is met this late shows that meters are returning, unless a new leader has loaded the reports.
		retryEnd, floorAt := t.GetCloseTime()+p.getAttemptsEnd(), t.GetFloorTime()
		if _, outageEnd := p.mesh.GetLastOutage(); floorAt > max(retryEnd, outageEnd) &&
			t.GetDelayedReportTime() >= floorAt {
			retryEnd = floorAt + period
		}
		return max(retryEnd, p.getOutageRetryEnd(t))
	}
	since := p.getWaitStart(n.getReturnTime(t))
	if p.Retries.period.second == 0 { // No second meter confirms period. This is the most that a correct one states.
		period = min(period, max((since-t.GetCloseTime())*5/8, 3*p.timing.MaxBackoff()))
	}
	return max(p.getLateRetryEnd(t, since, period), t.GetCloseTime()+p.getAttemptsEnd())
}

// GetBurstEnd implements Mode.
func (n NAT) GetBurstEnd() time.Duration {
	return n.p.mesh.GetCloseTime(n.p.getClosedInterval()) + n.p.getAttemptsEnd()
}

// GetAbsenceTime implements Mode. A meter whose report the leader could not store sends again only with its next
// reading. On a link near its capacity, even those attempts may all be lost.
func (n NAT) GetAbsenceTime(load Load, lastReceivedAt, lateTimeout time.Duration) time.Duration {
	p := n.p
	attemptsEnd := p.mesh.GetCloseTime(p.mesh.GetIntervalAt(lastReceivedAt)) + p.getAttemptsEnd()
	// load.HasQueued alone also holds for a fast link, after the share requests of a backlog.
	if load.HasQueued && max(p.GetRoundTime(load), n.GetPollTime(load)) > p.timing.Burst()/2 {
		return max(lastReceivedAt+lateTimeout, attemptsEnd)
	}
	return attemptsEnd
}

// LimitLateIdleTime implements Mode.
func (n NAT) LimitLateIdleTime(limit time.Duration) time.Duration {
	return min(limit, n.p.getRetryPeriod()/retryGapDivisor)
}

// GetSealReserve implements Mode. recoveryTime was measured under the meters' retries, which stop soon after
// Timing.RetryLimit.
func (n NAT) GetSealReserve(recoveryTime time.Duration) time.Duration {
	timing := n.p.timing
	remaining := timing.Deadline - timing.RetryLimit() - 3*timing.RadioTimeout()
	reserve := min(recoveryTime, max(recoveryTime*2/3, remaining))
	switch {
	case !n.mayBeFull():
		return reserve
	case timing.IsMultihop() && n.DefersBacklog(): // The shares take about 8 s at GetEpochExchangePeriod.
		return max(reserve, timing.Deadline/9)
	}
	return max(reserve, timing.Deadline/7)
}
