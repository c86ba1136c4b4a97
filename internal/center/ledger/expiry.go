package ledger

// Invariant: an interval expires only when the latest reported clocks of a
// majority of the center nodes have passed its expiry.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// maxExpiryCount bounds the signatures that one command computes, to about 25 ms.
const maxExpiryCount = 1024

// NeedsClockReport reports whether center node should propose ReportClock: either
// an interval has expired by its clock, or its clock has stepped back since its
// last report, which must then stop counting towards a majority.
func (s *State) NeedsClockReport(node uint32, timing deployment.Timing, now time.Time) bool {
	if s.getClock(node) > now.UnixMilli() {
		return true
	}
	for _, group := range s.Groups() {
		if _, found := group.findExpired(timing, now); found {
			return true
		}
	}
	return false
}

func (s *State) getClock(node uint32) (unixMs int64) {
	for _, clock := range s.Metadata.Clocks {
		if clock.Node == node {
			return clock.UnixMs
		}
	}
	return 0
}

// findExpired returns an unsettled interval that can no longer be published at now:
// meters have evicted it, or it is past its deadline and no roster covers it.
func (g *Group) findExpired(timing deployment.Timing, now time.Time) (interval uint32, found bool) {
	overdueBefore := timing.IntervalAt(now.Add(-timing.Deadline))
	first := g.State.SettledBefore
	if len(g.Rosters) == 0 || first >= overdueBefore {
		return 0, false
	}
	if overdueBefore-first > deployment.RetainedIntervals {
		return first, true
	}
	for _, r := range g.Rosters {
		for interval = max(r.ExpiryInterval, first); interval < overdueBefore &&
			g.FindRoster(interval) == r; interval++ {
			if !g.IsSettled(interval) {
				return interval, true
			}
		}
	}
	return 0, false
}

func (u *update) reportClock(report *ledgerpb.ReportClock) error {
	if !slices.Contains(report.Members, report.Node) {
		return Rejectf("center node %d is not among the members %v", report.Node, report.Members)
	}
	u.Metadata.Clocks = slices.DeleteFunc(u.Metadata.Clocks, func(clock *ledgerpb.Clock) bool {
		return clock.Node == report.Node || !slices.Contains(report.Members, clock.Node)
	})
	u.Metadata.Clocks = append(u.Metadata.Clocks, &ledgerpb.Clock{Node: report.Node, UnixMs: u.now.UnixMilli()})

	clocks := make([]int64, len(report.Members))
	for index, member := range report.Members {
		clocks[index] = u.getClock(member)
	}
	slices.Sort(clocks)
	// The proposer's own clock is the only one known to be current.
	majorityTime := time.UnixMilli(min(clocks[(len(clocks)-1)/2], u.now.UnixMilli()))
	for _, group := range u.clone().Groups() {
		if err := u.expireIntervals(group, majorityTime); err != nil {
			return err
		}
	}
	return nil
}

func (u *update) expireIntervals(group *Group, now time.Time) error {
	interval, found := group.findExpired(u.timing, now)
	if !found || u.result.Count == maxExpiryCount {
		return nil
	}
	group = group.clone()
	for ; found && u.result.Count < maxExpiryCount; interval, found = group.findExpired(u.timing, now) {
		frozen, err := ReadFrozen(u.tx, group.Number, interval)
		if err != nil {
			return err
		}
		u.storeWithheld(group, interval, outcome.ReasonExpired, frozen.Included, group.IsFrozen(interval))
		u.result.Count++
	}
	u.storeGroup(group)
	return nil
}
