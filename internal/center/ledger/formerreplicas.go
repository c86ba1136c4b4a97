package ledger

// The majority that has stored a receipted report need not intersect a neighborhood's next replicas. The removed
// ones therefore keep their records, and the leader merges them, until the intervals open at the change are settled.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// changeReplicas sets the replicas of group, and records those that it loses.
func (u *update) changeReplicas(group *Group, replicas []uint32) {
	interval := u.timing.IntervalAt(u.now)
	if u.recordsFormerReplicas && !slices.Equal(group.Replicas, replicas) {
		group.FormerReplicas = slices.DeleteFunc(mergeSorted(group.FormerReplicas, group.Replicas),
			func(node uint32) bool { return slices.Contains(replicas, node) })
		group.FormerThrough = max(group.FormerThrough, interval+1)
	}
	group.setReplicas(replicas, interval)
}

// dropFormerReplicas forgets the former replicas once no unsettled total can need their reports.
func (g *Group) dropFormerReplicas() {
	latest, settledBefore := g.GetLatestRoster(), g.State.SettledBefore
	if latest == nil || settledBefore > g.FormerThrough || latest.IsClosing() && settledBefore >= latest.FirstInterval {
		g.FormerReplicas, g.FormerThrough = nil, 0
	}
}

// announceFormerReplicas gives former and current replicas a new assignment when either list changes.
func (u *update) announceFormerReplicas(previous, group *Group) {
	if !slices.Equal(previous.FormerReplicas, group.FormerReplicas) ||
		len(group.FormerReplicas) > 0 && !slices.Equal(previous.Replicas, group.Replicas) {
		nodes := mergeSorted(mergeSorted(previous.FormerReplicas, group.FormerReplicas), group.Replicas)
		u.raiseAssignmentVersions(u.SelectFogNodes(nodes))
	}
}

func (s *State) indexFormerReplicas(neighborhood uint32, previous, current []uint32) {
	if slices.Equal(previous, current) {
		return
	}
	for _, node := range previous {
		s.groupsByFormerNode.deletePair(node, neighborhood)
	}
	for _, node := range current {
		s.groupsByFormerNode.addPair(node, neighborhood)
	}
}

// ListFormerGroups returns the groups of which node is a former replica, ascending.
func (s *State) ListFormerGroups(node uint32) []*Group {
	return listRelated(s.groupsByFormerNode, node, s.GetGroup)
}

// SelectFogNodes returns the elements of nodes that have not been removed from the deployment.
func (s *State) SelectFogNodes(nodes []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool { return s.GetFogNode(node) == nil })
}

// IsRestoreRecent reports whether a total that was open at the latest restore may still be published at interval.
func (s *State) IsRestoreRecent(timing deployment.Timing, interval uint32) bool {
	return s.Metadata.History != 0 && interval <= s.Metadata.StoppedBefore+s.CountRetainedIntervals(timing)
}

// addFormerReplica records that node was a replica of neighborhoods in a change which a restore has lost.
func (u *update) addFormerReplica(node uint32, neighborhoods []uint32) {
	for _, number := range neighborhoods {
		group := u.GetGroup(number)
		if !u.HasVersion(clusterversion.V6) || group == nil || slices.Contains(group.Replicas, node) {
			continue
		}
		group = group.clone()
		group.FormerReplicas = mergeSorted(group.FormerReplicas, []uint32{node})
		group.FormerThrough = max(group.FormerThrough, u.timing.IntervalAt(u.now)+1)
		u.storeGroup(group)
	}
}
