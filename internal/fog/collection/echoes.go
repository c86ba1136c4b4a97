package collection

// An echo is a request for nothing. It shows that the link works, reads a meter's clock, and
// measures the delay behind datagrams that have no answer of their own.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/congestion"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// repliesPerEcho lets a link on which meters speak first be measured too.
const repliesPerEcho = 32

// IsSilent reports whether an echo has gone unanswered.
func (c *Collector) IsSilent() bool { return c.monitor.IsSilent() }

func (c *Collector) addCandidate(meter *Meter) {
	if !slices.Contains(c.candidates[:], meter) {
		c.candidates[c.addedCount%len(c.candidates)] = meter
		c.addedCount++
	}
}

// CheckLink sends echoes where requests go unanswered, and returns the time of the next call.
func (m *Mesh) CheckLink() (wakeAt time.Duration) {
	wakeAt = m.monitorBurst()
	for _, c := range m.collectors {
		timeout, maxPeriod := c.window.GetTimeout(), m.Timing.MaxBackoff()/4
		if !c.window.Rate.IsLimit() { // A link with spare capacity can afford to have its return noticed sooner.
			maxPeriod = m.Timing.RadioTimeout()
		}
		if m.now >= c.monitor.GetEchoTime(timeout, maxPeriod) {
			if c.monitor.AddEcho(m.now) {
				if c.rotateGateway(); m.now >= m.answeredAt+2*timeout {
					m.sendEchoes(1) // The other collectors show whether the whole link is down.
				}
			}
			c.sendEchoes(1)
			c.probeFurtherGateways()
		}
		wakeAt = min(wakeAt, c.monitor.GetEchoTime(timeout, maxPeriod), c.sendStatusRound())
	}
	return wakeAt
}

// monitorBurst sends an echo when a fast link falls quiet during the burst, and returns the time of the next call.
// No request is due then, so a cut that loses the reports would be found only after the burst.
func (m *Mesh) monitorBurst() (wakeAt time.Duration) {
	period, closeAt := m.Timing.RadioTimeout()/3, m.GetCloseTime(m.closedInterval)
	endAt, activeAt := closeAt+m.Timing.Burst(), max(closeAt, m.reportedAt, m.answeredAt)
	if m.HasNAT { // No request precedes the seal, and an echo needs a meter that has just sent.
		endAt, activeAt = min(closeAt+m.Timing.Cutoff, m.lastReceivedAt+m.Timing.RadioTimeout()), max(closeAt, m.lastReceivedAt)
	}
	if len(m.heads) > 0 || m.GetTimeout() > period/2 || !m.isCollecting() ||
		slices.ContainsFunc(m.collectors, func(c *Collector) bool { return c.window.Rate.IsLimit() }) {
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
		if !c.monitor.IsSilent() {
			c.monitor.AddRequest(m.now) // even if no meter is reachable
			c.sendEchoes((count-1)/len(m.collectors) + 1)
		}
	}
}

// sendEchoes selects count meters. It prefers those that were heard since their last timeout. On a silent link
// every other call does not, because the candidates may all be dark, and seem heard through replays.
func (c *Collector) sendEchoes(count int) {
	if c.mesh.HasNAT && c.monitor.IsSilent() && c.gateway.index > 0 && c.sendEchoToHolder() {
		return
	}
	c.skipsCandidates = c.monitor.IsSilent() && !c.skipsCandidates
	for index := 0; index < len(c.candidates) && count > 0 && !c.skipsCandidates; index++ {
		c.cursor++
		meter := c.candidates[c.cursor%len(c.candidates)]
		if meter != nil && meter.IsAnswering() && meter.collector == c {
			meter.sendEcho(requestLinkCheck)
			count--
		}
	}
	for range count {
		c.sendEchoToAnyMeter()
	}
}

// sendEchoToHolder reports whether it has found a reachable one. Behind a NAT only holders keep a binding to
// another gateway. Every fourth call finds none, because they may all be dark.
func (c *Collector) sendEchoToHolder() (isSent bool) {
	if c.holderCursor++; c.holderCursor%4 == 0 {
		return false
	}
	for index := range c.mesh.epochs {
		e := c.mesh.epochs[(c.holderCursor+index)%len(c.mesh.epochs)]
		for offset := range e.Committee {
			meter := e.GetMeter(e.Committee[(c.holderCursor+offset)%len(e.Committee)])
			if meter.collector == c && meter.IsReachable() {
				meter.sendEcho(requestLinkCheck)
				return true
			}
		}
	}
	return false
}

// sendEchoToAnyMeter selects distant slots in consecutive calls, because a dark street has adjacent ones.
func (c *Collector) sendEchoToAnyMeter() {
	const primeStride = 8419
	m := c.mesh
	for range m.epochs {
		c.cursor++
		meters := m.epochs[c.cursor%len(m.epochs)].meters
		for offset := range meters {
			if meter := meters[(c.cursor*primeStride+offset)%len(meters)]; meter.collector == c && meter.IsReachable() {
				meter.sendEcho(requestLinkCheck)
				return
			}
		}
	}
}

func (meter *Meter) sendEcho(kind requestKind) {
	meter.sendRequest(request{kind: kind}, wire.ReportRequest{Interval: meter.Epoch.mesh.closedInterval}, 0)
}

// AddOneWay charges the window for a datagram of size bytes that was just sent to the meter.
func (meter *Meter) AddOneWay(size int) {
	if c, now := meter.collector, meter.Epoch.mesh.now; c != nil {
		if c.window.SendOneWay(now, congestion.GetCost(size)) {
			meter.sendEcho(requestEcho)
		}
	}
}

// Reply calls send, now or when the link has room, for a reply of size bytes to the meter's own datagram.
// Replays can cause any number of replies, so those beyond the rate of a meter's retries need the window.
func (meter *Meter) Reply(size int, send func()) {
	const burstCount = 4
	c, now, period := meter.collector, meter.Epoch.mesh.now, meter.Epoch.mesh.Timing.MaxBackoff()/2
	if meter.replyDueAt > now+(burstCount-1)*period {
		c.excessReplies.Add(meter, func() {
			send()
			meter.AddOneWay(size)
		})
		return
	}
	meter.replyDueAt = max(meter.replyDueAt, now) + period
	if sendAt := c.window.ReserveReply(now); sendAt <= now {
		send()
	} else if len(c.replies) < maxQueueLength {
		c.replies = append(c.replies, reply{sendAt, send})
	}
	c.window.CountTraffic(now, congestion.GetCost(size))
	if c.replyCount++; (c.replyCount >= repliesPerEcho || c.window.IsTimeoutStale(c.mesh.Timing)) &&
		c.window.IsOpen(now) {
		c.replyCount = 0
		meter.sendEcho(requestEcho)
	}
}

type reply struct {
	sendAt time.Duration
	send   func()
}

func (c *Collector) sendReplies() {
	for ; len(c.replies) > 0 && c.replies[0].sendAt <= c.mesh.now; c.replies = c.replies[1:] {
		c.replies[0].send()
	}
}
