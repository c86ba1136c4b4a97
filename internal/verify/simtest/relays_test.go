package simtest

// In these tests some relays misbehave. That may cost time, and nothing else.

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/internal/sim/reports"
	"fogsum.example/fogsum/meter"
)

const (
	relayMeterCount, relayIntervalCount = 120, 3
	// maxAttackTraffic bounds the datagrams of the correct meters, and of the fog, as a multiple of
	// those without an attack.
	maxAttackTraffic = 4
)

// relayRun has a sparse mesh, in which the first-hop relay with the most descendants, one relay at the second hop and
// the largest elected head are faulty.
type relayRun struct {
	*simulation
	faulty []*meterNode
	// captured has every entry that a faulty relay has passed on.
	captured []wire.Entry
	// The counts are of datagrams that an attack has changed, and of those of all correct meters and of the fog.
	changedCount, correctCount, fogCount int
	// largestHead is the correct meter that has stated maxHeldCount in answer to a poll.
	largestHead  *meterNode
	maxHeldCount int
}

// relayAttack changes the datagrams of a faulty relay.
type relayAttack struct {
	name string
	// changeEntries returns the entries that are sent, up or down, in place of a copy of the real ones.
	changeEntries func(r *relayRun, entries []wire.Entry) []wire.Entry
	changeAnswer  func(r *relayRun, m *meterNode, answer *wire.Answer)
	changeAck     func(r *relayRun, ack *wire.PathAck)
	// start is called once, before the first close, for each faulty relay but the elected head.
	start func(r *relayRun, m *meterNode)
}

// setCounts changes the counts of either kind of bundle.
func setCounts(answer *wire.Answer, heldCount, cursor uint16) {
	if answer.Fetched != nil {
		answer.Fetched.HeldCount, answer.Fetched.Cursor = heldCount, cursor
	} else {
		answer.HeldCount, answer.Cursor = heldCount, cursor
	}
}

var relayAttacks = []relayAttack{
	{name: "drop", changeEntries: func(*relayRun, []wire.Entry) []wire.Entry { return nil }},
	{name: "drop all but reports", changeEntries: func(_ *relayRun, entries []wire.Entry) []wire.Entry {
		return slices.DeleteFunc(entries, func(e wire.Entry) bool { return e.GetHeader().Type != wire.TypeReport })
	}},
	{name: "alter", changeEntries: func(r *relayRun, entries []wire.Entry) []wire.Entry {
		for _, e := range entries {
			e.Datagram[r.random.IntN(len(e.Datagram))] ^= 1 << r.random.IntN(8)
		}
		return entries
	}},
	{name: "swap ciphertexts", changeEntries: func(r *relayRun, entries []wire.Entry) []wire.Entry {
		for _, e := range entries {
			const payloadOffset = wire.HeaderSize + 4
			if other := r.captured[r.random.IntN(len(r.captured))]; !e.IsName() && !other.IsName() {
				copy(wire.StripTag(e.Datagram)[payloadOffset:], other.Datagram[payloadOffset:])
			}
		}
		return entries
	}},
	{name: "replay", changeEntries: func(r *relayRun, _ []wire.Entry) []wire.Entry {
		return r.captured[r.random.IntN(len(r.captured)):]
	}},
	{name: "invent", changeEntries: func(r *relayRun, _ []wire.Entry) []wire.Entry {
		return r.inventReports().ListEntries()
	}},
	{name: "claim the routes of others", changeEntries: func(r *relayRun, entries []wire.Entry) []wire.Entry {
		for _, e := range r.inventReports().ListEntries() {
			entries = append(entries, wire.Entry{Datagram: e.GetName().Datagram})
		}
		return entries
	}},
	{name: "stay full", changeAck: func(_ *relayRun, ack *wire.PathAck) { ack.End, ack.IsFull = 0, true }},
	{name: "state random paths", changeAck: func(r *relayRun, ack *wire.PathAck) {
		ack.State, ack.Path = wire.PathState(r.random.IntN(3)), []uint16{uint16(r.random.Uint32())}
	}},
	{name: "hoard", start: func(_ *relayRun, m *meterNode) { m.config.Topology.(*fakeTopology).parent = m },
		changeAnswer: func(_ *relayRun, _ *meterNode, answer *wire.Answer) {
			if answer.Relayed = nil; answer.Fetched != nil {
				answer.Fetched.Entries = nil
			}
		}},
	{name: "overstate the count", changeAnswer: func(r *relayRun, _ *meterNode, answer *wire.Answer) {
		if setCounts(answer, 1<<16-1, 0); answer.Fetched != nil {
			answer.Fetched.Entries = r.inventReports().ListEntries()
		} else {
			answer.Relayed = r.inventReports()
		}
	}},
	{name: "understate the count", changeAnswer: func(_ *relayRun, _ *meterNode, answer *wire.Answer) {
		setCounts(answer, 1, 1<<16-1)
	}},
	{name: "name false parents", changeAnswer: func(r *relayRun, _ *meterNode, answer *wire.Answer) {
		answer.HeldCount, answer.Fetched, answer.TakesFetches, answer.Parent = 0, nil, false, wire.Header{
			Type: wire.TypeHandoffAck, Epoch: 1, Slot: uint16(r.random.IntN(2 * relayMeterCount)),
		}
	}},
	{name: "loop", start: func(r *relayRun, m *meterNode) {
		m.config.Topology.(*fakeTopology).parent = r.findLargestRelay(m)
	}},
	{name: "flood the parent", start: func(r *relayRun, m *meterNode) { r.floodParent(m) }},
}

