package ledger

// A reset can follow a closure that a stolen key has signed, and a superseding file one that was undone too late.
// Roll-ups may have become final without the neighborhood, so its next epoch starts a new span of intervals.
//
// Invariant: the intervals of a Closure count as settled, and never get an outcome.

import (
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// findReopening returns the closure that next ends, or nil. A later certificate instead revokes a closure that has
// not begun, because no roll-up relies on that.
func (u *update) findReopening(group *Group, next *roster.Roster) *ledgerpb.Closure {
	closing := group.GetClosingInterval()
	if !u.HasVersion(clusterversion.V5) || closing == 0 || closing >= next.FirstInterval || !group.HasIntervals() {
		return nil
	}
	hasBegun := closing <= max(u.timing.IntervalAt(u.now), u.Metadata.LatestInterval)
	if !hasBegun && group.GetLatestRoster().IsRevokedBy(next) {
		return nil
	}
	return &ledgerpb.Closure{From: closing, Until: next.FirstInterval}
}

// addClosure records closure, which follows every settled interval.
func (g *Group) addClosure(closure *ledgerpb.Closure) {
	g.Closures = append(g.Closures, closure)
	for interval := closure.From; interval < closure.Until; interval++ {
		g.State.Settled = append(g.State.Settled, interval)
	}
	g.advanceWatermark(g.State.SettledBefore)
}

// FindClosure returns the ended closure that has interval, or nil.
func (g *Group) FindClosure(interval uint32) *ledgerpb.Closure {
	for _, closure := range g.Closures {
		if closure.From <= interval && interval < closure.Until {
			return closure
		}
	}
	return nil
}
