package outcomecopy

// The feed gives only new copies. After a start, a restore or a new neighborhood, a node also fetches the earlier ones.

import (
	"context"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// observeResponse requests a backfill after a change of the assignment. So it does after a finalization, which can
// lengthen the retention for which a restore relies on the copies. response may be nil.
func (c *Client) observeResponse(response *rpc.ExchangeResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if version := response.GetClusterVersion(); version > c.clusterVersion {
		c.clusterVersion = version
		if c.neighborhoods != nil {
			c.requestBackfill()
		}
	}
	assignment := response.GetAssignment()
	if assignment == nil {
		return
	}
	var neighborhoods []uint32
	for _, assigned := range assignment.Neighborhoods {
		neighborhoods = append(neighborhoods, assigned.Neighborhood)
	}
	if !slices.Equal(neighborhoods, c.neighborhoods) {
		c.neighborhoods = neighborhoods
		c.requestBackfill()
	}
}

func (c *Client) requestBackfill() {
	c.needsBackfill.Store(true)
	sendSignal(c.syncSignal)
}

func (c *Client) readInventory() *rpc.CopyInventory {
	inventory := &rpc.CopyInventory{LatestInterval: c.getLatestPage().LatestInterval, Stored: map[uint32][]byte{}}
	c.addToInventory(inventory, c.store.readCopies(&rpc.HeldRange{To: math.MaxUint32}))
	return inventory
}

func (c *Client) addToInventory(inventory *rpc.CopyInventory, copies []*rpc.OutcomeCopy) {
	for _, sealed := range copies {
		if age := int64(inventory.LatestInterval) - int64(sealed.Interval); age >= 0 &&
			age < int64(rpc.CountInventoryIntervals(c.retainedCount)) {
			stored := slotset.Set(inventory.Stored[sealed.Neighborhood])
			stored.Add(int(age))
			inventory.Stored[sealed.Neighborhood] = stored
		}
	}
}

// fetchMissing makes one request for the copies that inventory lacks.
func (c *Client) fetchMissing(ctx context.Context, inventory *rpc.CopyInventory) (isComplete bool) {
	request := rpc.NewPollRequest()
	// A hedged call may still read the request after the exchange has returned.
	request.CopyInventory = proto.CloneOf(inventory)
	missing := c.exchange(ctx, request).GetMissingCopies()
	c.addToInventory(inventory, missing.GetCopies())
	c.store.queueCopies(inventory.LatestInterval, missing.GetCopies())
	sendSignal(c.writeSignal)
	return missing != nil && len(missing.Copies) == 0
}
