package collection

// A multi-hop mesh that gets too many unasked datagrams delivers almost none of them, and so ends none of the retries
// that cause them. It still carries datagrams away from its border router. While its requests pause, the leader
// therefore sends each meter an ack, which needs no answer, and ends the meter's announcements and retries.
// See journal/bugs/collection/restart-collapses-mesh.md.

import "time"

// maxStatusesPerTick is about what a border router can send. The measured rate may be from a time of far more capacity.
const maxStatusesPerTick = 16

// statusRound is one ack for each meter of a collector.
type statusRound struct {
	// An ack before the deadline of interval postpones no retry beyond that deadline, so a second round follows it.
	interval  uint32
	isOverdue bool
	// remaining holds the meters that have yet to get their ack, of which the first is due at dueAt.
	remaining []*Meter
	dueAt     time.Duration
}

// mayBeCollapsed reports whether the link answers no echo, although it has queued and has recently carried a datagram.
// Behind a NAT it is false, because no ack would reach the meters whose datagrams are being lost.
func (c *Collector) mayBeCollapsed() bool {
	m := c.mesh
	if m.policy.NeedsBinding() || !c.IsDown() {
		return false
	}
	return c.HasQueued() && m.now-c.lastReceivedAt <= m.Timing.Cutoff
}

// sendStatusRound sends the next ack to a collapsed link if that is due, and returns the time of the next call.
func (c *Collector) sendStatusRound() (wakeAt time.Duration) {
	m, round := c.mesh, &c.statusRound
	// A late answer pauses the round too: the acks delay the echoes, and would otherwise keep the link down.
	if !c.mayBeCollapsed() || m.now-c.answeredAt < m.Timing.MaxBackoff()/2 {
		return never
	}
	// Without retries, a collapse from the burst ends when its frames expire. The acks would only prolong it.
	if endAt := m.closedAt + m.Timing.Burst() + m.Timing.MaxBackoff(); m.now < endAt &&
		m.policy.Retries.GetStatedPeriod() == 0 {
		return endAt
	}
	if isOverdue := m.IsOverdue(m.closedInterval); round.interval != m.closedInterval || round.isOverdue != isOverdue {
		round.interval, round.isOverdue, round.remaining = m.closedInterval, isOverdue, c.listMeters()
	}
	if len(round.remaining) > 0 && m.now >= round.dueAt {
		meter := round.remaining[0]
		round.remaining = round.remaining[1:]
		period := time.Duration(float64(time.Second) / max(c.GetRate(), 1))
		round.dueAt = m.now + max(period, m.Timing.Tick()/maxStatusesPerTick)
		meter.Epoch.source.SendStatus(meter, round.interval)
	}
	if len(round.remaining) == 0 {
		return never
	}
	return round.dueAt
}

// listMeters returns the collector's meters in the epochs that are in force.
func (c *Collector) listMeters() (meters []*Meter) {
	for _, e := range c.mesh.epochs {
		for _, meter := range e.meters {
			if e.isInForce && meter.collector == c {
				meters = append(meters, meter)
			}
		}
	}
	return meters
}
