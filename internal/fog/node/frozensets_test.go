package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestLeaderProposesTheSameSetToARestoredCenter(t *testing.T) {
	if err := checkSetAfterRestore(t, false); err != nil {
		t.Error(err)
	}
}

func TestRestartedLeaderProposesTheSameSetToARestoredCenter(t *testing.T) {
	knownbug.Expect(t, "restore-seals-second-set-after-restart", "the second set is", func() error {
		return checkSetAfterRestore(t, true)
	})
}

func checkSetAfterRestore(t *testing.T, restartsLeader bool) error {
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
	if restartsLeader {
		h.nodes[0] = node.New(h.Config, h.stores[0])
		h.Node = h.nodes[0]
		h.advanceTime(time.Second)
	}
	h.runUntil(h.hasFreeze, func() { h.HandleDatagram(meterAddress, h.buildReport(meterCount-1, interval)) })
	if second := h.freezes[0]; !slices.Equal(second.Aggregate, first.Aggregate) ||
		slotset.Set(second.Included).Count() != meterCount-1 {
		return fmt.Errorf("the second set is %x, expected %x", second.Included, first.Included)
	}
	return nil
}
