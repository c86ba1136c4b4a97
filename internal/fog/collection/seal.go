package collection

// A total that meets its floor is sealed when every meter has reported. From the cutoff on it is
// also sealed when delayed reports have stopped arriving and the rest are silent, or at the last
// moment that meets the deadline.

import "time"

// Each exceeds a silent meter's backoff, so that one that has returned is asked within it.
const maxQuietTicks, lateQuietTicks = maxBackoffTicks + 4, resumedBackoffTicks + 4

// maxOverloadIntervals bounds the time for which a late total waits for requests that the link has no room for.
const maxOverloadIntervals = 16

// isLate reports whether the total has missed its deadline, was withheld at it, or gave it up. It then has more time.
func (t *Total) isLate() bool {
	return t.isOverdue || t.isPostponed || t.floorMetAt >= t.getCountTime()
}

// getLateTimeout returns the longest time for which a late total waits for a meter. The retries of the meters and of
// the leader scale with the deadline, so an interval below it may contain none.
func (m *Mesh) getLateTimeout() time.Duration { return max(m.Timing.Interval, m.Timing.Deadline) }

// GetLastSealTime returns the last moment at which a seal meets the deadline. A late total that meets its
// floor gets getLateTimeout from its last report, because a faulty meter can avoid counting as silent for ever.
func (t *Total) GetLastSealTime() time.Duration {
	m := t.epoch.mesh
	if t.isLate() {
		return max(t.floorMetAt, t.arrivedAt, m.upSince) + m.getLateTimeout()
	}
	recoveryTime := m.recoveryTime
	if m.HasNAT { // It was measured under the meters' retries, which stop soon after Timing.RetryLimit.
		remaining := m.Timing.Deadline - m.Timing.RetryLimit() - 3*m.Timing.RadioTimeout()
		recoveryTime = min(recoveryTime, max(recoveryTime*2/3, remaining))
	}
	delay := max(m.Timing.Deadline-recoveryTime, (2*m.Timing.Cutoff+m.Timing.Deadline)/3)
	delay = min(delay, m.Timing.WithholdDelay())
	return max(t.GetCloseTime()+delay, min(t.floorMetAt+m.GetTimeout(), t.getCountTime()))
}

// getQuietTime returns the time at which delayed reports count as having stopped. The later they
// have come, the longer is the wait: on a mesh, they are the meters whose routes heal one by one.
func (t *Total) getQuietTime() time.Duration {
	m, closeAt := t.epoch.mesh, t.GetCloseTime()
	quiet := min((t.arrivedAt-closeAt-m.Timing.Burst())/3, maxQuietTicks*m.Timing.Tick())
	if t.MeetsFloor() && t.isLate() { // Each missing meter can prolong the wait only once.
		quiet = min(quiet, lateQuietTicks*m.Timing.Tick())
		if m.HasNAT {
			quiet = min(quiet, m.getRetryPeriod()/retryGapDivisor)
		}
	}
	return max(t.arrivedAt+max(quiet, m.GetTimeout()), closeAt+m.Timing.Cutoff, t.getUnaskedEnd())
}

// advanceSeal seals a total that meets its floor if that is due, and otherwise returns the time of the next call.
func (t *Total) advanceSeal() (wakeAt time.Duration) {
	m := t.epoch.mesh
	if t.isLate() && !t.hasEnoughHolders() {
		return never
	}
	if t.CountMissing() == 0 {
		t.state = Sealed
		return never
	}
	if pauseEnd := t.getPauseEnd(); m.now < pauseEnd {
		return pauseEnd
	}
	if !t.isLate() && m.now >= t.GetLastSealTime() && t.isOverloaded() {
		t.isPostponed, t.lastRoundAt = true, never
		return t.advanceSeal()
	}
	lastAt := t.GetLastSealTime()
	sealAt := min(t.getQuietTime(), lastAt)
	if t.lastRoundAt == never {
		if roundAt := sealAt - m.GetTimeout()*5/4; m.now < roundAt {
			return roundAt
		}
		t.startLastRound()
		return t.advanceSeal()
	}
	if m.now < sealAt {
		return sealAt
	}
	// Without the meters' time, the cutoff may have passed only on wrong server clocks.
	if _, hasMeterTime := m.Clock.GetSampleTime(); !hasMeterTime {
		return never
	}
	if m.now >= lastAt && !t.awaitsLink(lastAt) || t.areMissingSilent() {
		t.state = Sealed
		return never
	}
	if m.now >= lastAt {
		return m.now + m.GetTimeout()
	}
	if retryEnd := t.getRetryEnd(); m.now < retryEnd {
		return min(retryEnd, lastAt)
	}
	if burstEnd := m.GetCloseTime(m.closedInterval) + m.getBurstEnd(); m.HasNAT && m.now < burstEnd {
		return min(burstEnd, lastAt)
	}
	return lastAt
}