// fakeTopology names parent, unless that is nil. A meter that is its own parent has none.
type fakeTopology struct {
	radio.Topology
	parent *meterNode
}

func (t *fakeTopology) GetParent() (address netip.AddrPort, ok bool) {
	if t.parent == nil {
		return t.Topology.GetParent()
	}
	return radio.GetNeighborAddress(t.parent.linkNumber), t.parent.linkNumber != t.Meter
}

func (r *relayRun) findParent(m *meterNode) *meterNode {
	if parent, ok := m.collector.GetParent(m.linkNumber); ok {
		return m.collector.Meters[parent]
	}
	return nil
}

func (r *relayRun) listDescendants(ancestor *meterNode) []*meterNode {
	return slices.DeleteFunc(slices.Clone(r.meters), func(m *meterNode) bool {
		for m = r.findParent(m); m != nil && m != ancestor; {
			m = r.findParent(m)
		}
		return m == nil
	})
}

// findLargestRelay returns the child of parent with the most descendants. nil is the border router.
func (r *relayRun) findLargestRelay(parent *meterNode, excluded ...*meterNode) *meterNode {
	children := slices.DeleteFunc(slices.Clone(r.meters), func(m *meterNode) bool {
		return r.findParent(m) != parent || slices.Contains(excluded, m)
	})
	return slices.MaxFunc(children, func(a, b *meterNode) int {
		return len(r.listDescendants(a)) - len(r.listDescendants(b))
	})
}

// inventReports returns a full bundle for enrolled meters, with random ciphertexts and tags.
func (r *relayRun) inventReports() (bundle wire.Bundle) {
	for range wire.MaxBundleCount {
		header := wire.Header{Type: wire.TypeReport, Epoch: 1, Slot: uint16(r.random.IntN(relayMeterCount))}
		report := binary.BigEndian.AppendUint32(wire.AppendHeader(nil, header), r.getOpenInterval()-1)
		bundle = slices.Concat(bundle, report, r.drawBytes(wire.RelayedReportSize-len(report)))
	}
	return bundle
}

// floodParent offers several times what a relay may hold, from each close on.
func (r *relayRun) floodParent(m *meterNode) {
	parent, ok := m.config.Topology.GetParent()
	for offset := range uint32(relayIntervalCount) {
		for index := 0; ok && index < 3*wire.MaxHeldCount/wire.MaxBundleCount; index++ {
			at := r.getCloseTime(firstInterval+offset) + time.Duration(index)*250*time.Millisecond
			r.scheduleAt(at, func() {
				handoff := wire.Handoff{Interval: firstInterval + offset, Reports: r.inventReports()}
				data := handoff.Append(wire.AppendHeader(nil, wire.Header{Type: wire.TypeHandoff}))
				r.changedCount++
				m.sendToNeighbor(meter.Datagram{Address: parent, IsLinkLocal: true, Data: data})
			})
		}
	}
}

// applyAttack returns what the faulty relay m sends in place of datagram.
func (r *relayRun) applyAttack(attack relayAttack, m *meterNode, datagram *meter.Datagram) []byte {
	untagged := reports.ReplaceEntries(datagram.Data, r.getPayloadSize, func(entries []wire.Entry) []wire.Entry {
		r.captured = append(r.captured, reports.ListEntries(datagram.Data, r.getPayloadSize)...)
		if attack.changeEntries == nil {
			return entries
		}
		return attack.changeEntries(r, entries)
	})
	isPathAck := wire.IsTreeDatagram(untagged) && wire.GetType(untagged) == wire.TypeHandoffAck
	if isPathAck && attack.changeAck != nil {
		ack := requireValue(wire.ParsePathAck(untagged))
		attack.changeAck(r, &ack)
		return ack.Encode()
	} else if datagram.IsLinkLocal {
		return untagged
	}
	if header, body, _ := wire.ParseHeader(untagged); header.Type == wire.TypeAnswer && attack.changeAnswer != nil {
		answer := r.parseAnswer(header, body)
		attack.changeAnswer(r, m, &answer)
		untagged = answer.Append(wire.AppendHeader(nil, header))
	}
	return r.appendLinkTag(untagged, m, datagram.Node)
}

