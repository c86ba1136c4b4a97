package ledger

// An interval below Group.HeldBefore without an outcome is held: the center before a restore may have
// settled it. It can be imported. It can also be published, because holders answer for one set per
// interval, ever, so that an earlier total can only be the same one.
//
// Invariant: a held interval is never withheld, not even provisionally. Where another would be, it is
// abandoned: fog nodes see it as settled, and only an import can give it an outcome.

import (
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// importDelay is the time that fog nodes have to begin the return of their copies. A total that is
// published again would lack the settlement time of its copy.
const importDelay = time.Hour

// awaitsImport reports whether an import may yet supply the outcome of interval.
func (u *update) awaitsImport(interval uint32) bool {
	return interval < u.Metadata.StoppedBefore && u.GetRestorePhase(u.now) == PhaseImporting
}

// extendImportDeadline lets an import that has begun in time finish.
func (u *update) extendImportDeadline() {
	if deadline := &u.Metadata.ImportDeadlineUnixMs; u.GetRestorePhase(u.now) == PhaseImporting {
		*deadline = max(*deadline, u.now.Add(u.timing.Interval).UnixMilli())
	}
}

// IsHeld reports whether interval is held if it has no outcome.
func (g *Group) IsHeld(interval uint32) bool { return interval < g.HeldBefore }

// GetHoldLimit returns an interval from which none is held, or will be held without another restore.
func (g *Group) GetHoldLimit() uint32 {
	if g.AwaitsFirstLeader {
		return math.MaxUint32
	}
	return g.HeldBefore
}

// CountHeld returns the number of held intervals.
func (g *Group) CountHeld() uint32 { return g.HeldCount + g.CountUnsettled(g.HeldBefore) }

// HasOpenHold reports whether g has held intervals that an operator has not dismissed.
func (g *Group) HasOpenHold() bool { return g.CountHeld() > 0 && !g.IsHoldDismissed }

// FindHeldRange returns a range that has the intervals of every open hold. An import can move a
// neighborhood to another feeder or substation there.
func (s *State) FindHeldRange() (from, to uint32) {
	return s.findHeldRange(func(group *Group) (uint32, bool) {
		// An earlier release stored no HeldFrom, so its hold may begin at any interval.
		return max(group.HeldFrom, group.FirstInterval), group.HasOpenHold()
	})
}

// FindImportableRange returns a range that has every held interval. Those of a hold that was dismissed before the
// latest restore lie below HeldFrom. It has no end while the holds of fogNode's neighborhoods may still grow, or
// before PhaseServing, because they end too early if the clocks of the restored center were behind.
func (s *State) FindImportableRange(fogNode uint32, now time.Time) *rpc.HeldRange {
	from, to := s.findHeldRange(func(group *Group) (uint32, bool) {
		if group.HeldCount > 0 {
			return group.FirstInterval, true // A group does not list its abandoned intervals.
		}
		return group.State.SettledBefore, group.CountHeld() > 0
	})
	if s.GetRestorePhase(now) != PhaseServing ||
		slices.ContainsFunc(s.ListAssignedGroups(fogNode), (*Group).GetAwaitsFirstLeader) {
		if from == to || from > s.Metadata.StoppedBefore {
			from = s.Metadata.StoppedBefore
		}
		to = math.MaxUint32
	}
	return &rpc.HeldRange{From: from, To: to}
}

func (s *State) findHeldRange(getStart func(*Group) (start uint32, isSelected bool)) (from, to uint32) {
	from = math.MaxUint32
	for _, group := range s.Groups() {
		if start, isSelected := getStart(group); isSelected {
			from, to = min(from, start), max(to, group.HeldBefore)
		}
	}
	return min(from, to), to
}

// holdIntervals holds the unsettled intervals below end in every group.
func (u *update) holdIntervals(end uint32) {
	for _, group := range u.clone().Groups() {
		// A mesh may still use the previous center, if only the operator has lost that.
		isNew := u.Metadata.IsRestorePending && u.HasVersion(clusterversion.V5) && !group.AwaitsFirstLeader
		if group.CountUnsettled(end) > 0 || isNew {
			group = group.clone()
			group.AwaitsFirstLeader = group.AwaitsFirstLeader || isNew
			group.extendHold(end)
			u.storeGroup(group)
		}
	}
}

// extendHold modifies g, which the caller stores.
func (g *Group) extendHold(end uint32) {
	if g.CountUnsettled(end) == 0 {
		return
	}
	if !g.HasOpenHold() {
		g.HeldFrom = max(g.State.SettledBefore, g.HeldBefore)
	}
	g.HeldBefore, g.IsHoldDismissed = max(g.HeldBefore, g.LimitToOpen(end)), false
}

// holdUntilFirstLeader follows each change of the leader of mesh. Until its first one since a restore,
// the previous center may have settled its intervals.
func (u *update) holdUntilFirstLeader(mesh uint32) {
	for _, group := range u.ListMeshGroups(mesh) {
		if group.AwaitsFirstLeader {
			group = group.clone()
			group.AwaitsFirstLeader = false
			group.extendHold(u.findHeldBefore(u.now))
			u.storeGroup(group)
		}
	}
}

// holdUpdate is an update of a hold by its mesh's leader.
type holdUpdate struct{ *update }

// shortenHold ends the hold of group at start, if clocks that were ahead have extended it further. Either the center's
// present time or the meters' may be behind, so it takes the later one. group and the result are unstored clones.
func (u holdUpdate) shortenHold(group *Group, start *rpc.TermStart) *Group {
	if start == nil || !u.HasVersion(clusterversion.V5) || group.AwaitsFirstLeader ||
		start.MeterUnixMs >= u.timing.StartTime(group.HeldBefore).UnixMilli() {
		return group
	}
	unixMs, end := u.now.UnixMilli(), u.Metadata.StoppedBefore
	if group.HeldCount == 0 {
		unixMs -= min(max(start.AgeMs, 0), unixMs)
	} else { // An abandoned interval must stay held, and may be as late as the present.
		end = max(end, group.getExpiryProgress())
	}
	if end = max(end, u.findHeldBefore(time.UnixMilli(max(unixMs, start.MeterUnixMs)))); end >= group.HeldBefore {
		return group
	}
	group.HeldFrom, group.HeldBefore = min(group.HeldFrom, end), end
	u.storeGroup(group)
	return group.clone()
}

// abandonInterval abandons an unsettled, held interval. The caller stores group.
func (u *update) abandonInterval(group *Group, interval uint32) {
	group.HeldCount++
	u.endInterval(group, interval)
}

// abandonBefore is abandonInterval for every unsettled interval below end.
func (u *update) abandonBefore(group *Group, end uint32) {
	if end = group.LimitToOpen(end); group.CountUnsettled(end) == 0 {
		return
	}
	for _, interval := range slices.Concat(group.State.Frozen, group.Provisional) {
		if interval < end {
			u.abandonInterval(group, interval)
		}
	}
	group.HeldCount += group.CountUnsettled(end)
	group.advanceWatermark(end)
}

// dismissHold signs nothing, because the previous center may have published any held interval.
func (u *update) dismissHold(neighborhood uint32) error {
	group := u.GetGroup(neighborhood)
	if group == nil {
		return Rejectf("dismissed_holds: neighborhood %d does not exist", neighborhood)
	}
	if group.HasOpenHold() {
		group = group.clone()
		group.IsHoldDismissed = true
		u.storeGroup(group)
	}
	return nil
}
