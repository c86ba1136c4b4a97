package collection

// A meter behind a NAT, or at an address that the fog does not know, cannot be asked. It comes by itself, so
// a total waits for its retries, and a holder is told when to come back. See journal/meters-behind-a-nat.md.

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Retries count as having stopped after a gap of the retry period divided by retryGapDivisor.
const retryGapDivisor = 8

// retries is what the meters that have come by themselves show of those that have yet to.
type retries struct {
	period retryPeriod
	// arrivedAt is the time of the last overdue report.
	arrivedAt time.Duration
	// moves holds the last minOverloadCount meters that have got a new address, oldest first.
	moves []move
}

type move struct {
	meter   *Meter
	movedAt time.Duration
}

// retryPeriod holds the longest Answer.RetryDelay of this interval, which is that of meter, and the longest of
// any other meter.
type retryPeriod struct {
	meter           *Meter
	longest, second time.Duration
}

func (p *retryPeriod) add(meter *Meter, delay time.Duration) {
	if meter != p.meter {
		p.second = max(p.second, min(p.longest, delay))
	}
	if delay > p.longest {
		p.meter, p.longest = meter, delay
	}
}

// get ignores the longest delay once another meter has stated one, so that one faulty meter delays no total.
func (p *retryPeriod) get() time.Duration { return cmp.Or(p.second, p.longest) }

func newRetries() retries {
	return retries{arrivedAt: minTime}
}

func (r *retries) addMove(meter *Meter) {
	r.moves = slices.DeleteFunc(r.moves, func(other move) bool { return other.meter == meter })
	r.moves = append(r.moves[max(len(r.moves)+1-minOverloadCount, 0):], move{meter, meter.Epoch.mesh.now})
}

// haveMoved reports whether meterCount different meters have got a new address from since on.
func (r *retries) haveMoved(meterCount int, since time.Duration) bool {
	return len(r.moves) >= meterCount && r.moves[len(r.moves)-meterCount].movedAt >= since
}

// getRetryTime returns the time in which a meter that needs a reply makes three attempts.
func (m *Mesh) getRetryTime() time.Duration {
	backoff := max(m.Timing.RadioTimeout(), m.GetTimeout())
	for _, c := range m.collectors {
		backoff = max(backoff, max(c.GetRoundTime(), c.getPollTime())/deployment.TimeoutsPerRound)
	}
	return 4 * backoff
}

// getBurstEnd returns the time after a close by which a live meter has made three attempts.
func (m *Mesh) getBurstEnd() time.Duration { return m.getSpreadEnd() + m.getRetryTime() }

// getRetryPeriod returns the time within which every meter with an overdue report makes an attempt.
func (m *Mesh) getRetryPeriod() time.Duration {
	return max(m.retries.period.get(), m.Timing.MaxBackoff())
}

// awaitsRetries reports whether a live meter may be silent because no request reaches it. Without a NAT that
// takes a renumbering, of which one meter's new address is no evidence.
func (t *TotalLink) awaitsRetries() bool {
	m := t.epoch.mesh
	return m.HasNAT || m.retries.haveMoved(2, t.GetCloseTime()+m.Timing.Cutoff)
}

// GetRetryEnd returns the time by which a live meter that cannot be asked has retried by itself.
func (t *TotalLink) GetRetryEnd() time.Duration {
	m := t.epoch.mesh
	burstEnd, period := m.getBurstEnd(), m.getRetryPeriod()
	since := max(min(t.getReturnTime(), m.now), m.upSince)
	if !t.IsLate() {
		// A meter's backoff has grown with the part of the outage in which it still had attempts to make.
		retryEnd := t.GetCloseTime() + burstEnd
		overlap := min(retryEnd, m.upSince) - m.downSince
		// Meters are returning, unless the floor was met by the reports that a new leader has loaded.
		if m.HasNAT && t.GetFloorTime() > max(retryEnd, m.upSince) && t.GetDelayedReportTime() >= t.GetFloorTime() {
			retryEnd = t.GetFloorTime() + period
		}
		return max(retryEnd, m.upSince+min(overlap, max(m.getRetryTime(), m.retries.period.get()))*3/2)
	} else if !t.awaitsRetries() {
		return since + m.Timing.Cutoff
	}
	if m.HasNAT && m.retries.period.second == 0 { // No other meter confirms it. A correct one pauses for less.
		period = min(period, max((since-t.GetCloseTime())*5/8, 3*m.Timing.MaxBackoff()))
	}
	// Meters may return one by one, but the end of an outage is the same for all.
	retryEnd := since + period
	if m.upSince > t.GetCloseTime() && m.upSince-m.downSince > period {
		retryEnd = max(m.upSince+period, since+period/4)
	}
	// It is longer while reports keep coming, but each meter sends at the latest with its next reading.
	retryEnd = max(retryEnd, m.retries.arrivedAt+period/retryGapDivisor)
	closeAt := m.GetCloseTime(m.Timing.IntervalAt(m.origin.Add(since - burstEnd)))
	return min(retryEnd, max(closeAt+burstEnd, since+m.Timing.Cutoff))
}

