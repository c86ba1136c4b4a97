package collection

// What the requests and their answers show of a total's missing meters. total.DecideSeal reads it as total.Evidence.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/fog/total"
)

// Each bounds the gap between two delayed reports. It exceeds a silent meter's backoff, so that a meter that has
// returned is asked within it.
const maxIdleTicks, lateIdleTicks = liveness.MaxBackoffTicks + 4, liveness.ResumedBackoffTicks + 4

// maxOverloadIntervals bounds the time for which a late total waits for requests that the link has no room for.
const maxOverloadIntervals = 16

// AwaitsLink reports whether the link, and not a meter, is why reports are missing after lastAt. While it is down no
// seal meets the deadline, and while it is overloaded the requests for a late total wait behind other traffic.
func (t *TotalLink) AwaitsLink(lastAt time.Duration) bool {
	m := t.epoch.mesh
	if m.IsLinkDown() {
		return true
	} else if !t.IsLate() || m.now >= lastAt+maxOverloadIntervals*m.Timing.Interval {
		return false
	}
	for meter := range t.iterateMissing {
		isRequestPending := meter.entry.GetState() != scheduler.Idle
		if isRequestPending && !meter.isUnresponsive() && !meter.isHead() && !t.hasNoReading(meter) {
			return true
		}
	}
	return false
}

// GetBurstEnd implements total.Evidence.
func (t *TotalLink) GetBurstEnd() time.Duration {
	if m := t.epoch.mesh; m.HasNAT {
		return m.GetCloseTime(m.closedInterval) + m.getBurstEnd()
	}
	return minTime
}

// AreMissingSilent implements total.Evidence.
func (t *TotalLink) AreMissingSilent() bool {
	if startedAt, isInherited := t.GetFinalRound(); t.epoch.mesh.answeredAt < startedAt && !isInherited {
		return false
	}
	for meter := range t.iterateMissing {
		if !t.isAbsent(meter, t.getFinalRoundTime()) {
			return false
		}
	}
	return true
}

// hasNoReading reports whether meter has said, after the burst, that it has no report.
func (t *TotalLink) hasNoReading(meter *Meter) bool {
	return t.noReadingSlots.Contains(int(meter.Slot)) && t.recheckedSlots.Contains(int(meter.Slot))
}

// resetBurstMisses precedes a timeout. A meter that had no reading within the burst was not silent.
func (meter *Meter) resetBurstMisses() {
	if t, _ := meter.findMissingTotal(); meter.GetTimeoutCount() == 0 && t != nil &&
		t.noReadingSlots.Contains(int(meter.Slot)) && !t.hasNoReading(meter) {
		meter.liveness.ResetMisses()
	}
}

// isAbsent reports whether waiting for meter is useless, by evidence no older than since.
func (t *TotalLink) isAbsent(meter *Meter, since time.Duration) bool {
	m := t.epoch.mesh
	// A slow link needs minutes to ask every dark meter four times.
	switch isIdle := t.IsLate() && m.now-m.reportedAt > maxIdleTicks*m.Timing.Tick(); {
	case t.hasNoReading(meter):
		return true
	case t.IsLate() && meter.getState() < liveness.Dormant &&
		meter.liveness.GetLastReceiveTime() > t.GetCloseTime() && m.now < meter.getAbsenceTime():
		return false // A congested mesh loses four requests in a row to some live meters.
	case t.IsLate() && m.now-meter.liveness.GetKeySetupTime() < total.GetLateTimeout(m.Timing):
		return false // On a full link, its key setup takes minutes, in which requests are lost too.
	case meter.liveness.GetLastResultTime() >= since && (meter.isUnresponsive() || meter.getState() != liveness.Responsive && isIdle):
		return !t.IsLate() || !t.awaitsRetries() || m.now >= t.GetRetryEnd()
	}
	return meter.IsCutOff() && m.now >= t.GetRetryEnd()
}

// HasEnoughHolders reports whether a recovery would probably finish. A late total stays withheld
// until then, instead of becoming overdue.
func (t *TotalLink) HasEnoughHolders() bool {
	enrolledCount, liveCount := 0, 0
	for _, slot := range t.epoch.Committee {
		if meter := t.epoch.meters[slot]; t.IsEnrolled(slot) {
			if enrolledCount++; meter.isExpected() && (meter.liveness.HasReceivedSinceTimeout() || !meter.isUnresponsive()) {
				liveCount++
			}
		}
	}
	return liveCount >= min(enrolledCount, t.epoch.Threshold+1)
}
