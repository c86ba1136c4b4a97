package collection

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// State is the stage of a total that has no final outcome.
type State uint8

// The states. A total can return from Suspended and Sealed to Collecting.
const (
	// Collecting asks for the missing reports.
	Collecting State = iota
	// Suspended is overdue and below the floor, and the center has its count. Only meters that
	// answer are asked.
	Suspended
	// Sealed waits for the center to freeze it, and takes reports until then.
	Sealed
	// Frozen has a fixed set, and needs only shares.
	Frozen
)

// Total is one neighborhood and interval.
type Total struct {
	Interval uint32

	epoch *Epoch
	state State
	// isAsking is false while reports arrive by themselves. isOverdue is as of the last Advance.
	isAsking, isOverdue bool

	// lacking holds the meters that have said that they have no report, and unusable those whose
	// report is left out.
	enrolled, reported, lacking, unusable slotset.Set
	enrolledCount, reportedCount          int
	requiredCount                         int

	// rechecked holds the meters that still had no report after the burst.
	rechecked slotset.Set

	// floorMetAt is never below the floor. arrivedAt is the time of the last delayed report.
	floorMetAt, arrivedAt time.Duration
	// lastRoundAt is the start of the last requests before the seal, or never.
	lastRoundAt time.Duration
	// isRoundInherited means that the previous leader began them, on a link that worked.
	isRoundInherited bool
	// arrivalTimes holds the times of the last reports. isPostponed means that they showed an overload at the
	// last moment for a seal.
	arrivalTimes []time.Duration
	isPostponed  bool
	// countedCount is the number of reports that the center was told at countedAt, or -1.
	countedCount int
	countedAt    time.Duration
	// mayHaveCount means that the total began after its cutoff, so that an earlier leader may have sent a count.
	mayHaveCount bool
}

// NewTotal returns a total without reports. requiredCount is the privacy floor.
func (e *Epoch) NewTotal(interval uint32, enrolled slotset.Set, requiredCount int) *Total {
	return &Total{
		Interval: interval, epoch: e, enrolled: enrolled, enrolledCount: enrolled.Count(), requiredCount: requiredCount,
		floorMetAt: never, arrivedAt: longAgo, lastRoundAt: never, countedCount: -1, countedAt: longAgo,
		mayHaveCount: e.mesh.now >= e.mesh.GetCloseTime(interval)+e.mesh.Timing.Cutoff,
	}
}

// GetState returns the state as of the last Advance.
func (t *Total) GetState() State { return t.state }

// GetReported returns the slots that have a report. The caller must not modify it.
func (t *Total) GetReported() slotset.Set { return t.reported }

// CountMissing returns the number of enrolled meters without a report.
func (t *Total) CountMissing() int { return t.enrolledCount - t.reportedCount }

// MeetsFloor reports whether enough meters have reported for a total.
func (t *Total) MeetsFloor() bool { return t.reportedCount >= t.requiredCount }

// MeetsFloorWithout reports whether the reports of the meters outside slots are enough for a total.
func (t *Total) MeetsFloorWithout(slots slotset.Set) bool {
	return t.reported.Subtract(slots).Count() >= t.requiredCount
}

// HasClockSteppedBack reports whether the deadline had passed on a clock that has since been corrected.
// What was concluded from the meters' answers is then void.
func (t *Total) HasClockSteppedBack() bool {
	m := t.epoch.mesh
	return t.isOverdue && t.state <= Suspended && m.now < t.GetCloseTime()+m.Timing.Deadline-m.Timing.RadioTimeout()
}

// IsAsking reports whether the missing reports are being requested.
func (t *Total) IsAsking() bool { return t.isAsking && t.state != Frozen }

// GetCloseTime returns the time at which the interval closes.
func (t *Total) GetCloseTime() time.Duration { return t.epoch.mesh.GetCloseTime(t.Interval) }

func (t *Total) hasBurstEnded() bool {
	return t.epoch.mesh.now >= t.GetCloseTime()+t.epoch.mesh.Timing.Burst()
}

func (t *Total) isMissing(slot int) bool {
	return !t.reported.Contains(slot) && t.enrolled.Contains(slot) && !t.unusable.Contains(slot) && t.state != Frozen
}

