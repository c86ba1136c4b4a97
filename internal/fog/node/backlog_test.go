package node_test

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func TestStepWithAClosedWindowTakesNoWorkForALongBacklog(t *testing.T) {
	const totalCount = 300
	h := newHarness(t, meterCount, nil)
	h.state = &rpc.GroupState{Revision: 2, SettledBefore: interval}
	for offset := range uint32(totalCount) {
		h.state.Frozen = append(h.state.Frozen, interval+offset)
	}
	h.frozen = &rpc.Frozen{
		Epoch: 1, RosterVersion: 1, Included: slotset.New(0), Aggregate: []byte{1},
		Authorizations: make([]byte, meterCount*keys.TagSize),
	}
	h.now += totalCount * h.timing.Interval
	h.advanceTime(2 * h.timing.Deadline)
	if count := testing.AllocsPerRun(10, func() { h.Step() }); count > 10 {
		t.Errorf("a step makes %.0f allocations with %d recoveries, expected at most 10", count, totalCount)
	}
}
