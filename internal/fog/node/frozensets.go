package node

// A restore of the center forgets a set that was frozen after its backup. Holders that have answered
// for that set answer for no other, so the replicas store it, and any leader proposes it again.

import (
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// restrictToFrozen reduces t to the set that a center has frozen before, and reports whether it can.
func (l *leader) restrictToFrozen(t *total) bool {
	key := store.TableKey{Kind: store.KindFrozenSet, Epoch: t.epoch.Roster.Epoch, Interval: t.interval}
	frozen := slotset.Set(t.group.Records.Table(key).Get(0))
	others := t.GetReported().Subtract(frozen)
	if frozen.Subtract(t.GetReported()).Count() > 0 || !t.MeetsFloorWithout(others) {
		return false
	}
	l.removeReports(t, others)
	return true
}
