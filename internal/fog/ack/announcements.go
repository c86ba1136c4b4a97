package ack

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// announcement is the acks of one total that no meter has asked for.
type announcement struct {
	epoch    *served.Epoch
	interval uint32
	// slots lists the meters that are owed one.
	slots slotset.Set
	// isRepeated means that only slots is owed one, and not the frozen set too.
	isRepeated bool
}

// Announce queues an ack of interval for the meters in reported, and for those of the frozen set.
func (a *Sender) Announce(s *served.Epoch, interval uint32, reported slotset.Set) {
	a.unresolved = append(a.unresolved, &announcement{epoch: s, interval: interval, slots: slices.Clone(reported)})
}

// announceInherited repeats the acks of the last interval, if the previous leader may have failed before sending them.
func (a *Sender) announceInherited() {
	if !a.isHandoverPending || slices.ContainsFunc(a.mesh.Neighborhoods, a.mesh.Term.HasOldState) {
		return
	}
	a.isHandoverPending = false
	closed := a.mesh.OpenInterval - 1
	for _, s := range a.mesh.Epochs {
		if s.Neighborhood.State.IsSettled(closed) && s.IsInForce(closed) && !a.mesh.Collection.IsOverdue(closed) {
			a.Announce(s, closed, nil)
		}
	}
}

// resolveAnnouncement queues the meters of pending, unless its outcome has yet to be read.
func (a *Sender) resolveAnnouncement(pending *announcement) (isResolved bool) {
	s := pending.epoch
	_, included, isKnown := a.findEpochStatus(s.Neighborhood, s.Latest, pending.interval)
	if !isKnown {
		a.requestOutcome(s.Neighborhood, pending.interval)
		return false
	}
	if pending.isRepeated {
		for slot := range pending.slots.All() {
			a.oweAck(s.GetMember(slot), pending.interval)
		}
		return true
	}
	owed := slotset.Unite(pending.slots, included)
	pending.slots = nil
	for slot := range owed.All() {
		if state := s.GetMeter(slot); state != nil && state.IsReachable() && !state.HasOverloadSchedule() {
			pending.slots.Add(slot)
			state.QueueAck()
		}
	}
	a.addAnnouncement(pending)
	return true
}

// addAnnouncement replaces the one of the same epoch and interval, and deletes those that are owed to no meter.
func (a *Sender) addAnnouncement(added *announcement) {
	list := a.announcements.Get(added.epoch)
	*list = slices.DeleteFunc(*list, func(other *announcement) bool {
		return other.interval == added.interval || other.slots.Count() == 0
	})
	index, _ := slices.BinarySearchFunc(*list, added, func(x, y *announcement) int {
		return cmp.Compare(y.interval, x.interval)
	})
	*list = slices.Insert(*list, index, added)
}

// HandleRetainedReport follows a fresh answer which shows that the sender of u still keeps its report of interval. If
// that report is final, the meter has missed its ack. No announcement covers a report that the leader has never had,
// and a relay's own retry may be intervals away.
func (a *Sender) HandleRetainedReport(u served.Uplink, interval uint32) {
	switch status, _ := a.FindStatus(u.Meter, interval); status {
	case wire.StatusExcluded:
		a.ReplyWithStatus(u.Meter, u.From, interval)
	case wire.StatusIncluded:
		a.oweAck(u.Meter, interval)
	default:
	}
}

// RepeatFinalAck follows a poll that m has sent through its parent, because it still keeps its report of interval.
func (a *Sender) RepeatFinalAck(m served.Meter, interval uint32) {
	if m.Neighborhood.State.IsSettled(interval) && m.IsInForce(interval) && len(a.unresolved) < maxWaitingReplies {
		a.unresolved = append(a.unresolved,
			&announcement{epoch: m.Served, interval: interval, slots: slotset.New(m.Slot), isRepeated: true})
	}
}

// oweAck queues an ack of interval, whose outcome is known, for m alone.
func (a *Sender) oweAck(m served.Meter, interval uint32) {
	pending := &announcement{epoch: m.Served, interval: interval}
	for _, other := range *a.announcements.Get(m.Served) {
		if other.interval == interval {
			pending = other
		}
	}
	pending.slots.Add(m.Slot)
	a.addAnnouncement(pending)
	m.GetState().QueueAck()
}

// SendNext sends the next ack that m is owed, if any.
func (a *Sender) SendNext(m served.Meter) {
	if ack, state := a.takeNext(m), m.GetState(); ack.Status != 0 && state.IsReachable() {
		a.sendAck(m, a.router.SelectPath(m), ack)
		state.AddOneWay(wire.Overhead + wire.AckSize)
	}
}

// TakeNext is SendNext for an ack that a head is to pass on.
func (a *Sender) TakeNext(m served.Meter) (forwarded collection.ForwardedAck, isOwed bool) {
	ack := a.takeNext(m)
	if ack.Status == 0 {
		return forwarded, false
	}
	a.mesh.Counters.Acks++
	forwarded.Datagram = m.MakeDatagram(wire.TypeAck, a.completeAck(m, a.router.SelectPath(m), ack).Append(nil))
	forwarded.Restore = func() {
		for age := range uint32(ack.EarlierCount) + 1 {
			a.oweAck(m, ack.Interval-age)
		}
	}
	return forwarded, forwarded.Datagram != nil
}

// MakeAddressRequest returns an ack of interval for a head to pass on, which makes m announce its address, or nil.
func (a *Sender) MakeAddressRequest(m served.Meter, interval uint32) []byte {
	status, isInForce := a.findStatedStatus(m, interval)
	if !isInForce {
		return nil
	}
	ack := a.completeAck(m, a.router.SelectPath(m), wire.Ack{Interval: interval, Status: status})
	ack.PollDelay = 1
	return m.MakeDatagram(wire.TypeAck, ack.Append(nil))
}

// takeNext returns the zero value if m is owed no ack. One ack covers consecutive intervals with the same final status.
func (a *Sender) takeNext(m served.Meter) (ack wire.Ack) {
	state := m.GetState()
	for _, pending := range *a.announcements.Get(m.Served) {
		if !pending.slots.Contains(m.Slot) || a.quarantine.DeferFinalAck(m, pending.interval) {
			continue
		}
		if status, _ := a.FindStatus(m, pending.interval); ack.Status == 0 {
			ack.Interval, ack.Status = pending.interval, status
		} else if status == ack.Status && status.IsFinal() &&
			pending.interval+uint32(ack.EarlierCount)+1 == ack.Interval {
			ack.EarlierCount++
		} else {
			state.QueueAck()
			break
		}
		pending.slots.Remove(m.Slot)
	}
	return ack
}

// SendStatus sends m an ack of interval, whether or not that has an outcome.
func (a *Sender) SendStatus(m served.Meter, interval uint32) {
	if status, isInForce := a.findStatedStatus(m, interval); isInForce {
		a.sendAck(m, a.router.SelectPath(m), wire.Ack{Interval: interval, Status: status})
	}
}

// findStatedStatus is FindStatus, but pending while a diagnosis defers the final ack.
func (a *Sender) findStatedStatus(m served.Meter, interval uint32) (_ wire.Status, isInForce bool) {
	if !m.IsInForce(interval) {
		return 0, false
	}
	status, _ := a.FindStatus(m, interval)
	if a.quarantine.DeferFinalAck(m, interval) {
		status = wire.StatusPending
	}
	return status, true
}
