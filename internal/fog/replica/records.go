package replica

import (
	"net/netip"
	"slices"

	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// GetTable returns the stored records with key, or nil.
func (n *Neighborhood) GetTable(key store.TableKey) *store.Table { return n.Records.Table(key) }

// StoreRecord stores and replicates record, and reports whether it is new.
func (n *Neighborhood) StoreRecord(record store.Record) bool {
	isNew, err := n.Put(record)
	if err != nil {
		n.Logger.Error("cannot store a record", "error", err)
	}
	n.Host.ScheduleFlush(n.Host.Delays.Heartbeat)
	return isNew
}

// StoreFrozenSet replicates and writes the set in the step that sends its first share requests. A restore of the
// center forgets a set that was frozen after its backup. Holders that have answered for that set answer for no other,
// so any leader must be able to propose it again.
func (n *Neighborhood) StoreFrozenSet(frozen *rpc.Frozen) {
	key := store.TableKey{Kind: store.KindFrozenSet, Epoch: uint16(frozen.Epoch), Interval: frozen.Interval}
	if n.StoreRecord(store.Record{TableKey: key, Value: frozen.Included}) {
		n.Host.ScheduleFlush(0)
		n.Host.ScheduleWrite(true)
	}
}

// GetFirstRetained returns the oldest interval whose reports are kept. While there are suspects,
// that is the last settled one, from which a new leader can continue their tests.
func (n *Neighborhood) GetFirstRetained() uint32 {
	first := n.State.GetSettledBefore()
	if slices.ContainsFunc(n.State.GetDiagnoses(), func(d *rpc.Diagnosis) bool { return len(d.Suspects) > 0 }) {
		return first - min(first, 1)
	}
	return first
}

func (n *Neighborhood) deleteObsoleteRecords() {
	n.Records.DeleteTables(func(key store.TableKey) bool {
		if key.Kind.IsPerTotal() {
			return n.State.IsSettled(key.Interval) && key.Interval != n.GetFirstRetained()
		}
		return n.Config != nil && key.Epoch < n.Config.Epochs[0].Roster.Epoch
	})
}

// updateFilter makes a merge accept only records that fit n.Config and openInterval.
func (n *Neighborhood) updateFilter(openInterval uint32) {
	version := replication.FilterVersion{Interval: openInterval}
	if n.Config != nil {
		version.Config = n.Config.Version
	}
	if version != n.filterVersion {
		n.filterVersion = version
		n.SetFilter(replication.Filter{Accepts: n.acceptsRecord, Version: version})
	}
}

// acceptsRecord reports whether a leader could have stored record by now.
func (n *Neighborhood) acceptsRecord(record store.Record) bool {
	m, found := n.FindSlot(record.Epoch, record.Slot)
	switch size := len(record.Value); {
	case !found:
		return false
	case record.Kind.IsPerTotal() &&
		(record.Interval < m.Epoch.Roster.FirstInterval || record.Interval > n.filterVersion.Interval+1):
		return false
	case record.Kind == store.KindReport:
		return size == m.Epoch.Sizes.Report
	case record.Kind == store.KindPause, record.Kind == store.KindNoSupply:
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
func (n *Neighborhood) restoreAddresses(backups []*rpc.AddressBackup) {
	for _, backup := range backups {
		for index, encoded := range backup.Addresses {
			var address netip.AddrPort
			m, found := n.FindSlot(uint16(backup.Epoch), int(backup.FirstSlot)+index)
			if found && address.UnmarshalBinary(encoded) == nil && address.IsValid() {
				m.StoreFirstAddress(address)
			}
		}
	}
}
