package metersync

// A meter behind a NAT pauses only after it has asked a majority of the replicas for a manifest. Whichever node
// withholds one stores a record, so every later leader merges one, also after restarts and further failovers.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// RecordPause stores that record if this node will withhold the manifest that u requests.
func RecordPause(u gateway.Uplink) {
	n, h, timing := u.Neighborhood, u.Neighborhood.Host, u.Neighborhood.Mesh.Timing
	if u.Header.Type != wire.TypeSyncRequest || !n.Mesh.HasNAT() ||
		!rostersync.IsManifestRequest(u.Body) || n.CanConfirmRoster() {
		return
	}
	// A meter whose clock is ahead may already have the reading of the open interval.
	interval := timing.IntervalAt(h.Center.GetOrigin().Add(h.Timer.Now + timing.SkewTolerance()))
	for alias := range u.IterateAliases {
		if alias.Epoch.Roster.FirstInterval <= interval {
			n.StoreRecord(store.Record{TableKey: alias.Epoch.GetPauseKey(interval), Slot: alias.Slot, Value: []byte{1}})
		}
	}
}

// MayBePaused reports whether m may send nothing until its reading of interval. Once any meter of the neighborhood has
// paused, so may those for which no node could store a record, because it learned of their epoch or their enrollment
// only after the outage.
func MayBePaused(m replica.Meter, interval uint32) bool {
	hasPauses := func(e *rostercache.Epoch) bool { return m.Neighborhood.GetTable(e.GetPauseKey(interval)) != nil }
	if !slices.ContainsFunc(m.Neighborhood.Config.Epochs, hasPauses) {
		return false
	}
	pauses := m.Neighborhood.GetTable(m.Epoch.GetPauseKey(interval))
	from := m.Epoch.Roster.Members[m.Slot].From
	isJoining := from > m.Epoch.Roster.FirstInterval && from >= m.Neighborhood.GetSettledBefore()
	return pauses == nil || pauses.Slots().Contains(m.Slot) || isJoining
}
