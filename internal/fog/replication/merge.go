package replication

// Which of another replica's records a leader takes, and for how long it waits for them.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/store"
)

// replyTimeout bounds the wait for a connected replica whose reply to a Sync may still be in transit. On a slow
// backhaul, a reply can follow the chunks of all other neighborhoods.
const replyTimeout = 15 * time.Minute

// Filter selects the records that a leader merges. The zero Filter accepts all.
type Filter struct {
	Accepts func(store.Record) bool
	Version FilterVersion
}

// FilterVersion changes whenever a filter may accept a record that it has rejected.
type FilterVersion struct {
	Config   uint64
	Interval uint32
}

// SetFilter replaces the filter. Call SyncFollowers before GetMergeTime.
func (g *Group) SetFilter(filter Filter) { g.filter = filter }

// mergeRecord is Put for a record of another replica.
func (g *Group) mergeRecord(record store.Record) (isNew bool, err error) {
	switch {
	case record.Kind.IsPerTotal() && record.Interval < g.settledBefore:
		return false, nil
	case g.filter.Accepts != nil && !g.filter.Accepts(record):
		g.rejectedCount++
		return false, nil
	}
	return g.Put(record)
}

// invalidateMerge makes a new sync with f due if an earlier filter has rejected one of its records. It lets a
// running sync finish, because that one's reply would be taken for the answer to the new Sync.
func (g *Group) invalidateMerge(f *follower) {
	if f.syncedBatch != 0 && f.rejectedVersion != nil && *f.rejectedVersion != g.filter.Version {
		*f = follower{Peer: f.Peer}
	}
}

// GetMergeTime returns the time from which the leader may act as if it had the records of
// every connected replica. One that refuses or ignores a Sync is awaited only for as long as it needs
// to poll the center.
func (g *Group) GetMergeTime() (at time.Duration) {
	for index := range g.followers {
		at = max(at, g.followers[index].getMergeTime())
	}
	return max(at, g.getFormerMergeTime())
}

func (f *follower) getMergeTime() time.Duration {
	switch {
	case !f.IsConnected() || f.isMerged:
		return 0
	case f.hasRefused || f.HasAnswered(f.requestBatch):
		return f.progressAt + 4*f.GetTimeout()
	}
	return f.progressAt + replyTimeout
}
