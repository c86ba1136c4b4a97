package node

// Invariant: a final ack comes only from an outcome that the center has committed, so it
// depends on no fog disk. A receipt is sent only once a majority has fsynced the report.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// multicastAckCopies makes it rare for a meter to miss its ack and send its report again.
	multicastAckCopies = 2
	// maxWaitingReplies bounds each list of replies that wait for the center or for disks.
	maxWaitingReplies = 1 << 15
)

// acks holds what a leader has yet to tell meters about their reports.
type acks struct {
	outcomes      map[totalID]outcome
	announcements []*announcement
	// replies answers the meters that have asked. lookups holds those whose outcome is being read.
	replies  scheduler.Queue[ackKey]
	lookups  []waitingReply
	receipts []waitingReply
	// isHandoverPending means that the previous leader may not have sent its last acks.
	isHandoverPending bool
}

func (a *acks) hasWork() bool { return len(a.announcements) > 0 || !a.replies.IsEmpty() }

// outcome is the center's decision on one total.
type outcome struct {
	// included is empty if the total was withheld without a freeze.
	included slotset.Set
	// isHeld means that a restored center does not know the outcome.
	isHeld bool
}

type ackKey struct {
	meter    meter
	interval uint32
}

type waitingReply struct {
	ackKey
	to path
	// batch holds the report of a receipt.
	batch uint64
}

// announcement is the acks of one total that no meter has asked for.
type announcement struct {
	group    *group
	interval uint32
	// slots lists the meters that have reported. Those of the frozen set are added.
	slots     slotset.Set
	nextSlot  int
	copyCount int
}

// announce queues an ack for every meter that reported interval.
func (l *leader) announce(g *group, interval uint32, reported slotset.Set) {
	a := &l.acks
	a.announcements = slices.DeleteFunc(a.announcements, func(other *announcement) bool {
		return other.group == g && other.interval == interval
	})
	a.announcements = append(a.announcements, &announcement{
		group: g, interval: interval, slots: slices.Clone(reported),
	})
}

// announceHandover repeats the acks of the last interval, once the states of all groups are known.
func (l *leader) announceHandover() {
	if !l.acks.isHandoverPending || slices.ContainsFunc(l.mesh.groups, l.hasOldState) {
		return
	}
	l.acks.isHandoverPending = false
	for _, g := range l.mesh.groups {
		if g.config != nil && g.state.IsSettled(l.openInterval-1) && !l.isOverdue(l.openInterval-1) {
			l.announce(g, l.openInterval-1, nil)
		}
	}
}

func (l *leader) storeOutcome(id totalID, result outcome) {
	a := &l.acks
	if len(a.outcomes) >= maxCachedOutcomes*len(l.mesh.groups) {
		clear(a.outcomes)
	}
	a.outcomes[id] = result
	for _, reply := range a.lookups {
		l.queueAck(reply.ackKey, reply.to)
	}
	a.lookups = nil
}

// findStatus returns the status of the meters of e in included. isKnown is false while the
// outcome is being read from the center.
func (l *leader) findStatus(g *group, e *epoch, interval uint32) (_ wire.Status, included slotset.Set, isKnown bool) {
	result, found := l.acks.outcomes[totalID{g.neighborhood, interval}]
	switch {
	case !g.state.IsSettled(interval) || result.isHeld || !g.isKnownInForce(e, interval):
		return wire.StatusPending, nil, true
	case len(result.included) == 0:
		return wire.StatusWithheld, nil, found
	}
	return wire.StatusIncluded, result.included, true
}

// isKnownInForce reports whether the slots of the outcome of interval are those of e. A node that
// returns from a partition may read an outcome before the roster of its epoch.
func (g *group) isKnownInForce(e *epoch, interval uint32) bool {
	inForce := g.config.findEpochInForce(interval)
	return g.hasCurrentConfig() && inForce != nil && inForce.roster.Epoch == e.roster.Epoch
}

