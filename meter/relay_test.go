package meter_test

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// settleTime is long enough for a few hops, or for a meter to find that its parent does not ack.
const settleTime = 15 * time.Second

// outsider is the address of a neighbor that is not a device.
var outsider = netip.MustParseAddrPort("[fe80::ffff]:4000")

// fixedParent is a topology. The zero value has no parent.
type fixedParent netip.AddrPort

func (p *fixedParent) GetParent() (netip.AddrPort, bool) {
	return netip.AddrPort(*p), netip.AddrPort(*p).IsValid()
}

func (d *device) setParent(parent netip.AddrPort) {
	*d.topology.(*fixedParent) = fixedParent(parent)
	d.checkError(d.callMeter(d.Tick))
}

// enableRelaying gives device i the parent with index parents[i], or none if that is -1.
func (g *group) enableRelaying(parents ...int) {
	n := g.network
	for index, parent := range parents {
		d := n.devices[index]
		d.topology = new(fixedParent)
		if d.startMeter(); parent >= 0 {
			d.setParent(n.devices[parent].address)
		}
	}
	n.runUntil(firstInterval, 0)
}

// startRelays is startGroup and enableRelaying. It returns at the first close, with the fog down.
func (n *network) startRelays(parents ...int) *group {
	g := n.startGroup(scheme.ElGamal, len(parents))
	g.enableRelaying(parents...)
	g.isDown = allDown
	return g
}

func (n *network) recordAndSettle(interval uint32) {
	for _, d := range n.devices {
		requireNoError(d.recordReading(d.makeReading(interval)))
	}
	n.runFor(settleTime)
}

// logOutput returns the list to which every later datagram of d is appended.
func (d *device) logOutput() *[]meter.Datagram {
	var datagrams []meter.Datagram
	d.network.observeOutput = func(sender *device, datagram meter.Datagram) {
		if sender == d {
			datagrams = append(datagrams, datagram)
		}
	}
	return &datagrams
}

// isRouted and hasRelayedReports are false for the empty handoffs that probe a parent, and for their acks.
func isRouted(datagram meter.Datagram) bool { return !datagram.IsLinkLocal }

func hasRelayedReports(datagram meter.Datagram) bool {
	return datagram.IsLinkLocal && len(datagram.Data) > wire.RelayedReportSize
}

func parseHandoff(datagram []byte) (wire.Header, wire.Handoff) {
	header, body, err := wire.ParseHeader(datagram)
	requireNoError(err)
	return header, requireValue(wire.ParseHandoff(body))
}

func makeHandoff(datagramType wire.Type, handoff wire.Handoff) []byte {
	return handoff.Append(wire.AppendHeader(nil, wire.Header{Type: datagramType, Neighborhood: 99}))
}

// inventReports returns count different reports, numbered from first.
func inventReports(first, count int) (reports wire.Bundle) {
	for number := first; number < first+count; number++ {
		reports = append(reports, make([]byte, wire.RelayedReportSize-4)...)
		reports = binary.BigEndian.AppendUint32(reports, uint32(number))
	}
	return reports
}

// offerReports reports whether d acks a handoff from outsider.
func (d *device) offerReports(interval uint32, reports wire.Bundle) bool {
	handoff := wire.Handoff{Interval: interval, End: 77, Reports: reports}
	sent := d.receiveFrom(outsider, makeHandoff(wire.TypeHandoff, handoff))
	if len(sent) == 0 || !sent[0].IsLinkLocal || sent[0].Address != outsider {
		return false
	}
	header, ack := parseHandoff(sent[0].Data)
	return header.Type == wire.TypeHandoffAck && ack.Interval == interval && ack.End == 77 && len(ack.Reports) == 0
}

func (g *group) requestRelayed(d *device, interval uint32, cursor int) wire.Answer {
	return g.requestAnswer(d, wire.ReportRequest{
		Interval: interval, OwnCount: 1, RelayedCount: wire.MaxBundleCount, Cursor: uint16(cursor),
	})
}

// fetchHeld returns every report that head holds.
func (g *group) fetchHeld(head *device, interval uint32) (held wire.Bundle) {
	for cursor := 0; ; {
		answer := g.requestRelayed(head, interval, cursor)
		if len(answer.Relayed) == 0 {
			return held
		}
		held, cursor = append(held, answer.Relayed...), int(answer.Cursor)+answer.Relayed.Count()
	}
}

func (g *group) deriveRelayKey(d *device) *keys.Symmetric {
	secret := requireValue(g.meshKey.Agree(d.key))
	return new(wire.DeriveRelayKey(secret, g.network.deployment.ID, d.key, g.meshKey.Public()))
}

