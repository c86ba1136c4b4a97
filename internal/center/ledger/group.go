package ledger

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// Group is the record of one neighborhood.
type Group struct {
	*ledgerpb.Group
	// Rosters describes the latest roster of each epoch in RosterVersions, ascending.
	Rosters RosterSummaries

	// latestFrozen is the stored record of a frozen interval, or nil.
	latestFrozen *rpc.Frozen
}

func (g *Group) clone() *Group {
	cloned := *g
	cloned.Group, cloned.Rosters = proto.CloneOf(g.Group), slices.Clone(g.Rosters)
	return &cloned
}

// listAssignedNodes returns, in ascending order, the nodes that may operate on g.
func (g *Group) listAssignedNodes() []uint32 {
	return mergeSorted(g.Replicas, g.listViewMembers())
}

// ListReplicaSince returns, for each replica, the interval in which it became one,
// or 0 for an initial replica.
func (g *Group) ListReplicaSince() []uint32 {
	intervals := make([]uint32, len(g.Replicas))
	copy(intervals, g.ReplicaSince)
	return intervals
}

func (g *Group) setReplicas(replicas []uint32, interval uint32) {
	if previous := g.ListReplicaSince(); len(previous) > 0 {
		g.ReplicaSince = slices.Repeat([]uint32{interval}, len(replicas))
		for index, node := range replicas {
			if previousIndex := slices.Index(g.Replicas, node); previousIndex >= 0 {
				g.ReplicaSince[index] = previous[previousIndex]
			}
		}
	}
	g.Replicas = replicas
}

// GetLatestRoster returns the roster with the highest version, or nil.
func (g *Group) GetLatestRoster() *RosterSummary { return g.Rosters.GetLatest() }

// FindRoster returns the element of Rosters whose epoch is in force for interval,
// or nil. It may have expired.
func (g *Group) FindRoster(interval uint32) *RosterSummary { return g.Rosters.FindRoster(interval) }

// ListUnsettledRosters returns the elements of Rosters from the epoch of the oldest
// unsettled interval on.
func (g *Group) ListUnsettledRosters() RosterSummaries {
	return g.Rosters.SelectFrom(g.State.SettledBefore)
}

// GetClosingInterval returns the interval after the last of g, or 0 if no closure is stored.
func (g *Group) GetClosingInterval() uint32 {
	if latest := g.GetLatestRoster(); latest != nil && latest.IsClosing() {
		return latest.FirstInterval
	}
	return 0
}

// HasIntervals reports whether g has a roster, and no closure that precedes all its intervals.
func (g *Group) HasIntervals() bool {
	return len(g.Rosters) > 0 && g.FirstInterval < g.LimitToOpen(math.MaxUint32)
}

// LimitToOpen returns end, or the closing interval if that is lower.
func (g *Group) LimitToOpen(end uint32) uint32 { return min(end, cmp.Or(g.GetClosingInterval(), end)) }

// FindEpoch returns the element of Rosters for epoch, or nil.
func (g *Group) FindEpoch(epoch uint32) *RosterSummary {
	for _, candidate := range g.Rosters {
		if uint32(candidate.Epoch) == epoch {
			return candidate
		}
	}
	return nil
}

// findRosterVersion returns the lowest version known to describe interval as the
// latest one does. Share requests name it, so that a holder need not fetch an
// amendment during a recovery that the amendment does not affect.
func (g *Group) findRosterVersion(interval uint32) uint32 {
	for _, version := range slices.Backward(g.RosterVersions) {
		if version.FirstInterval <= interval {
			return version.Version
		}
	}
	return 0
}

// CountUnsettled returns the number of unsettled intervals below end.
func (g *Group) CountUnsettled(end uint32) uint32 {
	if end = g.LimitToOpen(end); len(g.Rosters) == 0 || end <= g.State.SettledBefore {
		return 0
	}
	return end - g.State.SettledBefore - countBelow(g.State.Settled, end)
}

// findFirstUnusedInterval returns the interval after the last one that is frozen or settled.
func (g *Group) findFirstUnusedInterval() uint32 {
	first := g.State.SettledBefore
	for _, interval := range slices.Concat(g.State.Settled, g.State.Frozen) {
		first = max(first, interval+1)
	}
	return first
}

func (g *Group) markSettled(interval uint32) {
	g.State.Frozen = slices.DeleteFunc(g.State.Frozen, func(frozen uint32) bool { return frozen == interval })
	g.State.Settled = insertSorted(g.State.Settled, interval)
	g.advanceWatermark(g.State.SettledBefore)
}

// advanceWatermark raises SettledBefore to at least minimum, and then over the
// settled intervals that follow.
func (g *Group) advanceWatermark(minimum uint32) {
	state := g.State
	state.SettledBefore = max(state.SettledBefore, minimum)
	for len(state.Settled) > 0 && state.Settled[0] <= state.SettledBefore {
		state.SettledBefore = max(state.SettledBefore, state.Settled[0]+1)
		state.Settled = state.Settled[1:]
	}
}

// dropObsolete removes the cached set of a settled interval, and
// the epochs before the last fully settled one.
func (g *Group) dropObsolete() {
	g.dropFormerReplicas()
	if !g.State.IsFrozen(g.latestFrozen.GetInterval()) {
		g.latestFrozen = nil
	}
	for len(g.Rosters) > len(g.ListUnsettledRosters())+1 {
		epoch := uint32(g.Rosters[0].Epoch)
		g.Rosters = slices.Delete(g.Rosters, 0, 1)
		g.RosterVersions = slices.DeleteFunc(g.RosterVersions, func(version *ledgerpb.RosterVersion) bool {
			return version.Epoch == epoch
		})
	}
	for index := len(g.RosterVersions) - 1; index > 0; index-- {
		previous, next := g.RosterVersions[index-1], g.RosterVersions[index]
		if previous.Epoch == next.Epoch && next.FirstInterval <= g.State.SettledBefore {
			g.RosterVersions = slices.Delete(g.RosterVersions, index-1, index)
		}
	}
}

func containsSorted(sorted []uint32, value uint32) bool {
	_, found := slices.BinarySearch(sorted, value)
	return found
}

func countBelow(sorted []uint32, end uint32) uint32 {
	index, _ := slices.BinarySearch(sorted, end)
	return uint32(index)
}

func mergeSorted(a, b []uint32) []uint32 {
	union := slices.Concat(a, b)
	slices.Sort(union)
	return slices.Compact(union)
}

func insertSorted(sorted []uint32, value uint32) []uint32 {
	return slices.Insert(sorted, int(countBelow(sorted, value)), value)
}
