package collection

// What the requests and their answers show of a total's missing meters. total.DecideSeal reads it as total.Evidence.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/fog/total"
)

// Each bounds the gap between two delayed reports. It exceeds an unresponsive meter's backoff, so that one that has
// returned is asked within it.
const maxIdleTicks, lateIdleTicks = liveness.MaxBackoffTicks + 4, liveness.ResumedBackoffTicks + 4

// maxOverloadTime bounds the time for which a late total waits for requests that the link has no room for.
const maxOverloadTime = 4 * time.Hour

// AwaitsLink reports whether the link, and not a meter, is why reports are missing after lastAt. While it is down no
// seal meets the deadline, and while it is overloaded the requests for a late total wait behind other traffic.
func (t *TotalLink) AwaitsLink(lastAt time.Duration) bool {
	m := t.epoch.mesh
	if m.IsLinkDown() {
		return true
	} else if !t.IsLate() || m.now >= lastAt+m.Timing.ScalePeriod(maxOverloadTime) {
		return false
	} else if endAt, found := m.policy.FindRunEnd(t); found && m.now < endAt {
		return true
	}
	for meter := range t.iterateMissing {
		// Behind a NAT, the leader's delay may have cost a request its binding. It then waits for the next datagram.
		isRequestPending := meter.entry.GetState() != scheduler.Idle ||
			m.delayedAt > t.GetCloseTime() && !meter.IsReachable() && t.hasRecentContact(meter)
		if isRequestPending && !meter.isUnresponsive() && !meter.head.isActive() && !t.hasNoReading(meter) {
			return true
		}
	}
	return false
}

// HasJustResumed implements total.Evidence. An outage that began after the cutoff has left time for the requests.
func (t *TotalLink) HasJustResumed() bool {
	const timeoutCount = 5
	m, resumedAt := t.epoch.mesh, t.GetFloorTime()
	if m.downSince < t.GetCloseTime()+m.Timing.Cutoff {
		resumedAt = max(resumedAt, m.upSince)
	}
	timeout := m.GetTimeout()
	if m.policy.NeedsBinding() { // The meters' retries do not depend on the timeout of a request.
		timeout = min(timeout, m.Timing.RadioTimeout())
	}
	return m.now < resumedAt+max(timeoutCount*timeout, m.Timing.RadioTimeout())
}

// GetBurstEnd implements total.Evidence.
func (t *TotalLink) GetBurstEnd() time.Duration { return t.epoch.mesh.policy.GetBurstEnd() }

// GetRetryEnd implements total.Evidence.
func (t *TotalLink) GetRetryEnd() time.Duration { return t.epoch.mesh.policy.GetRetryEnd(t) }

// GetPauseEnd implements total.Evidence.
func (t *TotalLink) GetPauseEnd() time.Duration {
	m := t.epoch.mesh
	return max(m.policy.GetPauseEnd(t), m.policy.GetRouteWaitEnd(t, m.firstContactAt))
}

// GetOldestOpenInterval implements linkmode.Total.
func (t *TotalLink) GetOldestOpenInterval() uint32 {
	oldest := t.Interval
	for _, other := range t.epoch.Totals {
		oldest = min(oldest, other.Interval)
	}
	return oldest
}

// AreMissingSilent implements total.Evidence.
func (t *TotalLink) AreMissingSilent() bool {
	if startedAt, isInherited := t.GetFinalRound(); t.epoch.mesh.answeredAt < startedAt && !isInherited {
		return false
	}
	for meter := range t.iterateMissing {
		isInTransit := t.usesTree(meter) && !meter.IsCutOff() && !meter.collector.isDrained()
		if isInTransit || !t.isAbsent(meter, t.getFinalRoundTime()) {
			return false
		}
	}
	return !t.awaitsKeySetup()
}

// hasNoReading reports whether meter has said, after the burst, that it has no report.
func (t *TotalLink) hasNoReading(meter *Meter) bool {
	return t.noReadingSlots.Contains(int(meter.Slot)) && t.recheckedSlots.Contains(int(meter.Slot))
}