// acceptRelayed verifies and stores reports, and returns their slots in ascending order.
func (g *group) acceptRelayed(reports wire.Bundle) (slots []int) {
	for datagram := range reports.All() {
		header, _, _ := wire.Split(datagram)
		d := g.network.devices[header.Slot]
		if !wire.Verify(datagram, g.deriveRelayKey(d)) ||
			g.handleReport(d, header, g.listOwnReports(datagram)[0]) != wire.StatusIncluded {
			g.network.t.Fatalf("relayed report %x is invalid", datagram)
		}
		slots = append(slots, int(header.Slot))
	}
	slices.Sort(slots)
	return slots
}

func TestHeadDeliversItsSubtreeInBundles(t *testing.T) {
	const meterCount = 25
	parents := []int{-1}
	for index := range meterCount - 1 {
		parents = append(parents, index/3)
	}
	n := newNetwork(t)
	g := n.startRelays(parents...)
	n.observeOutput = func(d *device, datagram meter.Datagram) {
		if !datagram.IsLinkLocal && d != n.devices[0] {
			t.Errorf("meter %s, whose parent acks, sent a routed datagram", d.id)
		}
	}
	n.recordAndSettle(firstInterval)
	for _, test := range []struct{ cursor, requestedCount, expectedCount int }{
		{0, 10, 10}, {3, 2, 2}, {0, 255, 10}, {20, 10, 5}, {25, 10, 0}, {65535, 10, 0},
	} {
		answer := g.requestAnswer(n.devices[0], wire.ReportRequest{
			Interval: firstInterval, RelayedCount: uint8(test.requestedCount), Cursor: uint16(test.cursor),
		})
		if answer.HeldCount != meterCount || int(answer.Cursor) != test.cursor ||
			answer.Relayed.Count() != test.expectedCount || answer.Parent.Type != 0 {
			t.Errorf("%+v: the answer is %+v", test, answer)
		}
	}
	if slots := g.acceptRelayed(g.fetchHeld(n.devices[0], firstInterval)); len(slots) != meterCount {
		t.Errorf("the head holds slots %v, expected each of %d once", slots, meterCount)
	}
	g.isDown, n.observeOutput = [4]bool{}, nil
	g.checkTotal(firstInterval, meterCount)
}

func TestMeterThatIsNoHeadAnswersWithItsReportAndAnAncestor(t *testing.T) {
	n := newNetwork(t)
	g := n.startRelays(-1, 0, 1)
	n.recordAndSettle(firstInterval)
	for slot, d := range n.devices[1:] {
		answer := g.requestRelayed(d, firstInterval, 0)
		if parent := answer.Parent; len(answer.Reports) != 1 || answer.HeldCount != 0 || parent.Type == 0 ||
			parent.Neighborhood != g.number || parent.Epoch != 1 || int(parent.Slot) > slot {
			t.Errorf("meter %s answered %+v, expected its report and a slot up to %d", d.id, answer, slot)
		}
	}
}

func TestHandoffIsRepeatedUntilTheParentAcksIt(t *testing.T) {
	n := newNetwork(t)
	n.startRelays(-1)
	d := n.devices[0]
	d.setParent(outsider)
	d.offerReports(firstInterval, inventReports(0, 10))
	requireNoError(d.recordReading(d.makeReading(firstInterval)))
	output := d.logOutput()
	takeHandoff := func() (datagram meter.Datagram, handoff wire.Handoff) {
		for *output = nil; n.elapsed < n.timing.Interval+n.timing.Deadline; n.runFor(hopDelay) {
			if index := slices.IndexFunc(*output, func(d meter.Datagram) bool { return d.IsLinkLocal }); index >= 0 {
				_, handoff = parseHandoff((*output)[index].Data)
				return (*output)[index], handoff
			}
		}
		return meter.Datagram{}, wire.Handoff{}
	}
	sendAck := func(source netip.AddrPort, interval uint32, end uint16) {
		d.receiveFrom(source, makeHandoff(wire.TypeHandoffAck, wire.Handoff{Interval: interval, End: end}))
	}
	for range 2 {
		if datagram, handoff := takeHandoff(); datagram.Address != outsider || datagram.IsReport || handoff.End != 10 ||
			!bytes.Equal(handoff.Reports, inventReports(0, 10)) {
			t.Fatalf("the datagram is %+v, expected the first 10 reports unchanged, without the meter's own", datagram)
		}
		sendAck(d.address, firstInterval, 10)
		sendAck(outsider, firstInterval-1, 10)
		sendAck(outsider, firstInterval, 12)
	}
	sendAck(outsider, firstInterval, 10)
	if datagram, handoff := takeHandoff(); !datagram.IsReport || handoff.End != 11 || handoff.Reports.Count() != 1 {
		t.Fatalf("the datagram is %+v, expected the meter's own report with end 11", datagram)
	}
	sendAck(outsider, firstInterval, 11)
	sendAck(outsider, firstInterval, 10)
	if datagram, _ := takeHandoff(); hasRelayedReports(datagram) {
		t.Errorf("the meter sent %+v after the last ack", datagram)
	}
}