// needsHolders reports whether a recovery may begin soon.
func (t *TotalLink) needsHolders() bool {
	m, previous := t.epoch.mesh, t.epoch.FindTotal(t.Interval-1)
	isWithheldAgain := t.HasCount() && !t.MeetsFloor() && previous != nil && previous.IsSuspended()
	switch {
	case !m.IsOverdue(t.Interval) && !isWithheldAgain || m.now < t.epoch.resumedUntil+m.Timing.Cutoff:
		return true
	case !t.MeetsFloor() && !t.IsFrozen():
		return false
	}
	// A deferred backlog has had little of the time until the deadline, so it gets as much again.
	pollEnd := m.GetCloseTime(m.closedInterval) + m.Timing.Deadline
	if m.defersBacklog() {
		pollEnd += m.Timing.Deadline
	}
	return m.now < pollEnd || !m.IsBacklog(t.Interval) && t.IsFrozen() ||
		t.MeetsFloor() && m.now < t.GetRetryEnd()+m.Timing.Cutoff
}

// countMissing returns the number of reports of interval that all totals still wait for.
func (m *Mesh) countMissing(interval uint32) (count int) {
	for _, e := range m.epochs {
		if t := e.FindTotal(interval); t != nil && t.IsCollecting() {
			count += t.CountMissing()
		}
	}
	return count
}

// GetOutcomeDelay returns the time after a receipt for interval at which the meter should poll for its ack. It is 0
// unless the reports arrive about as fast as meters send them, and the meter then waits for the deadline.
func (meter *Meter) GetOutcomeDelay(interval uint32) time.Duration {
	const minFraction = 0.8
	m := meter.Epoch.mesh
	age := m.now - m.GetCloseTime(interval)
	// A meter sends at the later of two times within the burst: that of its reading, and the assigned one.
	progress := min(max((age-m.Timing.RadioTimeout()).Seconds()/m.Timing.Burst().Seconds(), 0), 1)
	if c := meter.collector; c == nil || age > m.Timing.Cutoff || c.getSpread() > m.Timing.Cutoff ||
		float64(m.countMissing(interval)) > float64(c.MeterCount)*(1-minFraction*progress*progress) {
		return 0
	}
	return m.Timing.Cutoff + m.recoveryTime
}

// estimateSealTime returns a time before which the total is unlikely to need its holders. It uses only this
// interval's rate, because a short queue behind much jitter can be full without counting as congested.
func (t *TotalLink) estimateSealTime(c *Collector) time.Duration {
	m := t.epoch.mesh
	twiceTheAge := 2*m.now - m.GetCloseTime(m.closedInterval)
	// The last report of a late total may arrive at any time, and its seal then waits for the holders.
	latestAt := m.now + c.getMaxPollDelay()
	switch limit := t.GetCloseTime() + m.Timing.RetryLimit() + 2*m.Timing.RadioTimeout(); {
	case t.IsSealed():
		return m.now
	case m.now < limit || !t.IsLate():
		const attemptsPerReport = 1.5
		seconds := attemptsPerReport * float64(m.countMissing(t.Interval)) / max(c.GetPeakRate(), 1)
		sealAt := m.now + time.Duration(seconds*float64(time.Second))
		if c.HasQueued() && t.CountMissing() > 0 { // First attempts last until the end of the spread.
			return min(max(sealAt, t.GetCloseTime()+c.getSpread()+m.getRetryTime()/4), limit)
		}
		return min(sealAt, twiceTheAge, limit)
	case !c.HasQueuedInInterval() && !c.IsSilent() || t.CountMissing() == 0:
		return m.now
	case !t.MeetsFloor():
		return min(twiceTheAge, latestAt)
	}
	return min(max(t.GetRetryEnd(), m.retries.arrivedAt+m.retries.period.get()/3), latestAt)
}

// GetHolderDelay returns the time after which a holder behind a NAT should poll, or 0 if no total needs it. On a
// congested link it stays away until the seal, because the holders' keepalives can take all of the airtime.
func (meter *Meter) GetHolderDelay() time.Duration {
	m, neededAt := meter.Epoch.mesh, never
	for _, t := range meter.Epoch.Totals {
		if meter.collector != nil && neededAt > m.now && t.needsHolders() {
			sealAt := t.estimateSealTime(meter.collector)
			if t.IsMissing(int(meter.Slot)) { // Its own report comes first, and cancels the poll.
				sealAt = max(sealAt, t.GetCloseTime()+m.Timing.Cutoff)
			}
			if m.IsBacklog(t.Interval) {
				sealAt = max(sealAt, m.GetBacklogStartTime())
			}
			neededAt = min(neededAt, sealAt)
		}
	}
	if neededAt == never {
		return 0
	}
	// The slot varies it, so that the holders do not all return at once.
	const stepCount = 16
	delay := neededAt - m.now - m.Timing.KeepalivePeriod()/2*time.Duration(meter.Slot%stepCount)/stepCount
	return max(delay, meter.collector.getPollPeriod())
}
