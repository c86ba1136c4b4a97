package audit

// These checks assume that a threshold of share holders is alive whenever the
// privacy floor is met.

import "slices"

// recoveryDeadlineCount is the number of deadlines of uninterrupted service within
// which a total that an outage delayed must have its outcome.
const recoveryDeadlineCount = 2

// checkFreshness requires two things. By its deadline a total reads published or withheld. And
// one whose readings are available is published: by its deadline if they were so by the midpoint.
func (c *checker) checkFreshness(t *total, options Options) {
	deadlineMs, outages := t.closeMs+c.topology.DeadlineMs, c.listSystemOutages(t)
	isDue := findServiceStart(outages, t.closeMs, c.topology.DeadlineMs) == t.closeMs
	isReadyInTime := t.floorMs <= c.getMidpointMs(t) && c.canMeetFloor(t, period{t.closeMs, deadlineMs})
	readMs, expected := t.getFirstReadMs(), "published or withheld"
	if isReadyInTime {
		readMs, expected = t.observedMs, statusPublished
	}
	if isDue {
		c.Coverage["totals_due_by_deadline"]++
	} else {
		c.Coverage["totals_in_outage"]++
	}
	recoveryEndMs := c.findRecoveryEnd(outages, t.closeMs)
	switch {
	case t.getFirstReadMs() == neverMs && (isDue || recoveryEndMs < neverMs):
		c.addViolation("never_settled", t, "pending at the end of the run, without a permanent outage")
	case isDue && readMs > deadlineMs && readMs < neverMs:
		c.addViolation("late_outcome", t, "%s %d ms after the close, expected at most %d",
			expected, readMs-t.closeMs, c.topology.DeadlineMs)
	case t.getFirstReadMs() > recoveryEndMs:
		c.addViolation("slow_recovery", t, "published or withheld %d ms too late after the outage",
			t.getFirstReadMs()-recoveryEndMs)
	default:
		c.checkNotLost(t, outages)
	}
	if addedMs := t.observedMs - t.readyMs; options.MaxAddedMs > 0 && addedMs > options.MaxAddedMs {
		c.addViolation("slow_failover", t, "added latency is %d ms, expected at most %d (replicas %v)",
			addedMs, options.MaxAddedMs, t.neighborhood.Fog)
	}
}

func (c *checker) findRecoveryEnd(outages []period, startMs int64) int64 {
	durationMs := recoveryDeadlineCount * c.topology.DeadlineMs
	return findServiceStart(outages, startMs, durationMs) + durationMs
}

// checkNotLost requires a final outcome once the readings and the servers have been available for long enough.
func (c *checker) checkNotLost(t *total, outages []period) {
	if t.floorMs == neverMs {
		c.Coverage["totals_below_floor"]++
		return
	}
	if t.provisional != nil && t.observedMs < neverMs {
		c.Coverage["totals_published_late"]++
	}
	// The time starts again when meters return that went dark with their readings.
	startMs := t.floorMs
	for _, f := range c.listDarkFaults(t) {
		if f.StartMs < t.observedMs && !c.canMeetFloor(t, period{f.StartMs, f.StartMs + 1}) {
			startMs = max(startMs, getTimeOrNever(f.EndMs))
		}
	}
	switch endMs := c.findRecoveryEnd(outages, startMs); {
	case t.observedMs <= endMs:
	case t.observedMs == neverMs:
		c.addViolation("lost_total", t, "%s at the end; enough readings were available %d ms after the close",
			t.getStatus(), t.floorMs-t.closeMs)
	default:
		c.addViolation("slow_recovery", t, "%s %d ms too late after its readings and the servers were available",
			t.getStatus(), t.observedMs-endMs)
	}
}

// listDarkFaults returns the faults that silenced meters of t after its close.
func (c *checker) listDarkFaults(t *total) (faults []meterFault) {
	for _, f := range c.meterFaults {
		if f.isDark() && f.Neighborhood == t.Neighborhood && f.StartMs > t.closeMs {
			faults = append(faults, f)
		}
	}
	return faults
}

// canMeetFloor reports whether enough readings remain without those that were available,
// and whose meters then were dark during window.
func (c *checker) canMeetFloor(t *total, window period) bool {
	remainingCount := 0
	for _, r := range t.readings {
		if r.AvailableMs != nil {
			remainingCount++
		}
	}
	for _, f := range c.listDarkFaults(t) {
		if f.StartMs < window.endMs && getTimeOrNever(f.EndMs) > window.startMs {
			remainingCount -= f.MeterCount
		}
	}
	return remainingCount >= t.countRequired()
}

// checkWithholding requires a cause for each reason.
func (c *checker) checkWithholding(t *total) {
	causesTests := func(f meterFault) bool {
		return f.Neighborhood == t.Neighborhood && f.StartMs <= t.provisional.ObservedMs &&
			(f.Action == "corrupt_reports" || f.Action == "wrong_holders")
	}
	if t.provisional != nil && !isBelowFloorReason(t.provisional.Reason) &&
		(t.provisional.Reason != "untested" || !slices.ContainsFunc(c.meterFaults, causesTests)) {
		c.addViolation("wrongly_withheld", t, "the provisional reason is %q", t.provisional.Reason)
	}
	if len(t.outcomes) == 0 || t.getStatus() != statusWithheld {
		return
	}
	// checkOutcomeTimes requires that the other reasons are those of an expiry.
	if first := t.outcomes[0]; !isBelowFloorReason(first.Reason) && first.Reason != "expired" &&
		(first.Reason != "undecodable" || c.countCorruptMeters(first, t.closeMs) == 0) {
		c.addViolation("wrongly_withheld", t, "no fault explains the final reason %q", first.Reason)
	}
}

func isBelowFloorReason(reason string) bool { return reason == "dropout" || reason == "too_few_meters" }
