package simtest

// An ack counts as a promise when it is sent, even if it is then lost.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

var finalStatuses = map[meter.EventKind]wire.Status{
	meter.EventAcked: wire.StatusIncluded, meter.EventTooLate: wire.StatusExcluded,
	meter.EventWithheld: wire.StatusWithheld,
}

func (s *simulation) observeAck(sender *process, m *meterNode, neighborhood uint32, ack wire.Ack) {
	switch id := (totalID{neighborhood, ack.Interval}); ack.Status {
	case wire.StatusIncluded, wire.StatusExcluded, wire.StatusWithheld:
		for age := range uint32(ack.EarlierCount) + 1 {
			s.promises.checkFinalAck(m, totalID{neighborhood, ack.Interval - age}, ack.Status)
		}
		s.episodes.fireTrigger(triggerAck, sender)
	case wire.StatusReceipt:
		s.observeReceipt(m, id)
		s.episodes.fireTrigger(triggerAck, sender)
	default:
	}
}

func (s *simulation) observeMeterEvent(m *meterNode, event meter.Event) {
	s.tracef("%s: event %v", m.name, event)
	s.counts["meter/"+event.Kind.String()]++
	status, isFinal := finalStatuses[event.Kind]
	if !isFinal && event.Kind != meter.EventDropped {
		return
	}
	r := m.readings[event.Interval]
	if r.isFinished, r.finishedAt = true, s.now; isFinal && r.report != nil {
		s.promises.checkFinalAck(m, totalID{r.neighborhood, event.Interval}, status)
	} else if event.Kind == meter.EventAcked {
		s.failf(DurableAcks, "%s has an ack for interval %d, which it never reported", m.name, event.Interval)
	}
}

// checkFinalAck is stricter than the promise: status must state an outcome that is committed.
func (pc *promiseChecker) checkFinalAck(m *meterNode, id totalID, status wire.Status) {
	s := pc.sim
	expected := wire.StatusExcluded
	switch t := s.history.totals[id]; {
	case s.history.state.GetGroup(id.neighborhood).FindClosure(id.interval) != nil:
		expected = wire.StatusWithheld // The interval has no total, for good.
	case !s.history.isSettled(id):
		expected = wire.StatusPending
	case t.record.Status != outcome.Published:
		expected = wire.StatusWithheld
	case slices.Contains(t.meters, m):
		expected = wire.StatusIncluded
	}
	if status != expected {
		s.failf(DurableAcks, "%s: the ack of %s is %s, expected %s", id, m.name, status, expected)
	}
}
