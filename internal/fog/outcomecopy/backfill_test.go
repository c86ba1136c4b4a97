package outcomecopy

import (
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// The center would otherwise send that copy in every response, and the backfill would not end.
func TestInventoryListsTheOldestCopyThatTheCenterSends(t *testing.T) {
	inventory := &rpc.CopyInventory{LatestInterval: rpc.CopyInventoryIntervals, Stored: map[uint32][]byte{}}
	addToInventory(inventory, []*rpc.OutcomeCopy{{Interval: 1}})
	if !slotset.Set(inventory.Stored[0]).Contains(rpc.CopyInventoryIntervals - 1) {
		t.Error("the inventory lacks interval 1")
	}
}