func TestNewParentGetsEverythingAgain(t *testing.T) {
	n := newNetwork(t)
	g := n.startRelays(-1, -1, 0, 2, 2)
	n.recordAndSettle(firstInterval)
	n.devices[0].isDark = true
	n.devices[2].setParent(n.devices[1].address)
	n.runFor(settleTime)
	if slots := g.acceptRelayed(g.fetchHeld(n.devices[1], firstInterval)); !slices.Equal(slots, []int{1, 2, 3, 4}) {
		t.Errorf("the new parent holds slots %v, expected 1 to 4", slots)
	}
}

func TestMeterWhoseParentIsSilentSendsRoutedAndBecomesAHead(t *testing.T) {
	n := newNetwork(t)
	g := n.startRelays(-1, 0, 1, 1)
	n.devices[0].isDark = true
	output := n.devices[1].logOutput()
	n.recordAndSettle(firstInterval)
	if !slices.ContainsFunc(*output, func(datagram meter.Datagram) bool {
		return !datagram.IsLinkLocal && datagram.IsReport && g.parseAnswer(datagram.Data).HeldCount == 3
	}) {
		t.Errorf("the meter sent %v, expected its report routed, with a held count of 3", *output)
	}
	if slots := g.acceptRelayed(g.fetchHeld(n.devices[1], firstInterval)); !slices.Equal(slots, []int{1, 2, 3}) {
		t.Errorf("the meter holds slots %v, expected 1 to 3", slots)
	}
}

func TestSilentParentIsFoundBeforeTheReading(t *testing.T) {
	for _, isParentDark := range []bool{false, true} {
		n := newNetwork(t)
		n.startRelays(-1, 0)
		n.devices[0].isDark = isParentDark
		output := n.devices[1].logOutput()
		n.runFor(settleTime)
		hasRouted := slices.ContainsFunc(*output, func(datagram meter.Datagram) bool {
			header, _, _ := wire.Split(datagram.Data)
			return header.Type == wire.TypeAnswer
		})
		if hasRouted != isParentDark {
			t.Errorf("isParentDark is %t, and the meter sent %v", isParentDark, *output)
		}
	}
}

func TestParentThatDiesAfterItsAckIsFoundUntilTheCutoff(t *testing.T) {
	for _, isBeforeCutoff := range []bool{true, false} {
		n := newNetwork(t)
		g := n.startRelays(-1, 0)
		if n.recordAndSettle(firstInterval); !isBeforeCutoff {
			n.runFor(n.deployment.Timing.Cutoff)
		}
		n.devices[0].isDark = true
		output := n.devices[1].logOutput()
		n.runFor(2 * settleTime)
		hasRouted := slices.ContainsFunc(*output, func(datagram meter.Datagram) bool {
			return !datagram.IsLinkLocal && datagram.IsReport && len(g.parseAnswer(datagram.Data).Reports) == 1
		})
		if hasRouted != isBeforeCutoff {
			t.Errorf("isBeforeCutoff is %t, and the meter sent %v", isBeforeCutoff, *output)
		}
	}
}

func TestHeadSendsSeveralBundlesAndNoNoticeWhileMoreAreLeft(t *testing.T) {
	n := newNetwork(t)
	g, head := n.startRelays(-1, 0), n.devices[0]
	for first := 0; first < 50; first += wire.MaxBundleCount {
		head.offerReports(firstInterval, inventReports(first, wire.MaxBundleCount))
	}
	request := wire.ReportRequest{Interval: firstInterval, RelayedCount: 5}
	head.receiveFrom(netip.AddrPort{}, g.makeRequestDatagram(head, request))
	request.RelayedCount, request.Cursor = 255, 5
	var fetched wire.Bundle
	for index, datagram := range head.receiveFrom(netip.AddrPort{}, g.makeRequestDatagram(head, request)) {
		answer := g.parseAnswer(datagram.Data)
		if (answer.Sequence == 0) != (index > 0) || int(answer.Cursor) != 5+index*wire.MaxBundleCount {
			t.Errorf("answer %d has sequence %d and cursor %d", index, answer.Sequence, answer.Cursor)
		}
		fetched = append(fetched, answer.Relayed...)
	}
	if !bytes.Equal(fetched, inventReports(5, wire.MaxFetchCount)) {
		t.Errorf("the head sent %d reports, expected the %d from index 5", fetched.Count(), wire.MaxFetchCount)
	}
	head.offerReports(firstInterval, inventReports(50, 3))
	output := head.logOutput()
	n.runFor(settleTime)
	if slices.ContainsFunc(*output, isRouted) {
		t.Errorf("the head sent %v, although the fog has yet to fetch reports that it knows of", *output)
	}
}

