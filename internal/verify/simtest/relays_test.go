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
	"fogsum.example/fogsum/meter"
)

const (
	relayMeterCount, relayIntervalCount = 120, 3
	// maxAttackTraffic bounds the datagrams of the correct meters, and of the fog, as a multiple of
	// those without an attack.
	maxAttackTraffic = 4
)

// relayRun has a sparse mesh, in which the first-hop relay with the most descendants and
// one relay at the second hop are faulty.
type relayRun struct {
	*simulation
	faulty []*meterNode
	// captured has every report that a faulty relay has passed on.
	captured wire.Bundle
	// The counts are of datagrams that an attack has changed, and of those of all correct meters.
	changedCount, correctCount int
	maxHeldCount               int
}

// relayAttack changes the handoffs and the answers of a faulty relay.
type relayAttack struct {
	name string
	// changeBundle returns the reports that are sent in place of a copy of the real ones.
	changeBundle func(r *relayRun, reports wire.Bundle) wire.Bundle
	changeAnswer func(r *relayRun, m *meterNode, answer *wire.Answer)
	// start is called once, before the first close.
	start func(r *relayRun, m *meterNode)
}

var relayAttacks = []relayAttack{
	{name: "drop", changeBundle: func(*relayRun, wire.Bundle) wire.Bundle { return nil }},
	{name: "alter", changeBundle: func(r *relayRun, reports wire.Bundle) wire.Bundle {
		for report := range reports.All() {
			report[r.random.IntN(len(report))] ^= 1 << r.random.IntN(8)
		}
		return reports
	}},
	{name: "swap ciphertexts", changeBundle: func(r *relayRun, reports wire.Bundle) wire.Bundle {
		for report := range reports.All() {
			const payloadOffset = wire.HeaderSize + 4
			other := r.captured.Slice(r.random.IntN(r.captured.Count()), 1)
			copy(wire.StripTag(report)[payloadOffset:], other[payloadOffset:])
		}
		return reports
	}},
	{name: "replay", changeBundle: func(r *relayRun, _ wire.Bundle) wire.Bundle {
		return slices.Clone(r.captured.Slice(r.random.IntN(r.captured.Count()), wire.MaxBundleCount))
	}},
	{name: "invent", changeBundle: func(r *relayRun, _ wire.Bundle) wire.Bundle { return r.inventReports() }},
	{name: "hoard", start: func(_ *relayRun, m *meterNode) { m.config.Topology.(*fakeTopology).parent = m },
		changeAnswer: func(_ *relayRun, _ *meterNode, answer *wire.Answer) { answer.Relayed = nil }},
	{name: "overstate the count", changeAnswer: func(r *relayRun, _ *meterNode, answer *wire.Answer) {
		answer.HeldCount, answer.Cursor, answer.Relayed = 1<<16-1, 0, r.inventReports()
	}},
	{name: "understate the count", changeAnswer: func(_ *relayRun, _ *meterNode, answer *wire.Answer) {
		answer.HeldCount, answer.Cursor = 1, 1<<16-1
	}},
	{name: "name false parents", changeAnswer: func(r *relayRun, _ *meterNode, answer *wire.Answer) {
		answer.HeldCount, answer.Parent = 0, wire.Header{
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

func (r *relayRun) interceptDatagram(attack relayAttack, m *meterNode, datagram *meter.Datagram) {
	isFaulty, original := slices.Contains(r.faulty, m), datagram.Data
	changeBundle := func(reports wire.Bundle) wire.Bundle {
		if r.captured = append(r.captured, reports...); attack.changeBundle == nil || reports.Count() == 0 {
			return reports
		}
		return attack.changeBundle(r, slices.Clone(reports))
	}
	if header, body, _ := wire.ParseHeader(original); header.Type == wire.TypeHandoff {
		if handoff := requireValue(wire.ParseHandoff(body)); isFaulty {
			handoff.Reports = changeBundle(handoff.Reports)
			datagram.Data = handoff.Append(wire.AppendHeader(nil, header))
		} else {
			r.maxHeldCount = max(r.maxHeldCount, int(handoff.End))
		}
	} else if header.Type == wire.TypeAnswer {
		if answer := r.parseAnswer(header, wire.StripTag(body)); isFaulty {
			if answer.Relayed = changeBundle(answer.Relayed); attack.changeAnswer != nil {
				attack.changeAnswer(r, m, &answer)
			}
			datagram.Data = r.appendLinkTag(answer.Append(wire.AppendHeader(nil, header)), m, datagram.Node)
		} else {
			r.maxHeldCount = max(r.maxHeldCount, int(answer.HeldCount))
		}
	}
	if !isFaulty {
		r.correctCount++
	} else if !slices.Equal(datagram.Data, original) || attack.name == "loop" && datagram.IsLinkLocal {
		r.changedCount++
	}
}

// runAttack returns the number of datagrams that the correct meters and the fog have sent.
func runAttack(t *testing.T, attack relayAttack, seed uint64) (meterCount, fogCount int) {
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
		r.runUntil(r.getCloseTime(firstInterval+relayIntervalCount) - linkLimitLead)
	}).Violation; violation != nil {
		t.Fatal(violation)
	}
	r.checkOutcomes(t, attack)
	for class, counted := range r.network.traffic {
		if !class.isLinkLocal && !class.datagramType.IsFromMeter() {
			fogCount += counted.offeredCount
		}
	}
	return r.correctCount, fogCount
}

// checkOutcomes relies on the simulation for exactness, and for what acks promise.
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
	if r.maxHeldCount*wire.RelayedReportSize > 16_000 {
		t.Errorf("a correct relay holds %d reports, expected at most 16 KB", r.maxHeldCount)
	}
	t.Logf("%d and %d descendants; published after %v; a correct relay holds up to %d reports",
		len(r.listDescendants(r.faulty[0])), len(r.listDescendants(r.faulty[1])), delays, r.maxHeldCount)
}

func TestFaultyRelaysCostOnlyTime(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(*radioSeedCount); seed++ {
		usualMeterCount, usualFogCount := runAttack(t, relayAttack{}, seed)
		for _, attack := range relayAttacks {
			t.Run(fmt.Sprintf("%s/seed %d", attack.name, seed), func(t *testing.T) {
				t.Parallel()
				meterCount, fogCount := runAttack(t, attack, seed)
				t.Logf("correct meters send %d datagrams and the fog %d, against %d and %d",
					meterCount, fogCount, usualMeterCount, usualFogCount)
				if meterCount > maxAttackTraffic*usualMeterCount || fogCount > maxAttackTraffic*usualFogCount {
					t.Errorf("expected at most %d times the traffic", maxAttackTraffic)
				}
			})
		}
	}
}
