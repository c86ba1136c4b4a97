package collection

import "time"

// Decision is what to do with a total.
type Decision uint8

// The decisions.
const (
	Wait Decision = iota
	// SealComplete means that every enrolled meter has reported.
	SealComplete
	// Seal leaves out the missing meters.
	Seal
	// Withhold means that too many meters are absent for a total.
	Withhold
)

// Decide returns what to do now. Call Advance first.
func (c *Collection) Decide(conditions *Conditions) Decision {
	switch now := conditions.Now; {
	case c.MeetsFloor() && c.CountMissing() == 0 && now >= conditions.CloseAt:
		return SealComplete
	case now < conditions.CloseAt+conditions.Timing.Cutoff:
	case c.MeetsFloor():
		if c.canSeal(conditions) {
			return Seal
		}
	case now >= c.getWithholdTime(conditions) && conditions.isLinkAnswering():
		if c.exceedsLimit(func(m *meter) bool { return c.isDropout(conditions, m) }) {
			return Withhold
		}
	}
	return Wait
}

func (c *Collection) canSeal(conditions *Conditions) bool {
	if conditions.IsOverdue() {
		if conditions.Now < conditions.getQuietTime() {
			return false
		}
	} else if conditions.isLastMoment() {
		return true
	}
	for index := range c.missing {
		m := &c.missing[index]
		if !c.isAbsentSince(conditions, m, c.getConfirmationTime(conditions)) && !c.hasInheritedAbsence(conditions, m) {
			return false
		}
	}
	return true
}

// exceedsLimit reports whether the floor cannot be met without the meters that isCounted selects.
func (c *Collection) exceedsLimit(isCounted func(*meter) bool) bool {
	remainingCount := c.enrolledCount
	for index := range c.missing {
		if isCounted(&c.missing[index]) {
			remainingCount--
		}
	}
	return remainingCount < c.requiredCount
}

// isAbsentSince reports whether m is absent, on evidence no older than since.
func (c *Collection) isAbsentSince(conditions *Conditions, m *meter, since time.Duration) bool {
	if m.isAbsent() && m.checkedAt >= since {
		return true
	}
	return c.getReach(int(m.slot)) != ReachRequest && conditions.AnsweredAt >= conditions.getSilenceEnd(c.reportedAt)
}

// isDropout reports whether m counts toward withholding.
func (c *Collection) isDropout(conditions *Conditions, m *meter) bool {
	if reach := c.getReach(int(m.slot)); c.needsUnicastCheck(m) ||
		reach != ReachRequest && !conditions.hasServedRetries(reach) {
		return false
	}
	return m.refusal != RefusalNoRoster && c.isAbsentSince(conditions, m, conditions.Now-conditions.Timing.Cutoff/3)
}

// GetLastSealTime returns the last moment at which a seal meets the deadline.
func (c *Conditions) GetLastSealTime() time.Duration {
	return c.CloseAt + min(c.Timing.WithholdDelay(), max(c.Timing.Deadline-c.SealMargin, c.Timing.Cutoff))
}

// isLastMoment reports whether leaving out live meters is needed, and enough, to meet the deadline.
// After an outage that outlasted the cutoff, a complete total is preferred.
func (c *Conditions) isLastMoment() bool {
	return c.UpSince <= c.CloseAt+c.Timing.Cutoff &&
		c.Now >= c.GetLastSealTime() && c.Now < c.CloseAt+c.Timing.Deadline-c.MinSealMargin
}

func (c *Conditions) getServiceStart() time.Duration {
	return max(c.LeaderSince, c.UpSince, c.InterruptedAt)
}

// hasServedRetries reports whether every live meter that was not asked has retried while this
// node was in service. Its first report may have gone to a disk that has since been lost.
func (c *Conditions) hasServedRetries(reach Reach) bool {
	// A meter that has answered an earlier leader's request does not retry before the deadline.
	retriesEarly := reach == ReachRetry || !c.IsScheduled && c.LeaderSince <= c.CloseAt
	storedSince := max(c.LeaderSince-c.FollowedFor, c.UpSince, c.InterruptedAt)
	if retriesEarly && storedSince <= c.CloseAt+c.Timing.SelfRetryDelay() {
		return true
	}
	return c.Now >= max(c.getServiceStart(), c.BacklogAt, c.CloseAt+c.Timing.Deadline)+
		max(c.RetryCycle, c.Timing.Deadline+c.Timing.MaxBackoff())
}

