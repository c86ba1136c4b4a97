package ledger

// After a response of the center in interval n, a fog node confirms its rosters for the intervals below
// n + roster.MinLead, and meters encrypt under them. No later roster may change those intervals. The time of the
// change's own entry cannot ensure that, because the entry may commit long after it was stamped.
//
// Invariants, from cluster version 5 on:
//   - Such a response in interval n comes from a state whose Metadata.OpenInterval is at least n.
//   - A change that follows that state in the log counts its notice from Metadata.OpenInterval or later.
//   - Metadata.OpenInterval falls only for a proposer that has read it, and then an earlier time. A corrected
//     clock does that, and a delayed entry cannot.
//
// A meter takes a confirmation for the interval after the one that its own clock shows. So from cluster version 6 on, a
// change also counts its notice from the meters' time, in case the center's is behind.
//
// See journal/bugs/roster-delivery/stale-change-loses-total.md.

import (
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// FindEarliestChange returns the lowest interval of g that a roster stored at now may change.
// Meters get notice of it even if the center's time is behind theirs.
func (s *State) FindEarliestChange(g *Group, timing deployment.Timing, now time.Time) uint32 {
	if len(g.Rosters) == 0 {
		return timing.IntervalAt(now)
	}
	openInterval := max(timing.IntervalAt(now), s.Metadata.OpenInterval, g.PassedBefore)
	return max(openInterval+roster.MinLead, g.findFirstUnusedInterval())
}

// applyChangeWithNotice is applyChange for a new change.
func (u *update) applyChangeWithNotice(change *rpc.ApplyRequest) error {
	// The fog nodes' horizon allows for a quarter of an interval.
	noticeFrom, isMetersTimeUsed := u.metersTime.Add(-u.timing.Interval/4), false
	err := u.applyChange(change, func(group *Group) uint32 {
		earliest := u.FindEarliestChange(group, u.timing, u.now)
		if u.HasVersion(clusterversion.V6) && len(group.Rosters) > 0 && noticeFrom.After(u.now) {
			earliest, isMetersTimeUsed = max(earliest, u.FindEarliestChange(group, u.timing, noticeFrom)), true
		}
		return earliest
	})
	if rejection := AsRejection(err); rejection != nil && isMetersTimeUsed {
		rejection.Message += fmt.Sprintf("; the notice counts from the meters' clocks, which are %s ahead of the "+
			"center's", u.metersTime.Sub(u.now).Round(time.Second))
	}
	return err
}

// HasOpenInterval reports whether a response at now may come from s. If not, the exchange needs a log entry.
func (s *State) HasOpenInterval(timing deployment.Timing, now time.Time) bool {
	return !s.HasVersion(clusterversion.V5) ||
		s.Metadata.OpenInterval >= timing.IntervalAt(now) && s.FindRewoundInterval(timing, now) == 0
}

// FindRewoundInterval returns the RewoundInterval of an exchange at now, which the caller has read after s.
// The tolerance keeps center nodes whose times differ slightly from undoing each other's entries at a close.
func (s *State) FindRewoundInterval(timing deployment.Timing, now time.Time) uint32 {
	if timing.IntervalAt(now.Add(timing.Interval/2)) < s.Metadata.OpenInterval {
		return s.Metadata.OpenInterval
	}
	return 0
}

func (u *update) updateOpenInterval(rewoundInterval uint32) {
	interval, recorded := u.timing.IntervalAt(u.now), u.Metadata.OpenInterval
	if u.HasVersion(clusterversion.V5) && (interval > recorded || rewoundInterval == recorded) {
		if u.Metadata.OpenInterval = interval; interval < recorded {
			u.undoFutureIntervals(interval)
		}
	}
}