// iterateMissing yields the meters whose report may still come.
func (t *Total) iterateMissing(yield func(*Meter) bool) {
	for slot := range t.enrolled.Subtract(t.reported).All() {
		if !t.unusable.Contains(slot) && !yield(t.epoch.meters[slot]) {
			return
		}
	}
}

// AddStoredReport records a report that did not just arrive from its meter. slot has none yet.
func (t *Total) AddStoredReport(slot int) {
	t.reported.Add(slot)
	if t.reportedCount++; t.reportedCount == t.requiredCount {
		t.floorMetAt = t.epoch.mesh.now
	}
	if t.state == Suspended {
		t.state = Collecting
	}
}

// AddReport records a new report of an enrolled meter. isFirstAttempt means that the meter sent it
// unasked, as soon as it should.
func (t *Total) AddReport(slot int, isFirstAttempt bool) {
	m, meter := t.epoch.mesh, t.epoch.meters[slot]
	hasReturned := meter.missCount > silentMissCount && !t.MeetsFloor()
	t.AddStoredReport(slot)
	t.recordReturn(slot)
	t.addArrival()
	if m.reportedAt, meter.missCount = m.now, 0; !t.isOverdue {
		m.currentReportedAt = m.now
	}
	if t.isOverdue || hasReturned {
		t.epoch.resume()
	}
	if t.isOverdue && t.lacking.Contains(slot) { // The meter has recorded its backlog since it was asked.
		t.epoch.forgetLacking(slot)
	}
	// Behind a NAT, a meter that returns from an outage has not been asked, and makes its first attempt.
	isDelayed := !isFirstAttempt || meter.checkedAt > t.GetCloseTime() ||
		m.now-t.GetCloseTime() > max(m.Timing.Cutoff, m.getSpreadEnd())
	// A reading that was taken late says nothing of the link, so the seal waits for no others like it.
	isLateReading := t.lacking.Contains(slot) &&
		(isFirstAttempt || meter.checkedAt >= t.GetCloseTime()+m.Timing.Burst())
	if t.isOverdue || isDelayed && !isLateReading {
		sealAt := t.getQuietTime()
		// After one cutoff, the short backoff of a resumed epoch replaces further rounds. Each total of a
		// backlog would start one for each report, and their echoes would fill the link.
		needsRound := !t.MeetsFloor() || !t.isLate() || sealAt < t.floorMetAt+m.Timing.Cutoff
		if t.arrivedAt = m.now; needsRound && t.getQuietTime() > sealAt {
			t.lastRoundAt = never
		}
	}
	meter.schedule(m.now)
}

// RemoveReports leaves out the reports of slots, and stops asking for them.
func (t *Total) RemoveReports(slots slotset.Set) {
	t.unusable, t.reported = slotset.Unite(t.unusable, slots), t.reported.Subtract(slots)
	if t.reportedCount = t.reported.Count(); !t.MeetsFloor() {
		if t.floorMetAt = never; t.state == Sealed {
			t.state = Collecting
		}
	}
}

// Freeze records that the center has fixed the included set. Requests to dark meters may have let the window
// grow far beyond the number of shares that the link carries.
func (t *Total) Freeze() {
	for _, c := range t.epoch.collectors {
		if t.state != Frozen && c.window.Rate.IsLimit() {
			c.window.Size = c.window.GetProvenSize()
		}
	}
	t.state = Frozen
}

// Advance changes the state if that is due, and returns the next time at which it may change without
// any input.
func (t *Total) Advance() (wakeAt time.Duration) {
	m := t.epoch.mesh
	if t.state != Collecting {
		return never
	}
	wakeAt = never
	if !t.isOverdue {
		wakeAt = t.GetCloseTime() + m.Timing.Deadline
		if t.isOverdue = m.now >= wakeAt; t.isOverdue {
			// A reading may have been taken since the meter was asked.
			t.lacking, t.isAsking, wakeAt = nil, false, never
		}
	}
	if !t.isAsking {
		if askAt := t.getRequestTime(); m.now < askAt {
			m.scheduleHeads()
			return min(wakeAt, askAt)
		}
		t.isAsking = true
		t.askMissing()
		m.scheduleHeads()
	}
	switch {
	case t.MeetsFloor():
		if m.now < t.getFloorCountTime() {
			wakeAt = min(wakeAt, t.getFloorCountTime())
		}
		return min(wakeAt, t.advanceSeal())
	case t.isOverdue && t.countedCount == t.reportedCount:
		t.state = Suspended
	case m.now < t.getNextCountTime():
		return min(wakeAt, t.getNextCountTime())
	}
	return wakeAt
}