// awaitsLink reports whether the link, and not a meter, is why reports are missing after lastAt. While it is down no
// seal meets the deadline, and while it is overloaded the requests for a late total wait behind other traffic.
func (t *Total) awaitsLink(lastAt time.Duration) bool {
	m := t.epoch.mesh
	if m.IsLinkDown() {
		return true
	} else if !t.isLate() || m.now >= lastAt+maxOverloadIntervals*m.Timing.Interval {
		return false
	}
	for meter := range t.iterateMissing {
		isRequestPending := meter.heap != nil || meter.isAsked
		if isRequestPending && !meter.isSilent() && !meter.isHead() && !t.hasNoReading(meter) {
			return true
		}
	}
	return false
}

// startLastRound asks every missing meter once more, and calls for evidence that the link works.
func (t *Total) startLastRound() {
	m := t.epoch.mesh
	t.lastRoundAt, t.isRoundInherited = m.now, false
	if t.getQuietTime() < t.GetLastSealTime() { // The last moment needs none.
		m.confirmLink()
	}
	for meter := range t.iterateMissing {
		meter.schedule(m.now)
	}
}

func (t *Total) areMissingSilent() bool {
	if t.epoch.mesh.answeredAt < t.lastRoundAt && !t.isRoundInherited {
		return false
	}
	for meter := range t.iterateMissing {
		if !t.isSilent(meter, t.lastRoundAt) {
			return false
		}
	}
	return true
}

// hasNoReading reports whether meter has said, after the burst, that it has no report.
func (t *Total) hasNoReading(meter *Meter) bool {
	return t.lacking.Contains(int(meter.Slot)) && t.rechecked.Contains(int(meter.Slot))
}

// forgetEarlyAnswers precedes a timeout. A meter that had no reading within the burst was not silent.
func (meter *Meter) forgetEarlyAnswers() {
	if t, _ := meter.findMissingTotal(); meter.timeoutCount == 0 && t != nil &&
		t.lacking.Contains(int(meter.Slot)) && !t.hasNoReading(meter) {
		meter.missCount = 0
	}
}

// isSilent reports whether waiting for meter is useless, by evidence no older than since.
func (t *Total) isSilent(meter *Meter, since time.Duration) bool {
	m := t.epoch.mesh
	// A slow link needs minutes to ask every dark meter silentMissCount times.
	switch isQuiet := t.isLate() && m.now-m.reportedAt > maxQuietTicks*m.Timing.Tick(); {
	case t.hasNoReading(meter):
		return true
	case t.isLate() && meter.missCount < darkMissCount &&
		meter.heardAt > t.GetCloseTime() && m.now < meter.getAbsenceTime():
		return false // A congested mesh loses four requests in a row to some live meters.
	case t.isLate() && m.now-meter.setupSeenAt < m.getLateTimeout():
		return false // On a full link, its key setup takes minutes, in which requests are lost too.
	case meter.checkedAt >= since && (meter.isSilent() || meter.missCount > 0 && isQuiet):
		return !t.isLate() || !t.awaitsRetries() || m.now >= t.getRetryEnd()
	}
	return meter.IsCutOff() && m.now >= t.getRetryEnd()
}

// hasEnoughHolders reports whether a recovery would probably finish. A late total stays withheld
// until then, instead of becoming overdue.
func (t *Total) hasEnoughHolders() bool {
	enrolledCount, liveCount := 0, 0
	for _, slot := range t.epoch.Committee {
		if meter := t.epoch.meters[slot]; t.enrolled.Contains(slot) {
			if enrolledCount++; meter.IsReachable() && (meter.isHeard || !meter.isSilent()) {
				liveCount++
			}
		}
	}
	return liveCount >= min(enrolledCount, t.epoch.Threshold+1)
}
