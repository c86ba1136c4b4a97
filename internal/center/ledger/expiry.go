package ledger

// Invariant: an interval expires only when both the center's time and the meters have
// passed its expiry. A meter reports an interval only after its own clock has closed it,
// and nothing else advances getExpiryProgress, so no server's clock expires anything.

import (
	"iter"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxExpiryCount bounds the signatures that one command computes, to about 25 ms.
const maxExpiryCount = 1024

// advancePassed records that reportedCount of enrolledCount meters have reported interval. One meter
// may share the wrong clock of the servers, so a minority proves only that one more interval has
// passed, and only with an interval above all that it has reported before.
func (g *Group) advancePassed(interval uint32, reportedCount, enrolledCount int) {
	switch {
	case reportedCount == 0:
	case 2*reportedCount > enrolledCount:
		g.raisePassed(interval)
	case interval >= g.MinorityCountedBefore:
		g.MinorityCountedBefore = interval + 1
		g.MinorityPassedBefore = min(interval, max(g.getExpiryProgress(), g.State.SettledBefore)) + 1
	}
}

// raisePassed records that a majority of the meters has reported interval.
func (g *Group) raisePassed(interval uint32) {
	if interval >= g.PassedBefore {
		g.PassedBefore, g.MinorityPassedBefore = interval+1, 0
	}
}

// getExpiryProgress returns the interval below which the meters of g have passed through all.
func (g *Group) getExpiryProgress() uint32 { return max(g.PassedBefore, g.MinorityPassedBefore) }

// NeedsExpiry reports whether an Expire command at now would withhold an interval.
func (s *State) NeedsExpiry(timing deployment.Timing, now time.Time) bool {
	for group, overdueBefore := range s.findOverdueBounds(timing, now) {
		if _, found := group.findExpired(overdueBefore, s.CountRetainedIntervals(timing)); found {
			return true
		}
	}
	return false
}

// findOverdueBounds iterates over the groups, each with the interval below which all
// are past their deadline and meters have passed through them: either its own, or
// those of half of the open neighborhoods.
func (s *State) findOverdueBounds(timing deployment.Timing, now time.Time) iter.Seq2[*Group, uint32] {
	medianPassed := s.findMedianProgress(timing, now)
	return func(yield func(*Group, uint32) bool) {
		for _, group := range s.Groups() {
			overdueBefore := timing.IntervalAt(now.Add(-s.ApplyMeshTiming(group, timing).Deadline))
			if !yield(group, min(overdueBefore, max(group.getExpiryProgress(), medianPassed))) {
				return
			}
		}
	}
}

// findMedianProgress returns the interval below which the meters of half of the open neighborhoods have passed.
func (s *State) findMedianProgress(timing deployment.Timing, now time.Time) uint32 {
	var passed []uint32
	for _, group := range s.Groups() {
		if r := group.FindRoster(timing.IntervalAt(now)); r != nil && !r.IsClosing() {
			passed = append(passed, group.getExpiryProgress())
		}
	}
	if slices.Sort(passed); len(passed) == 0 {
		return 0
	}
	return passed[len(passed)/2]
}

// CountRetainedIntervals returns the number of intervals after which a pending total expires, and for which every fog
// node keeps its copy of an outcome.
func (s *State) CountRetainedIntervals(timing deployment.Timing) uint32 {
	return s.countIntervals(timing, deployment.Retention)
}

// countIntervals is timing.CountIntervals from V5 on. Nodes of V4 count every period in intervals of the default
// length, and all nodes must apply a command alike.
func (s *State) countIntervals(timing deployment.Timing, period time.Duration) uint32 {
	if !s.HasVersion(clusterversion.V5) {
		timing = deployment.DefaultTiming()
	}
	return timing.CountIntervals(period)
}

func (u *update) expireOverdue() error {
	findExpired := func(group *Group, overdueBefore uint32) (uint32, bool) {
		return group.findExpired(overdueBefore, u.CountRetainedIntervals(u.timing))
	}
	for group, overdueBefore := range u.clone().findOverdueBounds(u.timing, u.now) {
		if err := u.expireIntervals(group, overdueBefore, findExpired); err != nil {
			return err
		}
	}
	return nil
}

// findExpired returns an unsettled interval that meters have evicted.
func (g *Group) findExpired(overdueBefore, retainedCount uint32) (interval uint32, found bool) {
	first := g.State.SettledBefore
	return first, len(g.Rosters) > 0 && first < g.LimitToOpen(overdueBefore) && overdueBefore-first > retainedCount
}

func (u *update) expireIntervals(
	group *Group, overdueBefore uint32, findNext func(*Group, uint32) (uint32, bool),
) error {
	interval, found := findNext(group, overdueBefore)
	if !found || u.result.Count == maxExpiryCount {
		return nil
	}
	group = group.clone()
	for ; found && u.result.Count < maxExpiryCount; interval, found = findNext(group, overdueBefore) {
		if err := u.storeExpired(group, interval); err != nil {
			return err
		}
		u.result.Count++
	}
	u.storeGroup(group)
	return nil
}

// storeExpired withholds interval for good. A total below the privacy floor keeps its reason.
func (u *update) storeExpired(group *Group, interval uint32) error {
	provisional, err := group.ReadProvisional(u.tx, interval)
	if err != nil {
		return err
	}
	if provisional != nil && provisional.Reason.Status() == outcome.Withheld {
		u.storeWithheld(group, interval, provisional.Reason, provisional.Slots, false)
		return nil
	}
	var frozen rpc.Frozen
	if _, err = readMessage(u.tx, makeKey(prefixFrozen, group.Number, interval), &frozen); err == nil {
		u.storeWithheld(group, interval, outcome.ReasonExpired, frozen.Included, group.State.IsFrozen(interval))
	}
	return err
}