// getRequestTime returns the time from which the missing reports are requested: when the burst is over,
// nearly all have arrived, or none arrives, as when they go to a failed leader.
func (t *Total) getRequestTime() time.Duration {
	m, closeAt := t.epoch.mesh, t.GetCloseTime()
	gapEnd := max(m.currentReportedAt, closeAt+m.Timing.RadioTimeout()) + max(m.GetTimeout(), m.Timing.RadioTimeout())
	return min(closeAt+m.Timing.Burst(), t.floorMetAt, gapEnd)
}

// askMissing makes the missing meters due, in the order in which they would send unasked. That keeps a
// total's meters together, so that an overloaded link finishes whole totals.
func (t *Total) askMissing() {
	for meter := range t.iterateMissing {
		if !t.isOverdue || meter.heap == nil {
			meter.schedule(min(t.GetCloseTime()+time.Duration(meter.rank), t.epoch.mesh.now))
		} else {
			meter.schedule(meter.dueAt) // Its class may have changed.
		}
	}
}

// awaitsSilent reports whether a silent meter is asked for this total, although no meter has returned.
func (t *Total) awaitsSilent(meter *Meter) bool {
	return t.state == Collecting && (!t.isOverdue || t.lastRoundAt != never && meter.checkedAt < t.lastRoundAt)
}

// getCountTime returns the time from which a total below the floor is late, because not even a
// recovery without loss would meet the deadline any more.
func (t *Total) getCountTime() time.Duration {
	m := t.epoch.mesh
	return t.GetCloseTime() + max(min(m.Timing.WithholdDelay(), m.Timing.Deadline-m.recoveryTime/2), m.Timing.Cutoff)
}

// getNextCountTime puts the first count at the midpoint between cutoff and deadline. A total that meets
// its floor later may miss the deadline, as after a failover, and can then no longer be withheld.
func (t *Total) getNextCountTime() time.Duration {
	switch timing, countAt := t.epoch.mesh.Timing, t.getCountTime(); {
	case t.countedCount < 0:
		return min(t.GetCloseTime()+(timing.Cutoff+timing.Deadline)/2, countAt)
	case t.countedAt < countAt:
		return countAt
	default:
		return t.countedAt + timing.Cutoff
	}
}

// getFloorCountTime returns the time at which a total that meets its floor, and is not sealed, withdraws
// its count below the floor. The freeze usually does that sooner, without another entry in the ledger.
func (t *Total) getFloorCountTime() time.Duration {
	timing := t.epoch.mesh.Timing
	return max(t.floorMetAt, t.GetCloseTime()+timing.Deadline) + timing.Cutoff
}

// NeedsCount reports whether the center should be told the total's count: because it is below
// its floor, or because the center still has a count that is.
func (t *Total) NeedsCount() bool {
	now := t.epoch.mesh.now
	if t.MeetsFloor() {
		isCountStale := t.IsCountedBelowFloor() || t.countedCount < 0 && t.mayHaveCount
		return t.state == Collecting && isCountStale && now >= t.getFloorCountTime()
	}
	return t.state == Collecting && t.countedCount != t.reportedCount && now >= t.getNextCountTime()
}

// IsCountedBelowFloor reports whether the last count that the center has committed withholds the total.
func (t *Total) IsCountedBelowFloor() bool {
	return t.countedCount >= 0 && t.countedCount < t.requiredCount
}

// SetCounted records that the center has committed a count of reportedCount reports.
func (t *Total) SetCounted(reportedCount int) {
	t.countedCount, t.countedAt = reportedCount, t.epoch.mesh.now
}

// IsBehind reports whether the link, as opposed to dark meters, keeps the total from being published.
func (t *Total) IsBehind() bool {
	m := t.epoch.mesh
	return t.MeetsFloor() || t.state == Frozen || m.now-t.arrivedAt < m.GetTimeout()
}
