package replication

import (
	"iter"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// maxRecordsSize bounds the records of one message.
const maxRecordsSize = 1 << 20

// listInventory lists the slots of records and those of received, which may be nil.
func listInventory(records *store.Group, received map[store.TableKey]slotset.Set) []*rpc.Inventory {
	var inventory []*rpc.Inventory
	keys := slices.AppendSeq(records.ListTableKeys(), maps.Keys(received))
	slices.SortFunc(keys, store.CompareTableKeys)
	for _, key := range slices.Compact(keys) {
		table := records.Table(key)
		entry := &rpc.Inventory{
			Kind: uint32(key.Kind), Epoch: uint32(key.Epoch), Interval: key.Interval,
			Slots: slotset.Unite(table.Slots(), received[key]),
		}
		if key.Kind == store.KindAddress {
			entry.Checksum = table.ComputeChecksum()
		}
		inventory = append(inventory, entry)
	}
	return inventory
}

// encodeMissingRecords yields the records that inventory lacks in chunks, each with whether
// another follows. It yields at least one chunk.
//
// An address can change, so a table of them is sent whole if it differs. Addresses do not
// count toward the size of a chunk, which would otherwise be the same in every sync.
func encodeMissingRecords(records *store.Group, inventory []*rpc.Inventory) iter.Seq2[[]byte, bool] {
	held := make(map[store.TableKey]slotset.Set, len(inventory))
	for _, entry := range inventory {
		key := store.TableKey{Kind: store.Kind(entry.Kind), Epoch: uint16(entry.Epoch), Interval: entry.Interval}
		if key.Kind != store.KindAddress || entry.Checksum == records.Table(key).ComputeChecksum() {
			held[key] = entry.Slots
		}
	}
	return func(yield func(chunk []byte, isTruncated bool) bool) {
		var chunk []byte
		countedSize := 0
		for _, key := range records.ListTableKeys() {
			table, heldSlots := records.Table(key), held[key]
			for slot := range table.Slots().All() {
				if heldSlots.Contains(slot) {
					continue
				}
				if countedSize >= maxRecordsSize {
					if !yield(chunk, true) {
						return
					}
					chunk, countedSize = nil, 0
				}
				record := store.Record{TableKey: key, Slot: slot, Value: table.Get(slot)}
				if chunk = record.Append(chunk); key.Kind != store.KindAddress {
					countedSize += len(record.Value)
				}
			}
		}
		yield(chunk, false)
	}
}
