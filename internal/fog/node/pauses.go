package node

// A meter behind a NAT pauses only after it has asked a majority of the replicas for a manifest. Whichever node
// withholds one stores a record, so every later leader merges one, also after restarts and further failovers.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func (e *epoch) getPauseKey(interval uint32) store.TableKey {
	return store.TableKey{Kind: store.KindPause, Epoch: e.roster.Epoch, Interval: interval}
}

// recordPause precedes this node's reply to u.
func (u uplink) recordPause() {
	g, n, timing := u.group, u.group.node, u.group.mesh.timing
	if u.header.Type != wire.TypeSyncRequest || !g.mesh.state.Mesh.GetRadio().GetNat() ||
		!rostersync.IsManifestRequest(u.body) || g.canConfirmRoster() {
		return
	}
	// A meter whose clock is ahead may already have the reading of the open interval.
	interval := timing.IntervalAt(n.center.GetOrigin().Add(n.timer.Now + timing.SkewTolerance()))
	for alias := range u.iterateAliases {
		if alias.epoch.roster.FirstInterval <= interval {
			g.storeRecord(store.Record{TableKey: alias.epoch.getPauseKey(interval), Slot: alias.slot, Value: []byte{1}})
		}
	}
}

// MayBePaused implements collection.Source. Once any meter of the neighborhood has paused, so may those for which no
// node could store a record, because it learned of their epoch or their enrollment only after the outage.
func (s *servedEpoch) MayBePaused(slot int, interval uint32) bool {
	hasPauses := func(e *epoch) bool { return s.group.Records.Table(e.getPauseKey(interval)) != nil }
	if !slices.ContainsFunc(s.group.config.epochs, hasPauses) {
		return false
	}
	pauses := s.group.Records.Table(s.epoch.getPauseKey(interval))
	from := s.epoch.roster.Members[slot].From
	isJoining := from > s.epoch.roster.FirstInterval && from >= s.group.GetSettledBefore()
	return pauses == nil || pauses.Slots().Contains(slot) || isJoining
}
