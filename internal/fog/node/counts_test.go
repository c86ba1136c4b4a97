package node_test

import (
	"errors"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/verify/knownbug"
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

// A leader withdraws only a count that it has sent itself.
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
	h.nodes[0] = node.New(h.Config, h.stores[0])
	h.Node = h.nodes[0]
	h.advanceTime(3 * h.timing.Cutoff)
	knownbug.Expect(t, "K12", "neither a count nor a freeze", func() error {
		if !h.hasCount() && !h.hasFreeze() {
			return errors.New("the new leader sent neither a count nor a freeze within three cutoffs")
		}
		return nil
	})
	// It does lead, and has the reports.
	h.respond = h.answerSlotsBelow(meterCount - 1)
	h.runUntil(h.hasFreeze, nil)
}