func (r *relayRun) interceptDatagram(attack relayAttack, m *meterNode, datagram *meter.Datagram) {
	isFaulty, original := slices.Contains(r.faulty, m), datagram.Data
	if header, body, _ := wire.Split(original); isFaulty {
		datagram.Data = r.applyAttack(attack, m, datagram)
	} else if header.Type == wire.TypeAnswer {
		if f := r.parseAnswer(header, body).Fetched; f != nil && f.ExpectsPolls && int(f.HeldCount) > r.maxHeldCount {
			r.largestHead, r.maxHeldCount = m, int(f.HeldCount)
		}
	}
	if !isFaulty {
		r.correctCount++
	} else if !slices.Equal(datagram.Data, original) || attack.name == "loop" && datagram.IsLinkLocal {
		r.changedCount++
	}
}

// runAttack takes the elected head from usual, which is the run without an attack, or nil.
func runAttack(t *testing.T, attack relayAttack, seed uint64, usual *relayRun) *relayRun {
	plan := newMultihopPlan(150, relayMeterCount, useRelays)
	plan.Seed, plan.IntervalCount, plan.Mesh.Multihop.Radius = seed, relayIntervalCount+2, 3.5
	plan.HasScriptedOutage, plan.SkipsReceiptChecks = true, true
	plan.LinkLimitTime = plan.Timing.Interval - linkLimitLead
	r := &relayRun{simulation: newTestSimulation(plan)}
	if violation := r.catchViolation(func() {
		r.restoreCluster(loadTemplate(plan))
		head := r.findLargestRelay(nil)
		r.faulty = []*meterNode{head, r.findLargestRelay(r.findLargestRelay(nil, head))}
		for _, m := range r.faulty {
			m.config.Topology = &fakeTopology{Topology: radio.Topology{Link: m.collector.Link, Meter: m.linkNumber}}
		}
		r.runUntil(r.LinkLimitTime)
		r.takeTraffic(0)
		r.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
			r.interceptDatagram(attack, m, datagram)
		}
		for _, m := range r.faulty {
			if attack.start != nil {
				attack.start(r, m)
			}
		}
		if usual != nil {
			r.faulty = append(r.faulty, r.meters[usual.largestHead.index])
		}
		r.runUntil(r.getCloseTime(firstInterval+relayIntervalCount) - linkLimitLead)
	}).Violation; violation != nil {
		t.Fatal(violation)
	}
	r.checkOutcomes(t, attack)
	for class, counted := range r.network.traffic {
		if !class.isLinkLocal && !class.datagramType.IsFromMeter() {
			r.fogCount += counted.offeredCount
		}
	}
	return r
}

// checkOutcomes relies on the simulation for exactness, for what acks promise, and for the limit of a relay's RAM.
func (r *relayRun) checkOutcomes(t *testing.T, attack relayAttack) {
	if r.changedCount == 0 && attack.name != "" {
		t.Error("the attack has changed no datagram")
	}
	var delays []time.Duration
	for _, id := range r.listTotalIDs(firstInterval + relayIntervalCount) {
		if !r.history.isSettled(id) {
			t.Fatalf("%s has no outcome", id)
		}
		total := r.history.totals[id]
		delays = append(delays, (total.settledAt - r.getCloseTime(id.interval)).Round(time.Second))
		var omitted []string
		for _, m := range r.meters {
			if !slices.Contains(total.meters, m) && !slices.Contains(r.faulty, m) {
				omitted = append(omitted, m.name)
			}
		}
		if record, delay := total.record, delays[len(delays)-1]; record.Status != outcome.Published ||
			len(omitted) > 0 || len(record.FaultyHolders) > 0 || delay > r.Timing.Deadline {
			t.Errorf("%s is %s after %s without %v, expected all correct meters by the deadline",
				id, record.Status, delay, omitted)
		}
	}
	if diagnosis := r.history.state.GetGroup(0).State.FindDiagnosis(1); diagnosis != nil {
		t.Errorf("the neighborhood has the diagnosis %v, expected none", diagnosis)
	}
	t.Logf("%d and %d descendants; published after %v; a correct relay holds up to %d reports",
		len(r.listDescendants(r.faulty[0])), len(r.listDescendants(r.faulty[1])), delays, r.maxHeldCount)
}

func TestFaultyRelaysCostOnlyTime(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*radioSeedCount); seed++ {
		usual := runAttack(t, relayAttack{}, seed, nil)
		usualMeterCount, usualFogCount := usual.correctCount, usual.fogCount
		for _, attack := range relayAttacks {
			t.Run(fmt.Sprintf("%s/seed %d", attack.name, seed), func(t *testing.T) {
				t.Parallel()
				r := runAttack(t, attack, seed, usual)
				meterCount, fogCount := r.correctCount, r.fogCount
				t.Logf("correct meters send %d datagrams and the fog %d, against %d and %d",
					meterCount, fogCount, usualMeterCount, usualFogCount)
				if meterCount > maxAttackTraffic*usualMeterCount || fogCount > maxAttackTraffic*usualFogCount {
					t.Errorf("expected at most %d times the traffic", maxAttackTraffic)
				}
			})
		}
	}
}
