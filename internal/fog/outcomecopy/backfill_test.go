package outcomecopy

import (
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// The center would otherwise send that copy in every response, and the backfill would not end.
func TestInventoryListsTheOldestCopyThatTheCenterSends(t *testing.T) {
	c := &Client{retainedCount: 2016}
	intervalCount := rpc.CountInventoryIntervals(c.retainedCount)
	inventory := &rpc.CopyInventory{LatestInterval: intervalCount, Stored: map[uint32][]byte{}}
	c.addToInventory(inventory, []*rpc.OutcomeCopy{{Interval: 1}})
	if !slotset.Set(inventory.Stored[0]).Contains(int(intervalCount) - 1) {
		t.Error("the inventory lacks interval 1")
	}
}

func TestFinalizationRequestsOneBackfill(t *testing.T) {
	c := &Client{}
	assignment := &rpc.Assignment{Neighborhoods: []*rpc.AssignedNeighborhood{{}}}
	for index, step := range []struct {
		response   *rpc.ExchangeResponse
		isExpected bool
	}{
		{&rpc.ExchangeResponse{ClusterVersion: 4, Assignment: assignment}, true},
		{&rpc.ExchangeResponse{ClusterVersion: 4}, false},
		{nil, false},
		{&rpc.ExchangeResponse{ClusterVersion: 5}, true},
		{&rpc.ExchangeResponse{ClusterVersion: 4}, false},
		{&rpc.ExchangeResponse{ClusterVersion: 5}, false},
	} {
		if c.observeResponse(step.response); c.needsBackfill.Swap(false) != step.isExpected {
			t.Errorf("response %d: expected needsBackfill to be %t", index, step.isExpected)
		}
	}
}