// getSilenceEnd returns the time by which a live meter that cannot be asked has retried by itself.
func (c *Conditions) getSilenceEnd(since time.Duration) time.Duration {
	if c.IsOverdue() {
		return max(c.getServiceStart(), c.BacklogAt) + c.RetryCycle
	}
	return max(c.getServiceStart(), c.getBurstEnd(), since) + 2*c.Timing.RadioTimeout()
}

// getQuietTime returns the time at which meters have stopped returning. It leaves time to
// ask each absent one twice.
func (c *Conditions) getQuietTime() time.Duration {
	return max(c.ReturnedAt, c.UpSince) + 4*c.Timing.RadioTimeout()
}

// getWithholdTime returns the earliest time for withholding. The first meters to rejoin a mesh must
// not count as controls against the rest, so it waits while they return. If most have never
// seemed absent, the late ones are no such outage, and do not make the outcome miss its deadline.
func (c *Collection) getWithholdTime(conditions *Conditions) time.Duration {
	if 2*(c.reportedCount-c.returnedCount) > c.enrolledCount && !conditions.IsOverdue() {
		return conditions.getReturnDeadline()
	}
	return max(conditions.getReturnDeadline(), conditions.getQuietTime())
}

// getReturnDeadline gives meters as long after an outage as from the cutoff to the last moment.
func (c *Conditions) getReturnDeadline() time.Duration {
	restartAt := max(c.CloseAt+c.Timing.Cutoff, c.UpSince)
	if c.IsColdStart {
		// No leader may have served the mesh before, or learned the meters' new addresses.
		restartAt = max(restartAt, c.LeaderSince)
	}
	if lastEventAt := max(c.getServiceStart(), c.BacklogAt); lastEventAt >= c.CloseAt+c.Timing.Deadline {
		restartAt = max(restartAt, lastEventAt)
	}
	return restartAt + c.Timing.WithholdDelay() - c.Timing.Cutoff
}

// isLinkAnswering ignores the answers that waited in the socket while the process was paused.
func (c *Conditions) isLinkAnswering() bool {
	return c.AnsweredAt >= max(c.Now-3*c.Timing.RadioTimeout(), c.InterruptedAt+c.Timing.RadioTimeout())
}

// GetProbeTime returns the time from which Decide needs an answer from any meter of the
// mesh, as evidence that the link works. It is in the far future if Decide needs none.
func (c *Collection) GetProbeTime(conditions *Conditions) time.Duration {
	// Reports that stop arriving during the burst may be going to a node that cannot receive them.
	gapEnd := max(conditions.CloseAt, c.receivedAt, conditions.AnsweredAt) + maxArrivalGap
	if !conditions.IsScheduled && gapEnd < conditions.getBurstEnd() {
		return gapEnd
	}
	if !c.MeetsFloor() {
		return max(c.getConfirmationTime(conditions), conditions.AnsweredAt+2*conditions.Timing.RadioTimeout())
	}
	if silenceEnd := conditions.getSilenceEnd(c.reportedAt); conditions.AnsweredAt < silenceEnd {
		for index := range c.missing {
			if c.getReach(int(c.missing[index].slot)) != ReachRequest {
				return silenceEnd
			}
		}
	}
	return never
}

// GetWakeTime returns the next time after Now at which Advance, IterateDue or Decide may
// have a new result without any input.
func (c *Collection) GetWakeTime(conditions *Conditions) time.Duration {
	wakeAt := never
	consider := func(times ...time.Duration) {
		for _, at := range times {
			if at > conditions.Now {
				wakeAt = min(wakeAt, at)
			}
		}
	}
	closeAt, timing := conditions.CloseAt, conditions.Timing
	consider(closeAt, c.getFirstRequestTime(conditions), closeAt+timing.Cutoff, conditions.GetLastSealTime(),
		closeAt+timing.Deadline, conditions.getQuietTime(), c.getWithholdTime(conditions))
	for _, batch := range c.batches {
		consider(batch.getExpiry())
	}
	for index := range c.missing {
		consider(c.getDueTime(conditions, &c.missing[index]))
	}
	return wakeAt
}
