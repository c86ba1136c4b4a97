package audit

// These checks assume that a threshold of share holders is alive whenever the
// privacy floor is met, and that stragglers have their readings by the midpoint.

// recoveryDeadlineCount is the number of deadlines of uninterrupted service within
// which a total that an outage delayed must settle.
const recoveryDeadlineCount = 2

func (c *checker) checkFreshness(t *total, options Options) {
	deadlineMs, outages := c.topology.DeadlineMs, c.listSystemOutages(t)
	recoveryStartMs := findServiceStart(outages, t.closeMs, recoveryDeadlineCount*deadlineMs)
	isDue := findServiceStart(outages, t.closeMs, deadlineMs) == t.closeMs
	switch {
	case t.observedMs == neverMs:
		if isDue || recoveryStartMs != neverMs {
			c.addViolation("never_settled", t, "pending at the end of the run, without a permanent outage")
		}
	case isDue:
		c.Coverage["totals_due_by_deadline"]++
		if t.observedMs > t.closeMs+deadlineMs {
			c.addViolation("late_outcome", t, "%s %d ms after the close, expected at most %d",
				t.getStatus(), t.observedMs-t.closeMs, deadlineMs)
		}
	default:
		c.Coverage["totals_in_outage"]++
		if t.observedMs > recoveryStartMs+recoveryDeadlineCount*deadlineMs {
			c.addViolation("slow_recovery", t, "%s %d ms after the outage, expected at most %d",
				t.getStatus(), t.observedMs-recoveryStartMs, recoveryDeadlineCount*deadlineMs)
		}
	}
	if addedMs := t.observedMs - t.readyMs; options.MaxAddedMs > 0 && addedMs > options.MaxAddedMs {
		c.addViolation("slow_failover", t, "added latency is %d ms, expected at most %d (replicas %v)",
			addedMs, options.MaxAddedMs, t.neighborhood.Fog)
	}
}

// checkWithholding requires a cause other than an outage for each withheld total.
func (c *checker) checkWithholding(t *total) {
	if t.getStatus() != statusWithheld {
		return
	}
	reason, isJustified := t.outcomes[0].Reason, false
	switch reason {
	case "dropout", "too_few_meters":
		liveCount := len(t.readings) - c.countFaultyMeters(t, "meters_dark") - c.countFaultyMeters(t, "meters_reboot")
		// A decision after the deadline moves the midpoint by as much.
		lastSendMs := c.getMidpointMs(t) + max(0, t.observedMs-t.closeMs-c.topology.DeadlineMs)
		isJustified = liveCount < t.countRequired() && t.floorMs > lastSendMs
	case "expired":
		return // checkOutcomeTimes judges it
	case "undecodable":
		isJustified = c.countFaultyMeters(t, "corrupt_reports") > 0
	}
	if !isJustified {
		c.addViolation("wrongly_withheld", t,
			"reason is %q, %d ms after the close; %d meters took a reading, and %d are required",
			reason, t.observedMs-t.closeMs, len(t.readings), t.countRequired())
	}
}

// countFaultyMeters returns an upper bound on the number of meters that action
// affected between the close of t and its outcome.
func (c *checker) countFaultyMeters(t *total, action string) (meterCount int) {
	for _, f := range c.meterFaults {
		if f.Action == action && f.Neighborhood == t.Neighborhood && f.StartMs < t.observedMs &&
			getTimeOrNever(f.EndMs) > t.closeMs {
			meterCount += f.MeterCount
		}
	}
	return meterCount
}
