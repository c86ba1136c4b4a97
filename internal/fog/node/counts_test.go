package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// The link carries no answer, so the leader cannot tell that the last meter is silent, and delays the seal.
func TestUnsealedTotalWithdrawsItsCountBelowTheFloor(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.advanceTime(2 * h.timing.Deadline)
	if !h.hasCount() {
		t.Fatal("no count of the dark neighborhood")
	}
	h.counts = nil
	for slot := range meterCount - 1 {
		h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
	}
	for _, duration := range []time.Duration{h.timing.Cutoff + time.Second, 2 * h.timing.Cutoff} {
		h.advanceTime(duration)
		if h.hasFreeze() || len(h.counts) != 1 || slotset.Set(h.counts[0].Reported).Count() != meterCount-1 {
			t.Fatalf("%d freezes and the counts %v, expected only one count of %d meters",
				len(h.freezes), h.counts, meterCount-1)
		}
	}
}

func TestNewLeaderWithdrawsTheCountBelowTheFloor(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.advanceTime(2 * h.timing.Deadline)
	if !h.hasCount() {
		t.Fatal("no count of the dark neighborhood")
	}
	h.counts = nil
	for slot := range meterCount - 1 {
		h.HandleDatagram(meterAddress, h.buildReport(slot, interval))
	}
	h.advanceTime(time.Second)
	h.restartLeader(h.stores[0])
	h.advanceTime(3 * h.timing.Cutoff)
	if h.hasFreeze() || len(h.counts) != 1 || slotset.Set(h.counts[0].Reported).Count() != meterCount-1 {
		t.Fatalf("%d freezes and the counts %v, expected one count of %d meters",
			len(h.freezes), h.counts, meterCount-1)
	}
	// It does lead, and has the reports.
	h.respond = h.answerSlotsBelow(meterCount - 1)
	h.runUntil(h.hasFreeze, nil)
}
