package collection

// A congested link may still be delivering reports at the last moment that meets the deadline. A seal would then be
// final without many live meters, so the total becomes late instead.
// See journal/bugs/collection/seal-on-overloaded-link.md.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/fog/scheduler"
)

// A link is overloaded if overloadTicks have brought one in overloadDivisor of a total's reports, and minOverloadCount.
const overloadDivisor, minOverloadCount, overloadTicks = 50, 8, 8

// addArrival records the time of a new report, and keeps as many as show an overload.
func (t *TotalLink) addArrival() {
	t.arrivalTimes = append(t.arrivalTimes, t.epoch.mesh.now)
	t.arrivalTimes = t.arrivalTimes[max(len(t.arrivalTimes)-t.getOverloadCount(), 0):]
}

func (t *TotalLink) getOverloadCount() int {
	return max(t.CountEnrolled()/overloadDivisor, minOverloadCount)
}

// isReceiving reports whether the total's reports are still arriving at the rate of an overload.
func (t *TotalLink) isReceiving() bool {
	m := t.epoch.mesh
	return len(t.arrivalTimes) == t.getOverloadCount() && m.now-t.arrivalTimes[0] <= overloadTicks*m.Timing.Tick()
}

// IsOverloaded reports whether a congested link has had no room to ask the total's meters, or is still delivering
// its reports from meters that no request may reach: behind a NAT, or after several have moved.
func (t *TotalLink) IsOverloaded() bool {
	m := t.epoch.mesh
	if end := m.policy.GetSpreadEnd(); end > m.Timing.SpreadLimit() && m.now < t.GetCloseTime()+2*end {
		return true // Some meters have a send time that is too late for the deadline.
	}
	isDelivering := t.isReceiving() && m.policy.MayMissRequests(t.GetCloseTime()) ||
		t.awaitsAnnouncements() || t.awaitsLiveMeters() || t.hasInterruptedRetries()
	return t.hasUnaskedMeters() || t.hasNeverAskedMeters() || t.mayHaveCollapsedRouter() ||
		isDelivering && slices.ContainsFunc(t.epoch.collectors, (*Collector).HasQueued)
}

// hasInterruptedRetries reports whether 2% of the total's meters are missing on a congested link behind a NAT
// that was still delivering their reports when the quick retries ended, at Timing.RetryLimit.
func (t *TotalLink) hasInterruptedRetries() bool {
	m := t.epoch.mesh
	isCongested := m.policy.NeedsBinding() && slices.ContainsFunc(t.epoch.collectors, (*Collector).HasQueuedInInterval)
	return isCongested && t.CountMissing() >= t.getOverloadCount() && len(t.arrivalTimes) == t.getOverloadCount() &&
		t.arrivalTimes[0] >= t.GetCloseTime()+m.Timing.RetryLimit()-m.Timing.RadioTimeout()
}

// awaitsAnnouncements reports whether over 0.5% of the total's meters are missing while the meters of the mesh are
// still announcing new addresses. Requests to the old ones prove nothing. Most announcements bring no new report, so
// isReceiving does not show them.
func (t *TotalLink) awaitsAnnouncements() bool {
	m := t.epoch.mesh
	return 200*t.CountMissing() > t.CountEnrolled() &&
		m.policy.Retries.HaveMoved(linkmode.MaxMoveCount, m.now-2*overloadTicks*m.Timing.Tick())
}

// hasUnaskedMeters reports whether over 0.5% of the total's meters wait for a request, behind others that still bring
// reports. It counts the meters that were asked only before their reading, and every queued meter while first requests
// keep the retries waiting. It counts no other retries, which in a storm go to absent meters.
func (t *TotalLink) hasUnaskedMeters() bool {
	unaskedCount := 0
	for meter := range t.iterateMissing {
		if !meter.isQueued() || meter.isUnresponsive() || t.hasNoReading(meter) {
			continue
		}
		wasAskedEarly := meter.liveness.HasReceivedSinceTimeout() && t.noReadingSlots.Contains(int(meter.Slot))
		if wasAskedEarly || meter.collector.CountQueued(scheduler.ClassReports) >= minOverloadCount {
			unaskedCount++
		}
	}
	return 200*unaskedCount > t.CountEnrolled() && slices.ContainsFunc(t.epoch.mesh.epochs, func(e *Epoch) bool {
		other := e.FindTotal(t.Interval)
		return other != nil && other.isReceiving()
	})
}

// hasNeverAskedMeters reports whether over 2% of the total's meters still wait for their first request, as after a
// collapse of the link, which brings no reports. Heads that answer and are drained show that it has not collapsed. A
// new leader then needs its time for them, and would miss the deadline if it also had to ask every dark meter.
func (t *TotalLink) hasNeverAskedMeters() bool {
	count := 0
	for meter := range t.iterateMissing {
		isNeverAsked := meter.isQueued() && meter.liveness.GetLastResultTime() < t.GetCloseTime()
		if isNeverAsked && !t.isChecked(meter) && (t.usesTree(meter) || !meter.collector.hasDrainedHeads()) {
			count++
		}
	}
	return count >= t.getOverloadCount()
}

// awaitsLiveMeters reports whether, behind a NAT, over 0.5% of the total's meters have sent something since the close,
// but not their report. After an outage they must first confirm their roster.
func (t *TotalLink) awaitsLiveMeters() bool {
	liveCount := 0
	for _, lastReceivedAt := range t.IterateAwaited {
		if lastReceivedAt > t.GetCloseTime() {
			liveCount++
		}
	}
	return t.epoch.mesh.policy.NeedsBinding() && 200*liveCount > t.CountEnrolled()
}

// mayHaveCollapsedRouter reports whether over 0.5% of the total's meters are missing on a full link behind a NAT, while
// another total is below its floor and still gets reports. The NAT hides which meters share that one's border router.
func (t *TotalLink) mayHaveCollapsedRouter() bool {
	m := t.epoch.mesh
	isFull := slices.ContainsFunc(t.epoch.collectors, func(c *Collector) bool { return m.policy.IsFull(c.getLoad()) })
	return isFull && 200*t.CountMissing() > t.CountEnrolled() && slices.ContainsFunc(m.epochs, func(e *Epoch) bool {
		other := e.FindTotal(t.Interval)
		return other != nil && !other.MeetsFloor() && m.now-other.GetDelayedReportTime() < m.Timing.MaxBackoff()
	})
}
