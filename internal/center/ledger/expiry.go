package ledger

// Invariant: an interval expires only when both the center's time and the meters have
// passed its expiry. A leader freezes or withholds an interval only once meters have
// reported it or stated that it has closed, so no server's clock expires anything.

import (
	"iter"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// maxExpiryCount bounds the signatures that one command computes, to about 25 ms.
const maxExpiryCount = 1024

// NeedsExpiry reports whether an Expire command at now would withhold an interval.
func (s *State) NeedsExpiry(timing deployment.Timing, now time.Time) bool {
	for group, overdueBefore := range s.findOverdueBounds(timing, now) {
		if _, found := group.findExpired(overdueBefore); found {
			return true
		}
	}
	return false
}

// findOverdueBounds iterates over the groups, each with the interval below which all
// are past their deadline and meters have passed through them: either its own, or
// those of half of the neighborhoods.
func (s *State) findOverdueBounds(timing deployment.Timing, now time.Time) iter.Seq2[*Group, uint32] {
	var passed []uint32
	for _, group := range s.Groups() {
		passed = append(passed, group.PassedBefore)
	}
	slices.Sort(passed)
	return func(yield func(*Group, uint32) bool) {
		for _, group := range s.Groups() {
			overdueBefore := timing.IntervalAt(now.Add(-s.ApplyMeshTiming(group, timing).Deadline))
			if !yield(group, min(overdueBefore, max(group.PassedBefore, passed[len(passed)/2]))) {
				return
			}
		}
	}
}

func (u *update) expireOverdue() error {
	for group, overdueBefore := range u.clone().findOverdueBounds(u.timing, u.now) {
		if err := u.expireIntervals(group, overdueBefore); err != nil {
			return err
		}
	}
	return nil
}

// findExpired returns an unsettled interval that can no longer be published:
// meters have evicted it, or it is past its deadline and no roster covers it.
func (g *Group) findExpired(overdueBefore uint32) (interval uint32, found bool) {
	first := g.State.SettledBefore
	if len(g.Rosters) == 0 || first >= g.LimitToOpen(overdueBefore) {
		return 0, false
	}
	if overdueBefore-first > deployment.RetainedIntervals {
		return first, true
	}
	for _, r := range g.Rosters {
		for interval = max(r.ExpiryInterval, first); interval < g.LimitToOpen(overdueBefore) &&
			g.FindRoster(interval) == r; interval++ {
			if !g.State.IsSettled(interval) {
				return interval, true
			}
		}
	}
	return 0, false
}

func (u *update) expireIntervals(group *Group, overdueBefore uint32) error {
	interval, found := group.findExpired(overdueBefore)
	if !found || u.result.Count == maxExpiryCount {
		return nil
	}
	group = group.clone()
	for ; found && u.result.Count < maxExpiryCount; interval, found = group.findExpired(overdueBefore) {
		frozen, err := ReadFrozen(u.tx, group.Number, interval)
		if err != nil {
			return err
		}
		u.storeWithheld(group, interval, outcome.ReasonExpired, frozen.Included, group.State.IsFrozen(interval))
		u.result.Count++
	}
	u.storeGroup(group)
	return nil
}
