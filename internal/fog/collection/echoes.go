package collection

// An echo is a request for nothing. It shows that the link works, reads a meter's clock, and
// measures the delay behind datagrams that have no answer of their own.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/fog/scheduler"
)

// echoTargets selects the meters of one collector that get its echoes.
type echoTargets struct {
	// candidates holds the last meters that have sent a fresh datagram, of which addedCount have been added.
	candidates [16]*Meter
	addedCount int
	// cursor rotates through the candidates and the meters, and holderCursor through the holders.
	cursor, holderCursor int
	skipsCandidates      bool
	// lastSender has sent a datagram since the last sendEchoToLastSender, which was at senderEchoAt, or is nil.
	lastSender   *Meter
	senderEchoAt time.Duration
	// refreshedAt is the time of the last echo of refreshTimeout.
	refreshedAt time.Duration
}

func (t *echoTargets) addCandidate(meter *Meter) {
	if !slices.Contains(t.candidates[:], meter) {
		t.candidates[t.addedCount%len(t.candidates)] = meter
		t.addedCount++
	}
}

// CheckLink sends echoes where requests go unanswered, and returns the time of the next call.
func (m *Mesh) CheckLink() (wakeAt time.Duration) {
	wakeAt = m.monitorBurst()
	for _, c := range m.collectors {
		timeout, maxPeriod := c.getEchoTimeout(), m.Timing.MaxBackoff()/4
		if !c.HasQueued() { // A link with spare capacity can afford to have its return noticed sooner.
			maxPeriod = m.Timing.RadioTimeout()
		}
		// The answer to an echo collides with a hidden head's long frame, whose retries then cause the next timeout.
		// The request to the next head checks the link as well.
		if m.HasHeads() && c.HasQueued() {
			timeout *= 2
		}
		if endAt := c.getReservationEnd(); m.now < endAt {
			wakeAt = min(wakeAt, endAt)
			continue
		}
		if m.now >= c.GetEchoTime(timeout, maxPeriod) {
			if c.AddEcho(m.now) {
				if c.rotateGateway(); m.now >= m.answeredAt+2*timeout {
					m.sendEchoes(1) // The other collectors show whether the whole link is down.
				}
				if !c.HasQueued() { // The loss of a single echo through the next gateway would cost a whole period.
					c.sendEchoes(1)
				}
			}
			c.sendEchoes(1)
			c.probeFurtherGateways()
		}
		c.sendEchoToLastSender()
		wakeAt = min(wakeAt, c.GetEchoTime(timeout, maxPeriod), c.sendStatusRound(), c.refreshTimeout())
	}
	return wakeAt
}

// getEchoTimeout keeps the echoes to a small part of a slow link behind a NAT while that delivers other datagrams.
// Their answers would otherwise sustain its collapse.
func (c *Collector) getEchoTimeout() time.Duration {
	const exchangesPerEcho = 20
	m := c.mesh
	if !m.policy.NeedsBinding() || !c.HasQueued() || m.now-c.lastReceivedAt >= m.Timing.RadioTimeout() {
		return c.GetTimeout()
	}
	period := time.Duration(exchangesPerEcho / max(c.GetRate(), 1) * float64(time.Second))
	return max(c.GetTimeout(), min(period, 2*m.Timing.RadioTimeout()))
}

// monitorBurst sends an echo when a fast link is idle while reports should be arriving, and returns the time of the
// next call. On a slow or full link the echoes would cost more than the earlier failover gains.
func (m *Mesh) monitorBurst() (wakeAt time.Duration) {
	period := m.Timing.RadioTimeout() / 3
	activeAt, endAt, isMonitored := m.policy.GetMonitoredPeriod(linkmode.Activity{
		CloseAt: m.GetCloseTime(m.closedInterval), ProgressAt: max(m.reportedAt, m.answeredAt),
		LastReceivedAt: m.lastReceivedAt,
	})
	isFast := m.GetTimeout() <= period/2 && !slices.ContainsFunc(m.collectors, (*Collector).HasQueued)
	if !isMonitored || !isFast || !m.isCollecting() {
		return never
	}
	if m.now < endAt && m.now >= max(activeAt, m.monitoredAt)+period {
		m.monitoredAt = m.now
		m.sendEchoes(1)
	}
	if wakeAt = max(activeAt, m.monitoredAt) + period; wakeAt <= m.now {
		return never
	}
	return wakeAt
}

