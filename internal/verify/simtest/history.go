package simtest

// This file records what the center commits and what crosses the radio, and
// passes each new fact to the checks.

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

type history struct {
	metersByID map[string]*meterNode
	// signedRosters is keyed by signature. committedRosters is keyed by
	// neighborhood, in version order.
	signedRosters    map[string]*roster.Roster
	committedRosters map[uint32][]*roster.Roster
	// firstIntervals holds the first interval of each neighborhood that was created after the provisioning.
	firstIntervals map[uint32]uint32
	// entries is the center's log, and state the ledger after lastIndex.
	entries      map[uint64][]byte
	lastIndex    uint64
	state        *ledger.State
	proposals    map[totalID][]proposal
	totals       map[totalID]*total
	withholdings map[totalID]*withholding
	linkUsage    map[*meterNode]linkUsage
	// payloadSizes caches the size of a report.
	payloadSizes map[*roster.Roster]int
}

// linkUsage counts the UDP payload that a meter has sent to fog nodes, and they to it.
type linkUsage struct{ datagramCount, byteCount int }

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
	record              *ledger.Record
	frozenAt, settledAt time.Duration
	// isLost means that a restored center lacks the record or, if there is none, the frozen set.
	isLost bool
}

func newHistory() history {
	return history{
		metersByID: map[string]*meterNode{}, signedRosters: map[string]*roster.Roster{},
		committedRosters: map[uint32][]*roster.Roster{},
		firstIntervals:   map[uint32]uint32{},
		entries:          map[uint64][]byte{}, proposals: map[totalID][]proposal{},
		totals: map[totalID]*total{}, withholdings: map[totalID]*withholding{},
		linkUsage: map[*meterNode]linkUsage{}, payloadSizes: map[*roster.Roster]int{},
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

func (h *history) findMeter(id totalID, slot int) *meterNode {
	return h.metersByID[h.findRoster(id).Members[slot].ID]
}

func (h *history) listMeters(id totalID, slots slotset.Set) (meters []*meterNode) {
	for slot := range slots.All() {
		meters = append(meters, h.findMeter(id, slot))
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
	s.recovery.archiveEntry(index, entry)
	if result.State == nil {
		return
	}
	for _, group := range result.State.Groups() {
		if h.state != nil && h.state.GetGroup(group.Number) == group {
			continue // the ledger replaces a group that it changes
		}
		s.observeGroup(group)
		s.observeProvisional(reader, group)
		for _, interval := range slices.Concat(group.State.Frozen, group.State.Settled) {
			s.observeTotal(reader, result.State, group, interval)
		}
		first := max(s.getFirstRosterInterval(), h.firstIntervals[group.Number])
		for interval := first; interval < group.State.SettledBefore; interval++ {
			s.observeTotal(reader, result.State, group, interval)
		}
	}
	for number, mesh := range result.State.Meshes() {
		if h.state != nil && mesh.Fence != h.state.GetMesh(number).Fence && len(mesh.Members) > 0 {
			s.promises.checkNewLeader(mesh, h.state.GetMesh(number))
		}
	}
	s.observeSegments(reader, result.State)
	s.repairs.observeMoves(result)
	h.state = result.State
	s.episodes.fireTrigger(triggerCommit, &node.process)
}

func (s *simulation) observeGroup(group *ledger.Group) {
	h, number, state := &s.history, group.Number, group.State
	for _, stored := range group.Rosters {
		signed, committed := h.signedRosters[string(stored.Signature)], h.committedRosters[number]
		if !slices.Contains(committed, signed) {
			h.committedRosters[number] = append(slices.DeleteFunc(committed, func(r *roster.Roster) bool {
				return r.Epoch >= signed.Epoch && r.IsRevokedBy(signed)
			}), signed)
		}
	}
	if h.state == nil {
		return
	}
	if h.state.GetGroup(number) == nil {
		h.firstIntervals[number] = h.committedRosters[number][0].FirstInterval
		return
	}
	previous := h.state.GetGroup(number).State
	if state.Revision < previous.Revision {
		s.failf(Finality, "the revision of neighborhood %d fell from %d to %d",
			number, previous.Revision, state.Revision)
	}
}

func (s *simulation) observeTotal(reader consensus.Reader, state *ledger.State, group *ledger.Group, interval uint32) {
	h, id := &s.history, totalID{group.Number, interval}
	if t := h.totals[id]; t != nil && t.isLost {
		if !s.recovery.observeLostTotal(reader, t) {
			return
		}
		delete(h.totals, id)
	} else if h.isSettled(id) {
		return
	}
	if group.FindClosure(interval) != nil {
		if requireValue(ledger.ReadRecord(reader, group.Number, interval)) != nil {
			s.failf(Finality, "%s has an outcome, although the neighborhood was closed", id)
		}
		return
	}
	current := &total{totalID: id, isFrozen: true}
	if group.State.IsSettled(interval) {
		current.record, current.settledAt = requireValue(ledger.ReadRecord(reader, group.Number, interval)), s.now
		current.isFrozen, current.meters = current.record.IsFrozen, h.listMeters(id, current.record.Slots)
	} else {
		current.meters = h.listMeters(id, requireValue(ledger.ReadFrozen(reader, group.Number, interval)).Included)
	}
	previous := h.totals[id]
	if previous != nil && !slices.Equal(previous.meters, current.meters) {
		s.failf(Finality, "%s: the frozen set changed", id)
	}
	if current.frozenAt = s.now; previous != nil {
		current.frozenAt = previous.frozenAt
	}
	h.totals[id] = current
	s.promises.checkNotEarly(current)
	if previous == nil && current.isFrozen {
		s.promises.checkProposal(current, h.state.GetMesh(group.Mesh).Fence, state.GetMesh(group.Mesh).Fence)
		s.tracef("commit: %s is frozen with %d meters", id, len(current.meters))
		s.promises.checkFrozenSet(current)
		s.promises.checkInclusion(current)
	}
	if record := current.record; record != nil {
		s.tracef("commit: %s is %s %s with %d meters", id, record.Status, record.Reason, len(current.meters))
		s.counts[fmt.Sprintf("outcome/%s/%s", record.Status, record.Reason)]++
		if h.withholdings[id] != nil && record.Status == outcome.Published {
			s.counts["outcome/published_late"]++
		}
		s.promises.checkOutcome(current)
	}
}

func (s *simulation) observeDatagram(sender, receiver *process, m *meterNode, datagram []byte) wire.Header {
	s.mixBytes(datagram)
	header, body, err := wire.Split(datagram)
	requireNoError(err)
	if usage := s.history.linkUsage[m]; receiver == &m.process || !m.isDark() {
		s.history.linkUsage[m] = linkUsage{usage.datagramCount + 1, usage.byteCount + len(datagram)}
	}
	if receiver != &m.process && !slices.Contains(s.findMesh(header.Neighborhood).Definition.Replicas,
		uint32(receiver.endpoint)) {
		m.markImpaired(s.now) // its route is outdated
	}
	var summary any = len(body)
	switch header.Type {
	case wire.TypeReport:
		summary = requireValue(wire.ParseReport(body)).Interval
		s.observeOwnReports(m, datagram)
	case wire.TypeAnswer:
		if statement := s.parseAnswer(header, body).NoSupply; statement.Count > 0 {
			s.promises.checkStatement(m, statement)
		}
		s.observeOwnShares(m, datagram)
		if s.observeOwnReports(m, datagram); s.isTracing() {
			summary = describeAnswer(s.parseAnswer(header, body))
		}
	case wire.TypeShareResponse:
		response := requireValue(wire.ParseShareResponse(body))
		summary = response.Interval
		s.checkShareResponse(m, totalID{header.Neighborhood, response.Interval}, response.Value)
	case wire.TypeAck:
		ack := requireValue(wire.ParseAck(body))
		summary = ack
		s.observeAck(sender, m, header.Neighborhood, ack)
	case wire.TypeReportRequest:
		summary = requireValue(wire.ParseReportRequest(body))
		s.episodes.fireTrigger(triggerRequest, sender)
	case wire.TypeFetch:
		fetch := requireValue(wire.ParseFetch(body))
		summary = fmt.Sprintf("%+v, names to %d, %d entries", fetch.ReportRequest, fetch.NameEnd, len(fetch.Entries))
		s.observeForwardedAcks(sender, fetch.Entries)
		s.episodes.fireTrigger(triggerRequest, sender)
	default:
	}
	if s.isTracing() {
		s.tracef("%s -> %s: %v %+v", sender.name, receiver.name, header, summary)
	}
	return header
}

func describeAnswer(a wire.Answer) string {
	heldCount := a.HeldCount
	if a.Fetched != nil {
		heldCount = a.Fetched.HeldCount
	}
	return fmt.Sprintf("sequence %d, interval %d, %d own reports, %d of %d entries, parent %d/%d, previous %d, "+
		"retry delay %d, awaits roster %t", a.Sequence, a.Interval, len(a.Reports), len(a.ListEntries()), heldCount,
		a.Parent.Neighborhood, a.Parent.Slot, a.Previous, a.RetryDelay, a.AwaitsRoster)
}

// findMesh returns the committed record of a neighborhood's mesh.
func (s *simulation) findMesh(neighborhood uint32) *ledgerpb.Mesh {
	return s.history.state.GetMesh(s.history.state.GetGroup(neighborhood).Mesh)
}
