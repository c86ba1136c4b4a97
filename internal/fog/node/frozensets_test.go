package node_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func TestLeaderProposesTheSameSetToARestoredCenter(t *testing.T) {
	for name, applyFault := range map[string]func(*harness){
		"running":    func(*harness) {},
		"restarted":  func(h *harness) { h.restartLeader(h.stores[0]) },
		"empty disk": func(h *harness) { h.restartLeader(store.NewState()) },
	} {
		t.Run(name, func(t *testing.T) { checkSetAfterRestore(t, applyFault) })
	}
}

func TestFrozenSetBelowTheFloorIsIgnored(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	key := store.TableKey{Kind: store.KindFrozenSet, Epoch: 1, Interval: interval}
	h.mergeFollowerRecords(store.Record{TableKey: key, Value: slotset.New(0)})
	h.respond = h.answerDatagram
	h.requireTimelyFreeze(meterCount, nil)
}

func (h *harness) restartLeader(state *store.State) {
	h.Node = node.New(h.Config, state)
	h.nodes[0], h.stores[0] = h.Node, state
	h.advanceTime(time.Second)
}

func checkSetAfterRestore(t *testing.T, applyFault func(*harness)) {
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
	applyFault(h)
	h.runUntil(h.hasFreeze, func() { h.HandleDatagram(meterAddress, h.buildReport(meterCount-1, interval)) })
	if second := h.freezes[0]; !slices.Equal(second.Aggregate, first.Aggregate) ||
		slotset.Set(second.Included).Count() != meterCount-1 {
		t.Errorf("the second set is %x, expected %x", second.Included, first.Included)
	}

	h.state = &rpc.GroupState{Revision: 4, SettledBefore: interval + 1}
	h.advanceTime(10 * time.Second)
	for number, state := range h.stores {
		keys := state.Group(neighborhood).ListTableKeys()
		if slices.ContainsFunc(keys, func(key store.TableKey) bool { return key.Kind.IsPerTotal() }) {
			t.Errorf("node %d has the tables %v, expected none of the settled total", number, keys)
		}
	}
}
