package node

// A restore of the center forgets a set that was frozen after its backup. Holders that have answered
// for that set answer for no other, so the leader proposes it again.

import (
	"maps"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func (t *total) getID() totalID { return totalID{t.group.neighborhood, t.interval} }

// rememberFrozen keeps the set of t until it is settled, also through a new registration.
func (n *Node) rememberFrozen(t *total, frozen *rpc.Frozen) {
	if n.frozenSets == nil {
		n.frozenSets = map[totalID]*rpc.Frozen{}
	}
	n.frozenSets[t.getID()] = &rpc.Frozen{Epoch: frozen.Epoch, Included: frozen.Included}
}

// restrictToFrozen reduces t to the set that a center has frozen before, and reports whether it can.
func (l *leader) restrictToFrozen(t *total) bool {
	frozen := l.node.frozenSets[t.getID()]
	if frozen == nil || frozen.Epoch != uint32(t.epoch.roster.Epoch) ||
		slotset.Set(frozen.Included).Subtract(t.GetReported()).Count() > 0 {
		return false
	}
	l.removeReports(t, t.GetReported().Subtract(frozen.Included))
	return true
}

func (l *leader) forgetSettledSets() {
	maps.DeleteFunc(l.node.frozenSets, func(id totalID, _ *rpc.Frozen) bool {
		g := l.node.groups[id.neighborhood]
		return g != nil && g.state.IsSettled(id.interval) || id.interval+deployment.RetainedIntervals < l.openInterval
	})
}