func TestLateHeadSkipsTheReportsThatItsParentHasAcked(t *testing.T) {
	n := newNetwork(t)
	g := n.startRelays(-1, 0)
	n.recordAndSettle(firstInterval)
	n.devices[0].isDark = true
	n.devices[1].offerReports(firstInterval, inventReports(0, 3))
	n.runFor(settleTime)
	answer := g.requestRelayed(n.devices[1], firstInterval, 0)
	if answer.Cursor != 1 || !bytes.Equal(answer.Relayed, inventReports(0, 3)) {
		t.Errorf("the answer is %+v, expected the 3 reports from cursor 1", answer)
	}
}

func TestRelayedReportsFollowANewMeshKey(t *testing.T) {
	n := newNetwork(t)
	g := n.startRelays(-1, 0)
	g.isDown = [4]bool{}
	n.runInterval(firstInterval)
	g.meshKey = requireValue(keys.Generate(n.entropy))
	g.setRoute(1, 2, 3)
	n.runInterval(firstInterval + 1)
	n.runUntil(firstInterval+2, 0)
	g.isDown = allDown
	n.recordAndSettle(firstInterval + 2)
	if slots := g.acceptRelayed(g.fetchHeld(n.devices[0], firstInterval+2)); len(slots) != 2 {
		t.Errorf("the head holds slots %v, expected 0 and 1", slots)
	}
}

func TestHeadAnnouncesReportsThatArriveAfterARequest(t *testing.T) {
	n := newNetwork(t)
	g := n.startRelays(-1, 0)
	head := n.devices[0]
	n.recordAndSettle(firstInterval)
	g.fetchHeld(head, firstInterval)
	head.offerReports(firstInterval, inventReports(10, 1))
	output := head.logOutput()
	if n.runFor(2 * settleTime); slices.ContainsFunc(*output, isRouted) {
		t.Errorf("the head sent %v, although the fog asks again after the burst", *output)
	}
	g.fetchHeld(head, firstInterval)
	*output = nil
	if n.runFor(settleTime); slices.ContainsFunc(*output, isRouted) {
		t.Errorf("without new reports, the head sent %v", *output)
	}
	head.offerReports(firstInterval, inventReports(0, 3))
	*output = nil
	if n.runFor(settleTime); len(*output) == 0 || g.parseAnswer((*output)[0].Data).HeldCount != 6 {
		t.Fatalf("the head sent %v, expected an answer with a held count of 6", *output)
	}
	if answer := g.requestRelayed(head, firstInterval, 3); !bytes.Equal(answer.Relayed, inventReports(0, 3)) {
		t.Errorf("from cursor 3 the head has %x, expected the 3 new reports", answer.Relayed)
	}
}

func TestRelayHoldsAtMost16KBAndStoresNoneOfIt(t *testing.T) {
	n := newNetwork(t)
	g := n.startRelays(-1)
	d := n.devices[0]
	stored, ackedCount := d.encodeStorage(), 0
	for number := range 1000 {
		if d.offerReports(firstInterval, inventReports(number, 1)) {
			ackedCount++
		}
		d.offerReports(firstInterval, inventReports(0, 1))
	}
	held := g.fetchHeld(d, firstInterval)
	if len(held) > 16_000 || len(held) < 15_000 || !bytes.Equal(held, inventReports(0, ackedCount)) {
		t.Errorf("the relay holds %d bytes, expected 15000 to 16000 with each of %d acked reports once",
			len(held), ackedCount)
	}
	if !bytes.Equal(d.encodeStorage(), stored) {
		t.Error("relayed reports changed the storage")
	}
	d.setParent(outsider)
	g.isDown, g.status = [4]bool{}, wire.StatusIncluded
	requireNoError(d.recordReading(d.makeReading(firstInterval)))
	if n.runUntil(firstInterval, n.timing.Deadline); d.PendingCount() != 0 {
		t.Error("a full relay did not send its own report")
	}
}

