package collection

// Behind a NAT, each ack tells its meter when to poll: for the outcome, for the next part of a backlog, or because a
// total will need its share. See journal/meters-behind-a-nat.md.

import (
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// GetHolderDelay returns the time after which a holder behind a NAT should poll, or 0 if no total needs it. On a
// congested link it stays away until the seal, because the holders' keepalives can take all of the airtime.
func (meter *Meter) GetHolderDelay() time.Duration {
	m, neededAt := meter.Epoch.mesh, never
	for _, t := range meter.Epoch.Totals {
		if meter.collector != nil && neededAt > m.now && t.needsHolders() {
			sealAt := t.estimateSealTime(meter.collector)
			if t.IsMissing(int(meter.Slot)) { // The receipt for the holder's own report will set another delay.
				sealAt = max(sealAt, t.GetCloseTime()+m.Timing.Cutoff)
			}
			if m.IsBacklog(t.Interval) {
				sealAt = max(sealAt, m.GetBacklogStartTime())
			}
			neededAt = min(neededAt, sealAt)
		}
	}
	if neededAt == never {
		return 0
	}
	// meter.Slot varies the delay, so that the holders do not all return at once.
	const stepCount = 16
	pollPeriod, maxOffset := m.policy.GetPollPeriod(meter.collector.getLoad()), -m.Timing.KeepalivePeriod()
	switch {
	case m.policy.GetOverloadSpread() > 0 || m.IsOverdue(m.closedInterval) && meter.collector.defersHolders():
		maxOffset = pollPeriod // No deadline is left to meet, and earlier polls would collide with the reports.
	case !meter.collector.defersHolders():
		maxOffset /= 2
	}
	return max(neededAt-m.now+maxOffset*time.Duration(meter.Slot%stepCount)/stepCount, pollPeriod)
}

// defersHolders reports whether the reports alone fill the link. One that the holders' polls fill would collapse if
// they all returned just before the seal.
func (c *Collector) defersHolders() bool { return c.GetRoundTime() > c.mesh.Timing.Burst() }

// needsHolders reports whether a recovery may begin soon.
func (t *TotalLink) needsHolders() bool {
	m, previous := t.epoch.mesh, t.epoch.FindTotal(t.Interval-1)
	isWithheldAgain := t.HasCount() && !t.MeetsFloor() && previous != nil && previous.IsSuspended()
	switch {
	case !m.IsOverdue(t.Interval) && !isWithheldAgain || m.now < t.epoch.resumedUntil+m.Timing.Cutoff:
		return true
	case !t.MeetsFloor() && !t.IsFrozen():
		return false
	}
	// A deferred backlog has had little of the time until the deadline, so it gets as much again.
	pollEnd := m.GetCloseTime(m.closedInterval) + m.Timing.Deadline
	if m.policy.DefersBacklog() {
		pollEnd += m.Timing.Deadline + m.policy.GetOverloadSpread()
	}
	return m.now < pollEnd || !m.IsBacklog(t.Interval) && t.IsFrozen() ||
		t.MeetsFloor() && m.now < t.GetRetryEnd()+m.Timing.Cutoff
}

// estimateSealTime returns a time before which the total is unlikely to need its holders. It uses only this
// interval's rate, because a short queue behind much jitter can be full without counting as congested.
func (t *TotalLink) estimateSealTime(c *Collector) time.Duration {
	m := t.epoch.mesh
	twiceTheAge := 2*m.now - m.GetCloseTime(m.closedInterval)
	// The last report of a late total may arrive at any time, and its seal then waits for the holders.
	latestAt := m.now + m.policy.GetMaxPollDelay(c.getLoad())
	if runEndAt, found := m.policy.FindRunEnd(t); found && !t.IsSealed() &&
		(m.policy.GetOverloadSpread() > 0 || m.now >= t.GetCloseTime()+m.Timing.RetryLimit()) {
		return t.estimateRunSealTime(runEndAt)
	}
	switch limit := t.GetCloseTime() + m.Timing.RetryLimit() + 2*m.Timing.RadioTimeout(); {
	case t.IsSealed():
		return m.now
	case m.now < limit && t.CountMissing() > 0 && c.defersHolders():
		return t.GetCloseTime() + m.Timing.Deadline*4/5 // Most of the deferred retries are over by then.
	case m.now < limit || !t.IsLate():
		const attemptsPerReport = 1.5
		seconds := attemptsPerReport * float64(m.countMissing(t.Interval)) / max(c.GetPeakRate(), 1)
		// Early in the burst the rate is far too low, and without twiceTheAge those holders would miss the cutoff.
		sealAt := min(m.now+time.Duration(seconds*float64(time.Second)), twiceTheAge)
		if c.HasQueued() && t.CountMissing() > 0 { // First attempts last until the end of the spread.
			spreadEnd := t.GetCloseTime() + m.policy.GetSpread(c.getLoad())
			sealAt = max(sealAt, spreadEnd+m.policy.GetRetryTime()/4)
		}
		return min(sealAt, limit)
	case !c.HasQueuedInInterval() && !c.IsSilent() || t.CountMissing() == 0:
		return m.now
	case !t.MeetsFloor():
		return min(twiceTheAge, latestAt)
	}
	retries := &m.policy.Retries
	quietAt := retries.GetArrivalTime() + retries.GetStatedPeriod()/3
	if 100*t.CountMissing() <= t.CountEnrolled() && m.now < quietAt { // The next retry may complete the total.
		return m.now
	}
	return min(max(t.GetRetryEnd(), quietAt), latestAt)
}

// isExpected reports whether a holder is reachable, or will be at its next poll. On a slow link the polls are further
// apart than Timing.BindingTime, so a total that waited for enough reachable holders would never be sealed.
func (meter *Meter) isExpected() bool {
	if meter.IsReachable() {
		return true
	}
	m, c := meter.Epoch.mesh, meter.collector
	if c != nil && c.defersHolders() { // The holder may have been told to poll at the end of a run.
		return m.now-meter.liveness.GetLastReceiveTime() < math.MaxUint8*m.Timing.Tick()
	}
	return c != nil && m.now-meter.liveness.GetLastReceiveTime() < m.policy.GetMaxPollDelay(c.getLoad())*5/4
}

// GetOutcomeDelay returns the time after a receipt for interval at which the meter should poll for its ack. It is 0
// unless the reports arrive about as fast as meters send them, and the meter then waits for the deadline.
func (meter *Meter) GetOutcomeDelay(interval uint32) time.Duration {
	const minFraction = 0.8
	m := meter.Epoch.mesh
	age := m.now - m.GetCloseTime(interval)
	// A meter sends at the later of two times within the burst: that of its reading, and the assigned one.
	progress := min(max((age-m.Timing.RadioTimeout()).Seconds()/m.Timing.Burst().Seconds(), 0), 1)
	if c := meter.collector; c == nil || age > m.Timing.Cutoff || m.policy.GetSpread(c.getLoad()) > m.Timing.Cutoff ||
		meter.IsLinkFull() ||
		float64(m.countMissing(interval)) > float64(c.MeterCount)*(1-minFraction*progress*progress) {
		return 0
	}
	return m.Timing.Cutoff + m.recoveryTime
}

// countMissing returns the number of reports of interval that all totals still wait for.
func (m *Mesh) countMissing(interval uint32) (count int) {
	for _, e := range m.epochs {
		if t := e.FindTotal(interval); t != nil && t.IsCollecting() {
			count += t.CountMissing()
		}
	}
	return count
}

// GetDrainDelay returns the time after which the meter should poll to be asked for its backlog, or 0. On a link near
// its capacity those polls follow the current totals, and take a third of the link.
func (meter *Meter) GetDrainDelay() time.Duration {
	m := meter.Epoch.mesh
	switch {
	case !meter.isNeededForDrain():
		return 0
	case !m.policy.DefersBacklog() || meter.collector == nil:
		return m.Timing.KeepalivePeriod()
	}
	startAt := m.now + m.Timing.KeepalivePeriod()
	if backlogAt := m.GetBacklogStartTime(); m.now < backlogAt {
		startAt = max(startAt, backlogAt+m.Timing.Deadline-m.Timing.RetryLimit())
	}
	period := min(3*meter.collector.GetRoundTime(), m.Timing.Interval/2)
	pollAt := startAt + time.Duration(m.random.Int64N(int64(period)))
	hasIdlePeriod := m.Timing.Interval >= 2*m.Timing.Deadline
	if hasIdlePeriod && pollAt >= m.GetCloseTime(m.closedInterval+1)-m.Timing.RadioTimeout() {
		return 0 // The poll would meet the next reports, and get no request. The next receipt sets another.
	}
	return pollAt - m.now
}

func (meter *Meter) isNeededForDrain() bool {
	e, m, slot := meter.Epoch, meter.Epoch.mesh, int(meter.Slot)
	isDraining := m.now < e.resumedUntil+m.Timing.Cutoff || !m.IsOverdue(m.closedInterval)
	hasUnfetchedReport, hasRecoverableTotal := false, false
	for _, t := range e.Totals {
		if isDraining && m.IsBacklog(t.Interval) {
			hasUnfetchedReport = hasUnfetchedReport || t.IsMissing(slot) && !t.noReadingSlots.Contains(slot)
			hasRecoverableTotal = hasRecoverableTotal || t.MeetsFloor()
		}
	}
	return hasUnfetchedReport && (hasRecoverableTotal || e.isResumed())
}

// GetMinRoundTime returns the least round time for an ack behind a NAT. storageTime is the time that a report spends
// between the replicas and on their disks before its receipt. A meter retries early only if receipts are prompt.
func (meter *Meter) GetMinRoundTime(storageTime time.Duration) time.Duration {
	c := meter.collector
	if c == nil {
		return 0
	}
	receiptTime := min(c.GetTimeout()+storageTime, c.mesh.Timing.RadioTimeout())
	return max(c.mesh.policy.GetPollTime(c.getLoad()), deployment.TimeoutsPerRound*receiptTime)
}
