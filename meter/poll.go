package meter

// A poll shows the fog nodes where to reach the meter. A holder's polls also keep a NAT's binding open.

import (
	"cmp"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// maxPollCount bounds the attempts of one poll.
const maxPollCount = 12

// pollState belongs to one neighborhood.
type pollState struct {
	timer retryTimer
	// isActive means that a poll is sent at timer.due.
	isActive bool
	// checkedThrough is the last interval for which the meter has decided whether to poll. It is 0 after a start.
	checkedThrough uint32
}

// handleAck sets the next poll as the fog node asks.
func (p *pollState) handleAck(now Time, delay time.Duration) {
	p.timer, p.isActive = retryTimer{due: now.Monotonic + delay}, delay > 0
}

func (m *Meter) startPoll(now Time, n *neighborhood) {
	delay := m.drawJitter(m.getRetryTimeout() + m.link.roundTime)
	n.poll.timer, n.poll.isActive = retryTimer{due: now.Monotonic + delay}, true
}

// sendPolls polls when an ack has asked for it. A holder also polls after a start behind a NAT,
// and in an interval in which no report of it reaches n.
func (m *Meter) sendPolls(now Time, n *neighborhood, out *Output) {
	timing, p := m.getTiming(), &n.poll
	closed := m.getLastDueInterval(now)
	e, isFormer := n.findHolderEpoch(closed)
	if e != nil && p.checkedThrough != closed {
		// After a clock step, the next report may be due sooner than any total needs this holder.
		_, hasReading := m.findReading(closed)
		isAbsent := !hasReading && !m.isOverdue(now, closed)
		hasStarted := p.checkedThrough == 0 && len(m.pending) == 0 && n.route.Link.HasNAT
		if !p.isActive && (hasStarted || isFormer || n.route.Link.HasNAT && isAbsent) {
			m.startPoll(now, n)
		}
	}
	p.checkedThrough = closed
	if e != nil && (isFormer || n.route.Link.HasNAT) {
		nextAt := now.convertToMonotonic(timing.CloseTime(closed + 1).Add(timing.Burst()))
		m.scheduleWakeup(min(max(nextAt, now.Monotonic+1), now.Monotonic+timing.Interval))
	}
	if e = cmp.Or(e, n.getLatestEpoch()); p.isActive && e.hasSlot() && m.expireOrArmTimer(now, p.timer.due) {
		interval := max(m.getOpenInterval(now), 2) - 1
		replica := m.startAttempt(now, &p.timer, n)
		for _, destination := range m.listDestinations(now, n, p.timer, replica, interval) {
			m.emitPoll(e, destination, interval, out)
		}
		m.limitBackoff(now, &p.timer, interval)
		p.timer.due = max(p.timer.due, now.Monotonic+m.drawJitter(m.getFallbackSpread()/4))
		if congestedTime := m.getCongestedTime(); congestedTime > 0 && n.route.Link.HasNAT { // Reports come first.
			p.timer.due = max(p.timer.due, now.Monotonic+m.drawUpTo(min(congestedTime, timing.MaxBackoff())))
		}
		p.isActive = p.timer.attemptCount < maxPollCount
	}
}

// sendKeepalive follows an ack of interval from replica. Until the cutoff, a holder that polls behind a NAT also keeps
// bindings to the leader and to the replica that would replace it, unless the link is near its capacity.
func (m *Meter) sendKeepalive(now Time, e *epoch, replica int, interval uint32, out *Output) {
	n, timing := e.neighborhood, m.getTiming()
	if !n.poll.isActive || !e.isHolder() || !n.route.Link.HasNAT || len(n.route.Replicas) == 1 ||
		m.getCongestedTime() > 0 || now.Wall.Sub(timing.CloseTime(interval)) >= timing.Cutoff {
		return
	}
	if replica != int(n.leader) {
		m.emitPoll(e, int(n.leader), 0, out)
	}
	successor := 0
	if n.leader == 0 {
		successor = 1
	}
	m.emitPoll(e, successor, 0, out)
}

func (m *Meter) emitPoll(e *epoch, replica int, interval uint32, out *Output) {
	untagged := wire.Poll{Interval: interval}.Append(startDatagram(e.makeHeader(wire.TypePoll), 0))
	out.Datagrams = append(out.Datagrams, m.finishDatagram(e.neighborhood, replica, untagged))
}

// findHolderEpoch returns the latest epoch of n whose totals, up to the one after interval, may need
// the meter's share. isFormer means that the meter has left n, so that no report shows its address.
func (n *neighborhood) findHolderEpoch(interval uint32) (found *epoch, isFormer bool) {
	isFormer = true
	for _, e := range n.epochs {
		end := e.getEnd()
		isFormer = isFormer && interval >= end
		if e.isHolder() && e.header.FirstInterval <= interval+1 &&
			(interval < end || interval-end < deployment.RetainedIntervals) {
			found = e
		}
	}
	return found, isFormer
}