// resetBurstMisses precedes a timeout. The misses of a meter that has answered within the burst, before its reading,
// must not count toward Unresponsive, or a single lost request would leave it out.
func (meter *Meter) resetBurstMisses() {
	if t, _ := meter.findMissingTotal(); meter.GetTimeoutCount() == 0 && t != nil &&
		t.noReadingSlots.Contains(int(meter.Slot)) && !t.hasNoReading(meter) {
		meter.liveness.ResetMisses()
	}
}

// isAbsent reports whether waiting for meter is useless, by results of requests no older than since.
func (t *TotalLink) isAbsent(meter *Meter, since time.Duration) bool {
	m := t.epoch.mesh
	if t.hasNoReading(meter) {
		return true
	} else if meter.isUploadingOffsets() || t.IsLate() && t.hasRecentContact(meter) {
		return false
	} else if t.IsLate() && m.now < m.policy.GetAnnouncementEnd(t) {
		return false
	} else if t.isChecked(meter) {
		return true
	}
	// A slow link needs minutes to make every absent meter Unresponsive. Once reports have stopped, one miss does.
	minState := liveness.Unresponsive
	if t.IsLate() && m.now-m.reportedAt > maxIdleTicks*m.Timing.Tick() {
		minState = liveness.Suspected
	}
	if meter.liveness.GetLastResultTime() < since || meter.getState() < minState {
		// The live meters of a collapsed collector get no requests either, but a late total can wait for its recovery.
		isCollapsed := t.IsLate() && meter.collector != nil && meter.collector.mayBeCollapsed()
		return meter.IsCutOff() && !isCollapsed && m.now >= t.GetRetryEnd()
	}
	awaitsRetries := t.IsLate() && m.policy.MayMissRequests(t.GetCloseTime()+m.Timing.Cutoff)
	return !awaitsRetries || m.now >= t.GetRetryEnd()
}

// awaitsKeySetup reports whether over 2% of the total's meters are alive, and about to get the keys for their reports.
// Their answers without one count as misses meanwhile. Fewer, such as meters that rejoin, delay no total.
// See journal/bugs/collection/seal-omits-meter-in-key-setup.md.
func (t *TotalLink) awaitsKeySetup() bool {
	m, count := t.epoch.mesh, 0
	for meter := range t.iterateMissing {
		isActive := meter.liveness.GetKeySetupStepTime() > max(t.GetCloseTime(), m.now-m.Timing.MaxBackoff())
		if isActive && !t.hasNoReading(meter) {
			count++
		}
	}
	return 50*count > t.CountEnrolled()
}

// hasRecentContact reports whether a late total waits for meter despite its misses. A congested mesh loses four
// requests in a row to some live meters, and a key setup on it takes minutes.
func (t *TotalLink) hasRecentContact(meter *Meter) bool {
	m, lastReceivedAt := t.epoch.mesh, meter.liveness.GetLastReceiveTime()
	timeout := total.GetLateTimeout(m.Timing)
	if m.now-meter.liveness.GetKeySetupTime() < timeout {
		return true
	} else if meter.getState() >= liveness.Dormant || lastReceivedAt <= t.GetCloseTime() {
		return false
	} else if meter.collector == nil {
		return m.now < lastReceivedAt+timeout
	}
	return m.now < m.policy.GetAbsenceTime(meter.collector.getLoad(), lastReceivedAt, timeout)
}

// HasEnoughHolders reports whether a recovery would probably finish. A late total stays withheld
// until then, instead of becoming overdue.
func (t *TotalLink) HasEnoughHolders() bool {
	enrolledCount, liveCount := 0, 0
	for _, slot := range t.epoch.Committee {
		if meter := t.epoch.meters[slot]; t.IsEnrolled(slot) {
			mayBeAlive := meter.liveness.HasReceivedSinceTimeout() || !meter.isUnresponsive()
			if enrolledCount++; meter.isExpected() && mayBeAlive {
				liveCount++
			}
		}
	}
	return liveCount >= min(enrolledCount, t.epoch.Threshold+1)
}
