package node_test

import (
	"bytes"
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// alterFollowerEnvelope applies alter to the next envelope from node 2 to the leader.
func (h *harness) alterFollowerEnvelope(alter func(*rpc.Envelope)) {
	h.alterEnvelope = func(sender uint32, envelope node.Envelope) {
		if sender == 2 && envelope.Node == 0 {
			alter(envelope.Message)
			h.alterEnvelope = nil
		}
	}
	h.runUntil(func() bool { return h.alterEnvelope == nil }, nil)
}

// injectAppend makes node 2 send message to the leader, after a Sync under fence.
func (h *harness) injectAppend(fence uint64, message *rpc.Append) {
	h.alterFollowerEnvelope(func(envelope *rpc.Envelope) {
		envelope.Messages = []*rpc.GroupMessage{
			{Neighborhood: neighborhood, Kind: &rpc.GroupMessage_Sync{Sync: &rpc.Sync{Fence: fence}}},
			{Neighborhood: neighborhood, Kind: &rpc.GroupMessage_Append{Append: message}},
		}
	})
}

// mergeFollowerRecords stores records on node 2, and makes the leader sync with it.
func (h *harness) mergeFollowerRecords(records ...store.Record) {
	for _, record := range records {
		if _, err := h.stores[2].Group(neighborhood).Put(record); err != nil {
			h.Fatal(err)
		}
	}
	h.alterFollowerEnvelope(func(envelope *rpc.Envelope) { envelope.ResetCount++ })
}

func TestFenceInOneHeartbeatDoesNotStopTheLeader(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.alterFollowerEnvelope(func(envelope *rpc.Envelope) { envelope.Meshes = []*rpc.LeaderStatus{{Fence: 2}} })
	h.respond = h.answerDatagram
	h.requireTimelyFreeze(meterCount, nil)
}

func TestLeaderTakesNoAppendUnderItsOwnFence(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	if h.injectAppend(1, &rpc.Append{SettledBefore: interval + 100}); h.stores[0].ReportSize() == 0 {
		t.Error("the leader has deleted an unsettled report")
	}
}

func TestLeaderTakesNoAppendUnderAFenceThatWasNeverIssued(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.injectAppend(2, &rpc.Append{SettledBefore: interval + 100})
	knownbug.Expect(t, "guards/follower-fence-stall", "has 0 tables", func() error {
		if count := h.stores[0].Group(neighborhood).CountReportTables(); count != 1 {
			return fmt.Errorf("the leader has %d tables of reports, expected 1", count)
		}
		return nil
	})
}

func TestOffsetsReplaceATableOfTheWrongSize(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	key := h.stores[0].Group(neighborhood).ListTableKeys()[0]
	for _, state := range h.stores {
		state.Group(neighborhood).DeleteTables(func(other store.TableKey) bool { return other == key })
	}
	h.mergeFollowerRecords(store.Record{TableKey: key, Value: []byte{1}})
	for slot := range meterCount {
		h.HandleDatagram(meterAddress, h.buildOffsets(slot))
	}
	h.respond = h.answerDatagram
	h.requireTimelyFreeze(meterCount, nil)
}

func TestReportOfAMeterReplacesOneThatAFollowerInvented(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	key := store.TableKey{Kind: store.KindReport, Epoch: 1, Interval: interval + 1}
	h.mergeFollowerRecords(store.Record{TableKey: key, Value: bytes.Repeat([]byte{1}, h.sizes.Report)})
	h.HandleDatagram(meterAddress, h.buildReport(0, key.Interval))
	knownbug.Expect(t, "guards/follower-report-injection", "stored report is 0101", func() error {
		stored := h.stores[0].Group(neighborhood).Table(key).Get(0)
		if !bytes.Equal(stored, make([]byte, h.sizes.Report)) {
			return fmt.Errorf("the stored report is %x, expected the meter's", stored)
		}
		return nil
	})
}

func TestReplicatedRecordsStayWithinTheMemoryCap(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.MaxReportSize = 1 << 20
	h.mergeFollowerRecords(store.Record{
		TableKey: store.TableKey{Kind: store.KindReport, Epoch: 999, Interval: 2 * interval},
		Slot:     1000, Value: make([]byte, 2048),
	})
	knownbug.Expect(t, "guards/follower-memory-cross-mesh", "reports take", func() error {
		if size := h.stores[0].ReportSize(); size > h.MaxReportSize {
			return fmt.Errorf("the reports take %d bytes, expected at most %d", size, h.MaxReportSize)
		}
		return nil
	})
}
