//go:build version2

package meter_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

var scheduledLink = roster.Link{ContentionWindow: time.Minute}

// signMulticast returns the multicast datagram of node with the given counter.
func (g *group) signMulticast(node, counter uint32, datagramType wire.Type, body []byte) []byte {
	header := wire.Header{Type: datagramType, Neighborhood: g.number, Epoch: 1, Slot: wire.MulticastSlot}
	sender := wire.MulticastSender{Node: node, Incarnation: 1, Counter: counter}
	return wire.SignMulticast(header, body, sender, g.network.deployment.ID, wire.DeriveSigningKey(g.fogKeys[node]))
}

func (n *network) deliverToAll(datagram []byte) {
	for _, d := range n.devices {
		d.receiveDatagram(datagram)
	}
}

func TestScheduledMetersSendOnlyWhenAndWhereRequested(t *testing.T) {
	n := newNetwork(t)
	g := n.startLinkedGroup(scheduledLink, 5)
	g.isDown[2] = true
	attempts := g.logReports()
	n.runInterval(firstInterval)
	request := wire.ReportRequest{
		Interval: firstInterval, Generation: g.server.Generation(), Slots: slotset.Set{0b10110}, Spacing: time.Second,
	}
	datagram, start := g.signMulticast(2, 1, wire.TypeReportRequest, request.Append(nil)), n.elapsed
	for index := range datagram {
		forged := bytes.Clone(datagram)
		forged[index] ^= 1
		n.deliverToAll(forged)
	}
	n.deliverToAll(datagram)
	n.runFor(10 * time.Second)
	n.deliverToAll(datagram)
	n.runUntil(firstInterval, n.timing.Deadline)
	expected := []attempt{
		{2, firstInterval, start}, {2, firstInterval, start + time.Second}, {2, firstInterval, start + 2*time.Second},
	}
	if !slices.Equal(*attempts, expected) {
		t.Errorf("attempts are %v, expected %v", *attempts, expected)
	}
}

func TestMeterWithoutTheReadingSaysSoAndSendsItLater(t *testing.T) {
	n := newNetwork(t)
	g := n.startLinkedGroup(scheduledLink, 1)
	d := n.devices[0]
	var sent []wire.Type
	n.observe = func(_ *device, header wire.Header, _ []byte) { sent = append(sent, header.Type) }
	n.runUntil(firstInterval, 0)
	for _, expectsReading := range []bool{false, true} {
		request := wire.ReportRequest{
			Interval: firstInterval, Generation: g.server.Generation(), ExpectsReading: expectsReading,
		}
		header := wire.Header{Type: wire.TypeReportRequest, Neighborhood: g.number, Epoch: 1}
		d.receiveDatagram(g.makeDatagram(d, 0, header, request.Append(nil)))
	}
	requireNoError(d.recordReading(d.makeReading(firstInterval)))
	if expected := []wire.Type{wire.TypeNoReport, wire.TypeReport}; !slices.Equal(sent, expected) {
		t.Errorf("the meter sent %v, expected %v", sent, expected)
	}
}

func TestMulticastAckTellsEachMeterItsOwnStatus(t *testing.T) {
	n := newNetwork(t)
	g := n.startLinkedGroup(scheduledLink, 2)
	n.runInterval(firstInterval)
	ack := wire.Ack{
		Interval: firstInterval, Status: wire.StatusIncluded, Generation: g.server.Generation(),
		Included: slotset.Set{0b10},
	}
	n.deliverToAll(g.signMulticast(0, 1, wire.TypeAck, ack.Append(nil)))
	for slot, expected := range []meter.EventKind{meter.EventTooLate, meter.EventAcked} {
		if d := n.devices[slot]; len(d.listEvents(expected)) != 1 || d.PendingCount() != 0 {
			t.Errorf("slot %d has events %v, expected %s", slot, d.events, expected)
		}
	}
}

func TestUnrequestedReportsAreSpreadAndAvoidCollectionTime(t *testing.T) {
	const meterCount, intervalCount = 20, 4
	n := newNetwork(t)
	g := n.startLinkedGroup(scheduledLink, meterCount)
	g.isDown = [4]bool{true, true, true, true}
	attempts := g.logReports()
	for offset := range uint32(intervalCount) {
		n.runInterval(firstInterval + offset)
	}
	limit := meterCount * int((intervalCount-1)*n.timing.Interval/scheduledLink.ContentionWindow)
	if count := len(*attempts); count < meterCount || count > limit {
		t.Errorf("%d attempts, expected %d to %d", count, meterCount, limit)
	}
	for _, attempt := range *attempts {
		if phase := attempt.elapsed % n.timing.Interval; phase < n.timing.Deadline {
			t.Fatalf("an unrequested report was sent %s after a close", phase)
		}
	}
}

func TestHolderBehindANATKeepsEveryBindingOpenUntilTheOutcome(t *testing.T) {
	n := newNetwork(t)
	g := n.startLinkedGroup(roster.Link{HasNAT: true}, 1)
	g.status = wire.StatusReceipt
	n.runUntil(firstInterval, 0)
	polledAt := []time.Duration{n.elapsed, n.elapsed, n.elapsed}
	n.observe = func(d *device, header wire.Header, datagram []byte) {
		for node := range uint32(3) {
			if header.Type != wire.TypePoll || !wire.Verify(datagram, g.getLinkKey(d, node)) {
				continue
			}
			if gap := n.elapsed - polledAt[node]; gap > n.timing.KeepalivePeriod() {
				t.Errorf("node %d was polled after %s, expected at most %s", node, gap, n.timing.KeepalivePeriod())
			}
			polledAt[node] = n.elapsed
		}
	}
	n.runInterval(firstInterval)
	if n.runUntil(firstInterval, n.timing.Deadline); n.elapsed-slices.Min(polledAt) > n.timing.KeepalivePeriod() {
		t.Errorf("the last polls were at %v, expected some just before %s", polledAt, n.elapsed)
	}
	g.status = wire.StatusIncluded
	if n.runUntil(firstInterval, 10*time.Minute); n.elapsed-slices.Max(polledAt) < 5*time.Minute {
		t.Errorf("the last polls were at %v, expected none after the ack", polledAt)
	}
}
