package collection

import (
	"time"

	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// TotalLink connects one total to the meters of its epoch. It implements total.Link, and holds only what requests and
// arrivals have shown. The total's reports and state belong to Total.
type TotalLink struct {
	*total.Total
	epoch *Epoch
	// noReadingSlots holds the meters that have said that they have no report, and recheckedSlots those that have said
	// so after the burst.
	noReadingSlots, recheckedSlots slotset.Set
	// darkCount is the number of meters that have had their first timeout since the last report.
	darkCount int
	// arrivalTimes holds the times of the last reports.
	arrivalTimes []time.Duration
}

// OpenTotal returns a new total on the link of e. It sets config.Conditions and config.Link.
func (e *Epoch) OpenTotal(config total.Config) *TotalLink {
	t := &TotalLink{epoch: e}
	config.Conditions, config.Link = e.mesh, t
	t.Total = total.New(config)
	return t
}

func (t *TotalLink) hasBurstEnded() bool {
	return t.epoch.mesh.now >= t.GetCloseTime()+t.epoch.mesh.Timing.Burst()
}

// iterateMissing yields the meters whose report may still come.
func (t *TotalLink) iterateMissing(yield func(*Meter) bool) {
	for slot := range t.IterateMissingSlots {
		if !yield(t.epoch.meters[slot]) {
			return
		}
	}
}

// HandleReport implements total.Link.
func (t *TotalLink) HandleReport(slot int, isFirstAttempt, wasBelowFloor bool) (isDelayed bool) {
	m, meter := t.epoch.mesh, t.epoch.meters[slot]
	hasReturned := t.showsReturn(meter, wasBelowFloor)
	m.policy.RecordReport(t, slot)
	t.addArrival()
	m.countReport(meter)
	t.setDarkCount(0)
	meter.liveness.ResetMisses()
	// On a single channel, the retries of meters that have just returned do not show that the burst continues.
	isOutsideBurst := !isFirstAttempt && !t.IsRequesting() && m.isSingleHop()
	if m.reportedAt = m.now; !t.IsOverdue() && !isOutsideBurst {
		m.currentReportedAt = m.now
	}
	if hasReturned {
		t.epoch.resume()
	}
	if t.IsOverdue() && t.noReadingSlots.Contains(slot) { // The meter has recorded its backlog since it was asked.
		t.epoch.clearNoReading(slot)
	}
	// Behind a NAT, a meter that returns from an outage has not been asked, and makes its first attempt.
	isDelayed = !isFirstAttempt || meter.liveness.GetLastResultTime() > t.GetCloseTime() ||
		m.now-t.GetCloseTime() > max(m.Timing.Cutoff, m.policy.GetSpreadEnd())
	// A reading that was taken late says nothing of the link, so the seal waits for no others like it.
	isLateReading := t.noReadingSlots.Contains(slot) &&
		(isFirstAttempt || meter.liveness.GetLastResultTime() >= t.GetCloseTime()+m.Timing.Burst())
	meter.schedule(m.now)
	return t.IsOverdue() || isDelayed && !isLateReading
}

// showsReturn reports whether the report of meter suggests that the absent meters are back. The backlog of a center
// outage on a relayed mesh does not: it comes from responsive meters, and must not cancel the misses of dead ones.
func (t *TotalLink) showsReturn(meter *Meter, wasBelowFloor bool) bool {
	if t.IsOverdue() && (!t.epoch.mesh.HasHeads() || meter.isUnresponsive() || t.epoch.isResumed()) {
		return true
	}
	return wasBelowFloor && meter.liveness.HasMissedAfterBackoff()
}

// HandleDeadline implements total.Link. A meter may have taken its reading since it said that it had none.
func (t *TotalLink) HandleDeadline() { t.noReadingSlots = nil }

// PrepareShares implements total.Link.
func (t *TotalLink) PrepareShares() {
	for meter := range t.iterateMissing {
		meter.omittedInterval = max(meter.omittedInterval, t.Interval)
		t.epoch.incompleteInterval = max(t.epoch.incompleteInterval, t.Interval)
	}
	for _, c := range t.epoch.collectors {
		c.ShrinkToProvenSize(c.getCarriedWindow())
	}
}

// RequestHeads implements total.Link.
func (t *TotalLink) RequestHeads() { t.epoch.mesh.scheduleHeads() }

// RequestMissing implements total.Link. It makes the missing meters due, in the order in which they would send unasked.
// That keeps a total's meters together, so that an overloaded link finishes whole totals.
func (t *TotalLink) RequestMissing() {
	for meter := range t.iterateMissing {
		if !t.IsOverdue() || !meter.isQueued() {
			meter.schedule(min(t.GetCloseTime()+time.Duration(t.getRequestPosition(meter)), t.epoch.mesh.now))
		} else {
			meter.schedule(meter.entry.GetDueTime()) // Its class may have changed.
		}
	}
	t.RequestHeads()
}

// getRequestPosition returns the meter's position in the order of first requests. After an outage only a request
// confirms a meter's roster. One that has just had a request for its backlog therefore comes last: its report
// can travel in a bundle, while each of the others needs an exchange of its own.
func (t *TotalLink) getRequestPosition(meter *Meter) uint32 {
	resultAt, closeAt := meter.liveness.GetLastResultTime(), t.GetCloseTime()
	isRecent := closeAt-t.epoch.mesh.Timing.Deadline < resultAt && resultAt < closeAt
	isConfirmed := isRecent && meter.liveness.GetLastReceiveTime() >= resultAt
	if isConfirmed && meter.collector != nil && len(t.epoch.Totals) > 1 {
		return meter.rank + uint32(meter.collector.MeterCount)
	}
	return meter.rank
}

// RequestFinalRound implements total.Link.
func (t *TotalLink) RequestFinalRound(needsEcho bool) {
	if needsEcho {
		t.epoch.mesh.confirmLink()
	}
	for meter := range t.iterateMissing {
		meter.schedule(t.epoch.mesh.now)
	}
}

func (t *TotalLink) getFinalRoundTime() time.Duration {
	startedAt, _ := t.GetFinalRound()
	return startedAt
}

// needsOfflineRequest reports whether an Offline meter gets a request for this total: before the deadline, or once in
// the final round. More would fill the link with requests to meters that have been removed.
func (t *TotalLink) needsOfflineRequest(meter *Meter) bool {
	roundAt := t.getFinalRoundTime()
	return t.IsCollecting() && (!t.IsOverdue() || roundAt != never && meter.liveness.GetLastResultTime() < roundAt)
}

// IsBehind reports whether the link, as opposed to dark meters, keeps the total from being published.
func (t *TotalLink) IsBehind() bool {
	m := t.epoch.mesh
	return t.MeetsFloor() || t.IsFrozen() || m.now-t.GetDelayedReportTime() < m.GetTimeout()
}
