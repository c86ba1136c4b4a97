package replica_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestAckWaitsForEveryDisk(t *testing.T) {
	for lastDisk := range 3 {
		h := newLeaderHarness(t)
		syncs := []func(){h.syncDisk, func() { h.confirmAppends(1) }, func() { h.confirmAppends(2) }}
		h.HandleDatagram(meterAddress, h.buildReport(3, interval))
		h.waitForCycle()
		syncs[(lastDisk+1)%3]()
		syncs[(lastDisk+2)%3]()
		h.HandleDatagram(meterAddress, h.buildReport(3, interval))
		h.runSteps()
		h.requireAcks()
		syncs[lastDisk]()
		h.requireAcks(wire.StatusAcked, wire.StatusAcked)
	}
}

func TestNoAckBeyondTheHorizon(t *testing.T) {
	h := newLeaderHarness(t)
	h.HandleDatagram(meterAddress, h.buildReport(3, interval+1))
	h.replicateEverything()
	h.requireAcks()
	h.advanceTime(3 * time.Second)
	h.HandleDatagram(meterAddress, h.buildReport(3, interval+1))
	h.runSteps()
	h.requireAcks(wire.StatusDeferred)
}

func TestLeaderWithASlowClockAcceptsReportsWithinTheHorizon(t *testing.T) {
	h := newLeaderHarness(t)
	h.SetTime(h.timing.CloseTime(interval-5), h.now)
	expectedCount := h.GetStats().Datagrams[replica.Accepted] + 1
	h.HandleDatagram(meterAddress, h.buildReport(3, interval))
	if count := h.GetStats().Datagrams[replica.Accepted]; count != expectedCount {
		t.Errorf("%d datagrams were accepted, expected %d", count, expectedCount)
	}
}

func TestSealAtTheCutoffEndsAcks(t *testing.T) {
	h := newLeaderHarness(t)
	for slot := range 18 {
		h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
		h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
	}
	h.replicateEverything()
	h.acks = nil
	if h.advanceTime(h.timing.Cutoff - h.now - time.Millisecond); len(h.freezes) != 0 {
		t.Fatal("froze before the cutoff")
	}
	if h.advanceTime(time.Millisecond); len(h.freezes) != 1 || slotset.Set(h.freezes[0].Included).Count() != 18 {
		t.Fatalf("freezes at the cutoff are %v, expected one of 18 meters", h.freezes)
	}
	h.HandleDatagram(meterAddress, h.buildReport(19, interval))
	h.replicateEverything()
	h.requireAcks()
}

func TestBadDatagramsAreDroppedAndCounted(t *testing.T) {
	h := newLeaderHarness(t)
	accepted, forged := h.buildReport(0, interval), h.buildReport(1, interval)
	forged[wire.HeaderSize+5] ^= 1
	h.HandleDatagram(meterAddress, accepted)
	for _, c := range []struct {
		name     string
		datagram []byte
		expected replica.Disposition
	}{
		{"empty", nil, replica.Malformed},
		{
			"short payload", h.buildDatagram(wire.TypeReport, 1,
				wire.Report{Interval: interval, Payload: []byte{1}}.Append(nil)), replica.Malformed,
		},
		{
			"reflected ack", h.buildDatagram(wire.TypeAck, 1, wire.Ack{Status: wire.StatusAcked}.Append(nil)),
			replica.Malformed,
		},
		{"oversized", h.buildDatagram(wire.TypeReport, 1, make([]byte, wire.MaxBodySize+1)), replica.Oversized},
		{"altered", forged, replica.Forged},
		{"unknown slot", h.buildReport(meterCount, interval), replica.UnknownMeter},
		{"replayed", accepted, replica.Replayed},
		{"future", h.buildReport(1, interval+3), replica.OutOfRange},
	} {
		expected := h.GetStats()
		expected.Datagrams[c.expected]++
		if h.HandleDatagram(meterAddress, c.datagram); h.GetStats() != expected {
			t.Errorf("%s: stats are %+v, expected %+v", c.name, h.GetStats(), expected)
		}
	}
	h.runSteps()
	h.requireAcks()
}

func newSync(view uint64) *rpc.GroupMessage {
	return &rpc.GroupMessage{Kind: &rpc.GroupMessage_Sync{Sync: &rpc.Sync{View: view, Session: 1}}}
}

func newAppend(view, sequence uint64) *rpc.GroupMessage {
	record := store.Record{
		TableKey: store.TableKey{Kind: store.KindReport, Epoch: 1, Interval: interval}, Slot: int(sequence),
		Value: make([]byte, 32),
	}
	return &rpc.GroupMessage{
		Kind: &rpc.GroupMessage_Append{
			Append: &rpc.Append{View: view, Session: 1, Sequence: sequence, Records: record.Append(nil)},
		},
	}
}

func TestFollowerConfirmsOnlyDurableAppendsOfItsView(t *testing.T) {
	h := newHarness(t, 1)
	h.deliverMessage(1, newSync(1), newAppend(1, 1))
	if h.waitForCycle(); h.takeMessage(1).GetSyncReply() == nil {
		t.Fatal("expected only a SyncReply before the disk is synced")
	}
	if h.syncDisk(); h.takeMessage(1).GetConfirm().GetSequence() != 1 {
		t.Fatal("expected a Confirm once the disk is synced")
	}
	requireReject := func(reason string, peer uint32, message *rpc.GroupMessage) {
		h.deliverMessage(peer, message)
		h.waitForCycle()
		if h.syncDisk(); h.takeMessage(peer).GetReject() == nil {
			t.Errorf("%s: expected a Reject", reason)
		}
	}
	requireReject("gap", 1, newAppend(1, 3))
	requireReject("not the leader", 2, newAppend(1, 2))
	if h.deliverMessage(2, newSync(2)); !slices.Equal(h.takeMessage(2).GetSyncReply().GetRecords(),
		newAppend(1, 1).GetAppend().Records) {
		t.Error("the new leader did not get exactly the confirmed record")
	}
	requireReject("older view", 1, newAppend(1, 2))
}

// FuzzInputs passes one authenticated datagram and one peer message to a leader.
func FuzzInputs(f *testing.F) {
	report := wire.Report{Interval: interval, Payload: make([]byte, 32)}.Append(nil)
	relay := &rpc.Relay{
		Address:  make([]byte, 22),
		Datagram: append(wire.AppendHeader(nil, wire.Header{Type: wire.TypeReport, Epoch: 1}), report...),
	}
	for index, message := range []*rpc.GroupMessage{
		newSync(2), newAppend(1, 1), {Kind: &rpc.GroupMessage_Uplink{Uplink: relay}},
		{Kind: &rpc.GroupMessage_Downlink{Downlink: relay}},
	} {
		f.Add(uint8(1+2*index), report, schemetest.Must(message.MarshalVT()))
	}
	f.Fuzz(func(t *testing.T, datagramType uint8, body, encodedMessage []byte) {
		h := newLeaderHarness(t)
		h.HandleDatagram(meterAddress, body)
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.Type(datagramType%16), 1, body))
		if message := new(rpc.GroupMessage); message.UnmarshalVT(encodedMessage) == nil {
			h.deliverMessage(1, message)
		}
		h.waitForCycle()
		if h.syncDisk(); h.GetStats().Acks != 0 {
			t.Error("a report was acked without a confirmation from node 2")
		}
	})
}
