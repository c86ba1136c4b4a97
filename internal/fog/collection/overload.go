package collection

// A congested link may still be delivering reports at the last moment that meets the deadline. A seal would then be
// final without many live meters, so the total becomes late instead. See journal/bug-seal-on-overloaded-link.md.

import "slices"

// A link is overloaded if overloadTicks have brought one in overloadDivisor of a total's reports, and minOverloadCount.
const overloadDivisor, minOverloadCount, overloadTicks = 50, 8, 8

// addArrival records the time of a new report, and keeps as many as show an overload.
func (t *Total) addArrival() {
	t.arrivalTimes = append(t.arrivalTimes, t.epoch.mesh.now)
	t.arrivalTimes = t.arrivalTimes[max(len(t.arrivalTimes)-t.getOverloadCount(), 0):]
}

func (t *Total) getOverloadCount() int { return max(t.enrolledCount/overloadDivisor, minOverloadCount) }

// isOverloaded reports whether a congested link is still delivering the total's reports, from meters that no
// request may reach: behind a NAT, or after several have moved.
func (t *Total) isOverloaded() bool {
	m := t.epoch.mesh
	return len(t.arrivalTimes) == t.getOverloadCount() && m.now-t.arrivalTimes[0] <= overloadTicks*m.Timing.Tick() &&
		(m.HasNAT || m.retries.earlierMovedAt >= t.GetCloseTime()) &&
		slices.ContainsFunc(t.epoch.collectors, func(c *Collector) bool { return c.window.Rate.IsLimit() })
}
