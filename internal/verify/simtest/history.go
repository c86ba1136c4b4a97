package simtest

// This file records what the center commits and what crosses the radio, and
// passes each new fact to the checks in safety.go.

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

type history struct {
	metersByID map[string]*meterNode
	// signedRosters is keyed by signature. committedRosters is keyed by
	// neighborhood, in version order.
	signedRosters    map[string]*roster.Roster
	committedRosters map[uint32][]*roster.Roster
	// entries is the center's log, and state the ledger after lastIndex.
	entries   map[uint64][]byte
	lastIndex uint64
	state     *ledger.State
	// activeViews lists each neighborhood's activated views in order.
	activeViews map[uint32][]*activeView
	// begunAt is the time of each neighborhood's latest BeginView.
	begunAt map[uint32]time.Duration
	totals  map[totalID]*total
}

type activeView struct {
	*rpc.View
	begunAt    time.Duration
	ackHorizon uint32
}

type totalID struct{ neighborhood, interval uint32 }

func (id totalID) String() string {
	return fmt.Sprintf("neighborhood %d, interval %d", id.neighborhood, id.interval)
}

// total is an interval that is frozen, settled or both.
type total struct {
	totalID
	isFrozen bool
	// meters is the frozen set or, without one, the meters that reported.
	meters []*meterNode
	// record is nil until the interval is settled.
	record    *ledger.Record
	settledAt time.Duration
}

func newHistory() history {
	return history{
		metersByID: map[string]*meterNode{}, signedRosters: map[string]*roster.Roster{},
		committedRosters: map[uint32][]*roster.Roster{},
		entries:          map[uint64][]byte{}, activeViews: map[uint32][]*activeView{},
		begunAt: map[uint32]time.Duration{},
		totals:  map[totalID]*total{},
	}
}

func (h *history) isSettled(id totalID) bool {
	return h.totals[id] != nil && h.totals[id].record != nil
}

func (h *history) findRoster(id totalID) *roster.Roster {
	for _, r := range slices.Backward(h.committedRosters[id.neighborhood]) {
		if r.FirstInterval <= id.interval {
			return r
		}
	}
	return nil
}

func (h *history) listMeters(id totalID, slots slotset.Set) (meters []*meterNode) {
	members := h.findRoster(id).Members
	for slot := range slots.All() {
		meters = append(meters, h.metersByID[members[slot].ID])
	}
	return meters
}

func (h *history) listEnrolledMeters(id totalID) []*meterNode {
	return h.listMeters(id, h.findRoster(id).Enrolled(id.interval))
}

func (s *simulation) observeLogEntry(
	node *centerNode, reader consensus.Reader, index uint64, entry []byte, result *ledger.Result,
) {
	h := &s.history
	if index <= h.lastIndex {
		if !bytes.Equal(h.entries[index], entry) {
			s.failf(Finality, "%s applied a different entry at the committed log index %d", node.name, index)
		}
		return
	}
	s.mixBytes(entry)
	h.entries[index], h.lastIndex = entry, index
	if result.State == nil {
		return
	}
	for _, group := range result.State.Groups() {
		s.observeGroup(group)
		for _, interval := range slices.Concat(group.State.Frozen, group.State.Settled) {
			s.observeTotal(reader, group, interval)
		}
		for interval := uint32(firstInterval); interval < group.State.SettledBefore; interval++ {
			s.observeTotal(reader, group, interval)
		}
	}
	h.state = result.State
	s.fireTrigger(triggerCommit, &node.process)
}

func (s *simulation) observeGroup(group *ledger.Group) {
	h, number, state := &s.history, group.Number, group.State
	if latest := h.signedRosters[string(group.GetLatestRoster().Signature)]; !slices.Contains(
		h.committedRosters[number], latest) {
		h.committedRosters[number] = append(h.committedRosters[number], latest)
	}
	if h.state == nil {
		return
	}
	previous := h.state.GetGroup(number).State
	if state.Revision < previous.Revision {
		s.failf(Finality, "the revision of neighborhood %d fell from %d to %d",
			number, previous.Revision, state.Revision)
	}
	if state.LastActiveView.GetNumber() > previous.LastActiveView.GetNumber() {
		s.tracef("commit: neighborhood %d activates %v with doubts %v", number, state.LastActiveView, state.Doubts)
		s.counts["views_activated"]++
		s.counts["doubts_raised"] += max(len(state.Doubts)-len(previous.Doubts), 0)
		h.activeViews[number] = append(h.activeViews[number], &activeView{
			View: state.LastActiveView, begunAt: h.begunAt[number],
		})
	}
	// One entry can activate a view and then begin the next.
	if state.View.GetNumber() > previous.View.GetNumber() {
		h.begunAt[number] = s.now
	}
	if views := h.activeViews[number]; len(views) > 0 {
		views[len(views)-1].ackHorizon = state.AckHorizon
	}
}