// refreshTimeout measures an idle link while its totals wait for the cutoff, and returns the time of the next call.
// Requests to dark meters give no samples, so a timeout from a stall in the previous interval would otherwise slow the
// search for a gateway. See journal/bugs/collection/stall-inflates-next-timeout.md.
func (c *Collector) refreshTimeout() (wakeAt time.Duration) {
	m, t := c.mesh, &c.echoTargets
	closeAt, period := m.GetCloseTime(m.closedInterval), m.Timing.Tick()/4
	isFast := c.GetTimeout() < m.Timing.RadioTimeout()/2 && !m.Timing.IsMultihop() && !m.HasHeads()
	if !isFast || !c.NeedsSamples() || c.IsSilent() || m.policy.NeedsBinding() || !m.isCollecting() {
		return never
	}
	dueAt := max(max(closeAt+m.Timing.Burst(), m.reportedAt)+m.Timing.RadioTimeout(), t.refreshedAt+period)
	if max(m.now, dueAt) >= closeAt+m.Timing.Cutoff {
		return never
	} else if m.now < dueAt {
		return dueAt
	}
	t.refreshedAt = m.now
	c.sendEchoes(1)
	return m.now + period
}

// confirmLink calls for an answer from now on. The totals that need one at the same time share it.
func (m *Mesh) confirmLink() {
	if m.confirmedAt != m.now {
		m.confirmedAt = m.now
		m.sendEchoes(2)
	}
}

// sendEchoes divides at least count echoes evenly among the collectors.
func (m *Mesh) sendEchoes(count int) {
	for _, c := range m.collectors {
		if !c.IsSilent() {
			c.AddRequest(m.now) // A link without a reachable meter must become silent too.
			c.sendEchoes((count-1)/len(m.collectors) + 1)
		}
	}
}

// sendEchoes selects count meters. It prefers the candidates that have sent since their last timeout. On a silent link
// every other call skips them, because they may all be absent, and seem alive only through replays.
func (c *Collector) sendEchoes(count int) {
	if c.mesh.policy.NeedsBinding() && c.IsSilent() && c.gateway.index > 0 && c.sendEchoToHolder() {
		return
	}
	t := &c.echoTargets
	t.skipsCandidates = c.IsSilent() && !t.skipsCandidates
	for index := 0; index < len(t.candidates) && count > 0 && !t.skipsCandidates; index++ {
		t.cursor++
		meter := t.candidates[t.cursor%len(t.candidates)]
		if meter != nil && meter.IsAnswering() && meter.collector == c {
			meter.sendEcho(scheduler.KindLinkCheck)
			count--
		}
	}
	for range count {
		c.sendEchoToAnyMeter()
	}
}

// sendEchoToLastSender ends the silence of a link behind a NAT as soon as a meter gets through. Only that meter's
// binding is certain, because the NAT may have lost the others.
// See journal/bugs/collection/lost-bindings-silence-link.md.
// It does the same on a relayed mesh that is down through two gateways, because its few heads are the only candidates,
// and can all be dark.
func (c *Collector) sendEchoToLastSender() {
	m, t := c.mesh, &c.echoTargets
	if isRelayedOutage := m.HasHeads() && c.HasNextGatewayFailed(); !m.policy.NeedsBinding() && !isRelayedOutage ||
		!c.IsSilent() {
		t.lastSender = nil
	} else if t.lastSender != nil && m.now >= t.senderEchoAt+c.getEchoTimeout() {
		t.lastSender.sendEcho(scheduler.KindLinkCheck)
		t.lastSender, t.senderEchoAt = nil, m.now
	}
}

// sendEchoToHolder reports whether it has found a reachable one. Behind a NAT only holders keep a binding to
// another gateway. Every fourth call finds none, because the holders may all be absent.
func (c *Collector) sendEchoToHolder() (isSent bool) {
	t := &c.echoTargets
	if t.holderCursor++; t.holderCursor%4 == 0 {
		return false
	}
	for index := range c.mesh.epochs {
		e := c.mesh.epochs[(t.holderCursor+index)%len(c.mesh.epochs)]
		for offset := range e.Committee {
			meter := e.GetMeter(e.Committee[(t.holderCursor+offset)%len(e.Committee)])
			if meter.collector == c && meter.IsReachable() {
				meter.sendEcho(scheduler.KindLinkCheck)
				return true
			}
		}
	}
	return false
}

// sendEchoToAnyMeter selects distant slots in consecutive calls, because a street without power has adjacent ones.
func (c *Collector) sendEchoToAnyMeter() {
	const primeStride = 8419
	m, t := c.mesh, &c.echoTargets
	for range m.epochs {
		t.cursor++
		meters := m.epochs[t.cursor%len(m.epochs)].meters
		for offset := range meters {
			if meter := meters[(t.cursor*primeStride+offset)%len(meters)]; meter.collector == c && meter.IsReachable() {
				meter.sendEcho(scheduler.KindLinkCheck)
				return
			}
		}
	}
}
