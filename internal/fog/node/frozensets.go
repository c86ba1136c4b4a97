package node

// A restore of the center forgets a set that was frozen after its backup. Holders that have answered
// for that set answer for no other, so the replicas store it, and any leader proposes it again.

import (
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// storeFrozenSet replicates and writes the set in the step that sends its first share requests.
func (g *group) storeFrozenSet(frozen *rpc.Frozen) {
	key := store.TableKey{Kind: store.KindFrozenSet, Epoch: uint16(frozen.Epoch), Interval: frozen.Interval}
	if g.storeRecord(store.Record{TableKey: key, Value: frozen.Included}) {
		g.node.scheduleFlush(0)
		g.node.scheduleWrite(true)
	}
}

// restrictToFrozen reduces t to the set that a center has frozen before, and reports whether it can.
func (l *leader) restrictToFrozen(t *total) bool {
	key := store.TableKey{Kind: store.KindFrozenSet, Epoch: t.epoch.roster.Epoch, Interval: t.interval}
	frozen := slotset.Set(t.group.Records.Table(key).Get(0))
	others := t.GetReported().Subtract(frozen)
	if frozen.Subtract(t.GetReported()).Count() > 0 || !t.MeetsFloorWithout(others) {
		return false
	}
	l.removeReports(t, others)
	return true
}
