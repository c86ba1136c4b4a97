package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func TestVolatileTotalIncludesTheReportsOfAFollower(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.MaxReportSize = 1
	h.HandleDatagram(meterAddress, h.buildReport(0, interval+1)) // It fills the store.
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.mergeFollowerRecords(store.Record{
		TableKey: store.TableKey{Kind: store.KindReport, Epoch: 1, Interval: interval},
		Slot:     meterCount - 1, Value: make([]byte, h.sizes.Report),
	})
	h.respond = h.answerSlotsBelow(meterCount - 1)
	h.requireTimelyFreeze(meterCount, nil)
}

func TestReportsOfAnotherMeshBlockNoShortBacklog(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.MaxReportSize, h.formerNeighborhood = 1<<20, neighborhood+1
	schemetest.Must(h.stores[0].Group(h.formerNeighborhood).Put(store.Record{
		TableKey: store.TableKey{Kind: store.KindReport, Epoch: 1, Interval: interval},
		Slot:     1000, Value: make([]byte, 2048),
	}))
	h.advanceTime(h.timing.Interval + time.Second)
	for slot := range meterCount {
		h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
	}
	h.respond = h.answerDatagram
	h.advanceTime(2 * h.timing.Deadline)
	for _, freeze := range h.freezes {
		if freeze.Interval == interval && slotset.Set(freeze.Included).Count() == meterCount {
			return
		}
	}
	t.Errorf("none of %d freezes is that of the backlog", len(h.freezes))
}
