package replication

// Only the replica that receives a report can check its tag, so any other takes it on trust. A node remembers
// from which replica it got each one, so that an operator learns who may have invented a report.

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type supplyKey struct {
	store.TableKey
	node uint32
}

// RecordSupplier notes that the new record came from the replica node. A restart forgets it.
func (g *Group) RecordSupplier(record store.Record, node uint32) {
	if record.Kind != store.KindReport {
		return
	}
	if g.supplied == nil {
		g.supplied = map[supplyKey]slotset.Set{}
	}
	key := supplyKey{record.TableKey, node}
	slots := g.supplied[key]
	slots.Add(record.Slot)
	g.supplied[key] = slots
}

// ListSuppliers returns the other replicas from which the reports of slots in the table key came, by ascending node.
func (g *Group) ListSuppliers(key store.TableKey, slots slotset.Set) (suppliers []*rpc.SuppliedReports) {
	for supply, supplied := range g.supplied {
		if selected := supplied.Intersect(slots); supply.TableKey == key && selected.Count() > 0 {
			suppliers = append(suppliers, &rpc.SuppliedReports{Node: supply.node, Slots: selected})
		}
	}
	slices.SortFunc(suppliers, func(a, b *rpc.SuppliedReports) int { return cmp.Compare(a.Node, b.Node) })
	return suppliers
}

// putRecords passes each of the encoded records from the replica node to put, and records the supplier of new ones.
func (g *Group) putRecords(records []byte, node uint32, put func(store.Record) (isNew bool, err error)) error {
	return store.ForEachRecord(records, func(record store.Record) (bool, error) {
		isNew, err := put(record)
		if isNew {
			g.RecordSupplier(record, node)
		}
		return isNew, err
	})
}
