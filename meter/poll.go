package meter

// A poll tells the fog nodes where to reach a share holder.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

type pollState struct {
	due time.Duration
	// hasPolled is false until the first poll after a start.
	hasPolled bool
	// ackedInterval is that of the last final ack.
	ackedInterval uint32
}

// sendPolls polls once after a start, and once per interval where no report of the meter
// shows its address. Behind a NAT it keeps a binding open to every replica until the outcome,
// because any of them may come to lead the recovery.
func (m *Meter) sendPolls(now Time, out *Output) {
	timing, p := m.getTiming(), &m.poll
	if !m.isHolder() {
		return
	}
	if p.due == 0 {
		p.due = now.Monotonic + 1 + m.drawJitter(timing.RadioTimeout()+m.getLink().ContentionWindow/4)
	}
	if !m.expireOrArmTimer(now, p.due) {
		return
	}
	closed := max(timing.IntervalAt(now.Wall), 2) - 1
	e := m.findEpoch(closed)
	isKeepalive := m.getLink().HasNAT && (p.ackedInterval < closed || len(m.pending) > 0)
	// With multicast, the next report shows a new address before any share request needs it.
	needsAddress := !p.hasPolled && (len(m.pending) > 0 || !m.getLink().MulticastGroup.IsValid())
	if e != nil && (isKeepalive || needsAddress && e.isHolder()) {
		m.emitPolls(e, closed, out)
	}
	for _, n := range m.neighborhoods {
		if former := n.findFormerHolderEpoch(closed); former != nil {
			m.emitPolls(former, closed, out)
		}
	}
	delay := timing.KeepalivePeriod() - m.drawJitter(timing.KeepalivePeriod()/4)
	if !isKeepalive || e == nil {
		delay += min(max(timing.CloseTime(closed+1).Sub(now.Wall), 0), timing.Interval)
	}
	p.due, p.hasPolled = now.Monotonic+delay, true
	m.scheduleWakeup(p.due)
}

func (m *Meter) emitPolls(e *epoch, interval uint32, out *Output) {
	n, count := e.neighborhood, 1
	if n.route.Link.HasNAT {
		count = len(n.route.Replicas)
	}
	for range count {
		untagged := wire.Poll{Interval: interval}.Append(startDatagram(e.makeHeader(wire.TypePoll), 0))
		replica := (int(n.leader) + int(n.pollCount)) % len(n.route.Replicas)
		out.Datagrams = append(out.Datagrams, m.finishDatagram(n, replica, untagged))
		n.pollCount = (n.pollCount + 1) % uint8(len(n.route.Replicas))
	}
}

// findFormerHolderEpoch returns nil unless the meter has left n by interval, and
// a pending total of n may still need its share. No report of the meter would
// then tell n's fog nodes its address.
func (n *neighborhood) findFormerHolderEpoch(interval uint32) (found *epoch) {
	for _, e := range n.epochs {
		switch end := e.getEnd(); {
		case interval < end:
			return nil
		case e.isHolder() && interval-end < deployment.RetainedIntervals:
			found = e
		}
	}
	return found
}

func (m *Meter) isHolder() bool {
	for e := range m.iterateEpochs {
		if e.isHolder() {
			return true
		}
	}
	return false
}