func (s *simulation) observeTotal(reader consensus.Reader, group *ledger.Group, interval uint32) {
	h, id := &s.history, totalID{group.Number, interval}
	if h.isSettled(id) {
		return
	}
	current := &total{totalID: id, isFrozen: true}
	if group.IsSettled(interval) {
		current.record, current.settledAt = requireValue(ledger.ReadRecord(reader, group.Number, interval)), s.now
		current.isFrozen, current.meters = current.record.IsFrozen, h.listMeters(id, current.record.Slots)
	} else {
		current.meters = h.listMeters(id, requireValue(ledger.ReadFrozen(reader, group.Number, interval)).Included)
	}
	previous := h.totals[id]
	if previous != nil && !slices.Equal(previous.meters, current.meters) {
		s.failf(Finality, "%s: the frozen set changed", id)
	}
	h.totals[id] = current
	if previous == nil && current.isFrozen {
		s.tracef("commit: %s is frozen with %d meters", id, len(current.meters))
		s.checkFrozenSet(current)
	}
	if record := current.record; record != nil {
		s.tracef("commit: %s is %s %s with %d meters", id, record.Status, record.Reason, len(current.meters))
		s.counts[fmt.Sprintf("outcome/%s/%s", record.Status, record.Reason)]++
		s.checkOutcome(current)
	}
}

func (s *simulation) observeDatagram(sender, receiver *process, m *meterNode, datagram []byte) wire.Header {
	s.mixBytes(datagram)
	header, body, err := wire.Split(datagram)
	requireNoError(err)
	if receiver == &m.process {
		s.observeContact(m, header.Neighborhood)
	} else if !slices.Contains(s.history.state.GetGroup(header.Neighborhood).State.Replicas,
		uint32(receiver.endpoint)) {
		m.markImpaired(s.now) // its route is outdated
	}
	var summary any = len(body)
	switch header.Type {
	case wire.TypeReport:
		interval := requireValue(wire.ParseReport(body)).Interval
		summary = interval
		s.checkReport(m, totalID{header.Neighborhood, interval}, wire.StripTag(datagram))
	case wire.TypeShareResponse:
		response := requireValue(wire.ParseShareResponse(body))
		summary = response.Interval
		s.checkShareResponse(m, totalID{header.Neighborhood, response.Interval}, response.Value)
	case wire.TypeAck:
		ack := requireValue(wire.ParseAck(body))
		summary = ack
		s.observeAck(sender, m, totalID{header.Neighborhood, ack.Interval}, ack.Status)
	default:
	}
	if s.isTracing() {
		s.tracef("%s -> %s: %v %+v", sender.name, receiver.name, header, summary)
	}
	return header
}

func (s *simulation) observeMulticast(sender *fogNode, datagram []byte) wire.Header {
	s.mixBytes(datagram)
	header, _, err := wire.Split(datagram)
	requireNoError(err)
	s.tracef("%s -> multicast: %v %d", sender.name, header, len(datagram))
	return header
}

// observeAck treats an ack as a promise when it is sent, even if it is then lost.
func (s *simulation) observeAck(sender *process, m *meterNode, id totalID, status wire.Status) {
	switch status {
	case wire.StatusAcked:
		m.readings[id.interval].isAcked = true
		s.fireTrigger(triggerAck, sender)
	case wire.StatusTooLate:
		m.readings[id.interval].isTooLate = true
	default:
		if status == wire.StatusWrongEpoch {
			m.readings[id.interval].isWrongEpoch = true
		}
		return
	}
	if decided := s.history.totals[id]; decided != nil {
		s.checkAck(decided, m)
	}
}

func (s *simulation) observeMeterEvent(m *meterNode, event meter.Event) {
	s.tracef("%s: event %v", m.name, event)
	s.counts["meter/"+event.Kind.String()]++
	if event.Kind == meter.EventAcked || event.Kind == meter.EventTooLate || event.Kind == meter.EventDropped {
		m.readings[event.Interval].isFinished = true
	}
}
