package node_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func TestLeaderProposesTheSameSetToARestoredCenter(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.respond, h.isFreezeAnswered = h.answerSlotsBelow(meterCount-1), true
	h.runUntil(h.hasFreeze, nil)
	first := h.freezes[0]
	h.state = &rpc.GroupState{Revision: 2, SettledBefore: interval, Frozen: []uint32{interval}}
	h.frozen = &rpc.Frozen{
		Interval: interval, Epoch: 1, RosterVersion: 1, Included: first.Included, Aggregate: first.Aggregate,
	}
	h.advanceTime(10 * time.Second)

	h.state, h.frozen = &rpc.GroupState{Revision: 3, SettledBefore: interval}, nil
	h.isIncarnationStale, h.respond, h.freezes = true, h.answerDatagram, nil
	h.runUntil(h.hasFreeze, func() { h.HandleDatagram(meterAddress, h.buildReport(meterCount-1, interval)) })
	if second := h.freezes[0]; !slices.Equal(second.Aggregate, first.Aggregate) ||
		slotset.Set(second.Included).Count() != meterCount-1 {
		t.Errorf("the second set is %x, expected %x", second.Included, first.Included)
	}
}