func TestRelayRefusesWhatItCannotDeliver(t *testing.T) {
	for name, prepare := range map[string]func(n *network) (interval uint32){
		"an earlier interval": func(n *network) uint32 {
			n.startRelays(-1)
			n.runUntil(firstInterval+1, 0)
			return firstInterval
		},
		"the open interval": func(n *network) uint32 { n.startRelays(-1); return firstInterval + 1 },
		"after the deadline": func(n *network) uint32 {
			n.startRelays(-1)
			n.runFor(n.timing.Deadline)
			return firstInterval
		},
		"behind a NAT": func(n *network) uint32 {
			n.startLinkedGroup(roster.Link{HasNAT: true}, 1).enableRelaying(-1)
			return firstInterval
		},
		"with paillier": func(n *network) uint32 {
			n.startGroup(scheme.Paillier, 1).enableRelaying(-1)
			return firstInterval
		},
		"without a topology": func(n *network) uint32 {
			n.startGroup(scheme.ElGamal, 1).enableRelaying()
			return firstInterval
		},
	} {
		n := newNetwork(t)
		if interval := prepare(n); n.devices[0].offerReports(interval, inventReports(0, 1)) {
			t.Errorf("%s: the handoff was acked", name)
		}
	}
}

func TestRelaysThatLoseReportsCostOnlyTime(t *testing.T) {
	for name, parents := range map[string][]int{"reboot": {-1, 0, 1, 2, 3}, "loop": {4, 0, 1, 2, 3}} {
		n := newNetwork(t)
		g := n.startRelays(parents...)
		handoffCount, emptyCount := 0, 0
		n.observeOutput = func(_ *device, datagram meter.Datagram) {
			if hasRelayedReports(datagram) {
				handoffCount++
			} else if datagram.IsLinkLocal {
				emptyCount++
			}
		}
		n.recordAndSettle(firstInterval)
		n.devices[0].startMeter()
		for _, d := range n.devices {
			if d.PendingCount() != 1 || len(d.listEvents(meter.EventReceipted)) != 0 {
				t.Errorf("%s: a handoff's ack caused events %v at meter %s", name, d.events, d.id)
			}
		}
		// The fog never asks, so each meter must send its report routed.
		g.isDown = [4]bool{}
		n.runUntil(firstInterval+1, -time.Second)
		g.checkTotal(firstInterval, 5)
		// Each of 5 meters may probe 5 times before the cutoff, and every handoff has an ack.
		if handoffCount > 30 || emptyCount > handoffCount+2*5*5 {
			t.Errorf("%s: %d handoffs with reports and %d other link-local datagrams, expected at most 30, and 50 more",
				name, handoffCount, emptyCount)
		}
	}
}

// FuzzNeighborDatagram gives a relay two arbitrary datagrams from its parent. They must not
// touch its storage or settle its report, and the total must be exact.
func FuzzNeighborDatagram(f *testing.F) {
	ack := wire.Ack{Interval: firstInterval, Status: wire.StatusIncluded}.Append(
		wire.AppendHeader(nil, wire.Header{Type: wire.TypeAck, Neighborhood: 7, Epoch: 1}))
	seeds := [][]byte{
		{}, {0x37},
		makeHandoff(wire.TypeHandoff, wire.Handoff{Interval: firstInterval, End: 65535, Reports: inventReports(0, 10)}),
		makeHandoff(wire.TypeHandoffAck, wire.Handoff{Interval: firstInterval, End: 1, Reports: inventReports(0, 1)}),
		makeHandoff(wire.TypeHandoffAck, wire.Handoff{Interval: firstInterval, End: 65535}),
		wire.AppendTag(ack, &keys.Symmetric{}),
	}
	for index, seed := range seeds {
		f.Add(seed, seeds[(index+1)%len(seeds)])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		n := newNetwork(t)
		g := n.startRelays(-1, 0, 0, 0, 0)
		d := n.devices[0]
		d.setParent(outsider)
		n.recordAndSettle(firstInterval)
		stored, eventCount := d.encodeStorage(), len(d.events)
		d.receiveFrom(outsider, first)
		d.receiveFrom(outsider, second)
		if !bytes.Equal(d.encodeStorage(), stored) || len(d.events) != eventCount || d.PendingCount() != 1 {
			t.Fatalf("the storage has changed, or the events are %v", d.events[eventCount:])
		}
		g.requestRelayed(d, firstInterval, 0)
		g.isDown = [4]bool{}
		g.requestMissingReports(firstInterval)
		n.runFor(settleTime)
		g.checkTotal(firstInterval, 5)
	})
}