// queueAck answers a meter's own retry with the state of its total.
func (l *leader) queueAck(key ackKey, to path) {
	l.acks.replies.Add(key, func() {
		if status, included, isKnown := l.findStatus(key.meter.group, key.meter.epoch, key.interval); isKnown {
			l.sendAck(scheduler.ClassAcks, key.meter, to, key.interval, status.ForSlot(included, key.meter.slot))
		} else if len(l.acks.lookups) < maxWaitingReplies {
			l.acks.lookups = append(l.acks.lookups, waitingReply{ackKey: key, to: to})
			l.requestFrozen(key.meter.group, key.interval)
		}
	})
}

func (l *leader) queueReceipt(key ackKey, to path) {
	if key.meter.group.HasMergedMajority() && len(l.acks.receipts) < maxWaitingReplies {
		l.acks.receipts = append(l.acks.receipts, waitingReply{ackKey: key, to: to, batch: l.node.log.GetBatch() + 1})
		l.node.scheduleFlush(0)
	}
}

// releaseReceipts queues the receipts whose reports have become durable.
func (l *leader) releaseReceipts() {
	a := &l.acks
	for len(a.receipts) > 0 && a.receipts[0].meter.group.IsDurable(a.receipts[0].batch) {
		reply := a.receipts[0]
		a.receipts = a.receipts[1:]
		a.replies.Add(reply.ackKey, func() {
			l.sendAck(scheduler.ClassAcks, reply.meter, reply.to, reply.interval, wire.StatusReceipt)
		})
	}
}

// sendNextAck sends one ack, and reports whether there may be another.
func (l *leader) sendNextAck() bool {
	a := &l.acks
	if a.replies.SendNext() {
		return true
	}
	isRecovering := func(t *total) bool { return t.recovery != nil && t.recovery.HasRequestsInFlight() }
	if len(a.announcements) == 0 {
		return false
	}
	next := a.announcements[0]
	if next.nextSlot == 0 && !l.isOverdue(next.interval) &&
		slices.ContainsFunc(l.totals[:l.currentCount], isRecovering) {
		return false
	}
	e := next.group.config.findEpochInForce(next.interval)
	status, included, isKnown := l.findStatus(next.group, e, next.interval)
	if e != nil && !isKnown {
		l.requestFrozen(next.group, next.interval)
		return false
	}
	if e == nil || !l.continueAnnouncement(next, e, status, included) {
		a.announcements = a.announcements[1:]
	}
	return true
}

// continueAnnouncement sends the next datagram of a, and reports whether there was one.
func (l *leader) continueAnnouncement(a *announcement, e *epoch, status wire.Status, included slotset.Set) bool {
	const multicastSize = wire.MulticastOverhead + wire.AckSize + typicalSetSize
	if a.nextSlot == 0 && l.scheduler.PrefersMulticast(multicastSize, wire.Overhead+wire.AckSize,
		max(a.slots.Count(), included.Count())/multicastAckCopies) {
		if l.scheduler.BookGuard(l.node.now, multicastSize) {
			return true
		}
		ack := wire.Ack{Interval: a.interval, Status: status, Generation: a.group.config.syncServer.Generation()}
		ack.Included = included
		l.transmitMulticast(scheduler.ClassAcks, a.group, e, wire.TypeAck, ack.Append(nil))
		l.node.stats.Acks++
		a.copyCount++
		return a.copyCount < multicastAckCopies
	}
	for a.nextSlot < len(e.roster.Members) {
		m := meter{a.group, e, a.nextSlot}
		if a.nextSlot++; !a.slots.Contains(m.slot) && !included.Contains(m.slot) {
			continue
		}
		if to, found := l.selectPath(m); found {
			l.sendAck(scheduler.ClassAcks, m, to, a.interval, status.ForSlot(included, m.slot))
			return true
		}
	}
	return false
}

func (l *leader) sendAck(class scheduler.Class, m meter, to path, interval uint32, status wire.Status) {
	var buffer [wire.AckSize]byte
	ack := wire.Ack{Interval: interval, Status: status, Generation: m.group.config.syncServer.Generation()}
	l.transmit(class, m, to, m.makeHeader(wire.TypeAck), ack.Append(buffer[:0]))
	l.node.stats.Acks++
}
