package replica

import (
	"net/netip"
	"slices"

	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// GetTable returns the stored records with key, or nil.
func (g *Neighborhood) GetTable(key store.TableKey) *store.Table { return g.Records.Table(key) }

// StoreRecord stores and replicates record, and reports whether it is new.
func (g *Neighborhood) StoreRecord(record store.Record) bool {
	isNew, err := g.Put(record)
	if err != nil {
		g.Logger.Error("cannot store a record", "slot", record.Slot, "error", err)
	}
	g.Host.ScheduleFlush(g.Host.Delays.Heartbeat)
	return isNew
}

// StoreFrozenSet replicates and writes the set in the step that sends its first share requests. A restore of the
// center forgets a set that was frozen after its backup. Holders that have answered for that set answer for no other,
// so any leader must be able to propose it again.
func (g *Neighborhood) StoreFrozenSet(frozen *rpc.Frozen) {
	key := store.TableKey{Kind: store.KindFrozenSet, Epoch: uint16(frozen.Epoch), Interval: frozen.Interval}
	if g.StoreRecord(store.Record{TableKey: key, Value: frozen.Included}) {
		g.Host.ScheduleFlush(0)
		g.Host.ScheduleWrite(true)
	}
}

// GetFirstRetained returns the oldest interval whose reports are kept. While there are suspects,
// that is the last settled one, from which a new leader can continue their tests.
func (g *Neighborhood) GetFirstRetained() uint32 {
	first := g.State.GetSettledBefore()
	if slices.ContainsFunc(g.State.GetDiagnoses(), func(d *rpc.Diagnosis) bool { return len(d.Suspects) > 0 }) {
		return first - min(first, 1)
	}
	return first
}

func (g *Neighborhood) deleteObsoleteRecords() {
	g.Records.DeleteTables(func(key store.TableKey) bool {
		if key.Kind.IsPerTotal() {
			return g.State.IsSettled(key.Interval) && key.Interval != g.GetFirstRetained()
		}
		return g.Config != nil && key.Epoch < g.Config.Epochs[0].Roster.Epoch
	})
}

// updateFilter makes a merge accept only records that fit g.Config and openInterval.
func (g *Neighborhood) updateFilter(openInterval uint32) {
	version := replication.FilterVersion{Interval: openInterval}
	if g.Config != nil {
		version.Config = g.Config.Version
	}
	if version != g.filterVersion {
		g.filterVersion = version
		g.SetFilter(replication.Filter{Accepts: g.acceptsRecord, Version: version})
	}
}

// acceptsRecord reports whether a leader could have stored record by now.
func (g *Neighborhood) acceptsRecord(record store.Record) bool {
	m, found := g.FindSlot(record.Epoch, record.Slot)
	switch size := len(record.Value); {
	case !found:
		return false
	case record.Kind.IsPerTotal() &&
		(record.Interval < m.Epoch.Roster.FirstInterval || record.Interval > g.filterVersion.Interval+1):
		return false
	case record.Kind == store.KindReport:
		return size == m.Epoch.Sizes.Report
	case record.Kind == store.KindPause:
		return size == 1
	case record.Kind == store.KindFrozenSet:
		return record.Slot == 0
	case record.TableKey != m.Epoch.GetTableKey(record.Kind):
		return false
	case record.Kind == store.KindOffsets:
		return size == m.Epoch.Sizes.Offsets
	}
	return record.Kind == store.KindAddress && store.ParseAddress(record.Value).IsValid()
}

// restoreAddresses gives each meter without a stored address the one in the center's backups.
func (g *Neighborhood) restoreAddresses(backups []*rpc.AddressBackup) {
	for _, backup := range backups {
		for index, encoded := range backup.Addresses {
			var address netip.AddrPort
			m, found := g.FindSlot(uint16(backup.Epoch), int(backup.FirstSlot)+index)
			if found && address.UnmarshalBinary(encoded) == nil && address.IsValid() {
				m.StoreFirstAddress(address)
			}
		}
	}
}
