package replica

import (
	"iter"
	"slices"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func (g *group) listInventory() []*rpc.Inventory {
	var inventory []*rpc.Inventory
	for _, key := range g.records.TableKeys() {
		inventory = append(inventory, &rpc.Inventory{
			Kind: uint32(key.Kind), Epoch: uint32(key.Epoch), Interval: key.Interval,
			Slots: slices.Clone(g.records.Table(key).Slots()),
		})
	}
	return inventory
}

// encodeMissingRecords yields the records that inventory lacks in chunks, each
// with whether another may follow. It yields at least one chunk.
func (g *group) encodeMissingRecords(inventory []*rpc.Inventory) iter.Seq2[[]byte, bool] {
	held := make(map[store.TableKey]slotset.Set, len(inventory))
	for _, entry := range inventory {
		held[store.TableKey{
			Kind: store.Kind(entry.Kind), Epoch: uint16(entry.Epoch), Interval: entry.Interval,
		}] = entry.Slots
	}
	return func(yield func(chunk []byte, truncated bool) bool) {
		var chunk []byte
		for _, key := range g.records.TableKeys() {
			table, heldSlots := g.records.Table(key), held[key]
			for slot := range table.Slots().All() {
				if heldSlots.Contains(slot) {
					continue
				}
				if len(chunk) >= maxRecordsSize {
					if !yield(chunk, true) {
						return
					}
					chunk = nil
				}
				chunk = store.Record{TableKey: key, Slot: slot, Value: table.Get(slot)}.Append(chunk)
			}
		}
		yield(chunk, false)
	}
}
