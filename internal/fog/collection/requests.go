package collection

// Which reports a meter is asked for, and when.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// findMissingTotal returns the most urgent total for which to ask the meter, and its index in Epoch.Totals. A current
// total for which the meter has said that it has no reading yet comes last, except for one request after the burst.
func (meter *Meter) findMissingTotal() (found *TotalLink, foundIndex int) {
	e, slot := meter.Epoch, int(meter.Slot)
	isOffline := meter.getState() == liveness.Offline && !meter.liveness.HasReceivedSinceTimeout() && !e.isResumed()
	for index, t := range e.iterateByUrgency {
		switch {
		case !t.IsRequesting() || !t.IsMissing(slot) || isOffline && !t.needsOfflineRequest(meter):
		case e.mesh.IsBacklog(t.Interval) && e.mesh.now < e.mesh.GetBacklogStartTime():
			return found, foundIndex
		case found != nil && e.mesh.IsBacklog(t.Interval) && found.hasBurstEnded() &&
			!found.recheckedSlots.Contains(slot):
			// A long backlog would otherwise delay that request until found had been sealed without the reading.
			return found, foundIndex
		case !t.noReadingSlots.Contains(slot) && (!e.mesh.IsBacklog(t.Interval) || e.source.CanStore(t.Interval)):
			return t, index
		case found == nil && !t.IsOverdue() && t.IsCollecting():
			found, foundIndex = t, index
		}
	}
	return found, foundIndex
}

// schedule queues the meter's next report request for dueAt, unless one is in flight or none is needed.
func (meter *Meter) schedule(dueAt time.Duration) {
	if meter.entry.Dequeue(); meter.entry.GetState() == scheduler.InFlight {
		return
	}
	if t, _ := meter.findMissingTotal(); t != nil && meter.IsReachable() {
		dueAt = max(dueAt, t.getRequestStart(meter), t.getBurstWait(meter))
		meter.collector.QueueRequest(&meter.entry, meter.selectClass(t), dueAt)
	}
}

// selectClass returns the class of the request for t.
func (meter *Meter) selectClass(t *TotalLink) scheduler.Class {
	isResponsive := meter.getState() == liveness.Responsive
	hasTimedOut := !isResponsive && !meter.liveness.HasReceivedSinceTimeout()
	switch {
	case hasTimedOut && t.IsOverdue() && !t.MeetsFloor() && !meter.Epoch.isResumed():
		return scheduler.ClassProbes
	case meter.Epoch.mesh.IsBacklog(t.Interval) || t.hasNoReading(meter) || t.isProbablyDark():
		return scheduler.ClassBacklog
	case isResponsive:
		return scheduler.ClassReports
	case hasTimedOut && meter.collector.prefersOffsetsRequests():
		return scheduler.ClassBacklog
	}
	return scheduler.ClassRetries
}

// requestReports requests the newest run of reports that the fog lacks.
func (meter *Meter) requestReports() {
	e := meter.Epoch
	t, index := meter.findMissingTotal()
	if t == nil || !meter.IsReachable() {
		return
	} else if e.mesh.now < t.getRequestStart(meter) {
		meter.schedule(e.mesh.now)
		return
	} else if meter.isPolled(t.Interval) || t.leavesToTree(meter) {
		meter.schedule(e.mesh.now + e.mesh.Timing.Tick())
		return
	}
	body := wire.ReportRequest{Interval: t.Interval, OwnCount: uint8(meter.countMissingRun(e.Totals[index:]))}
	if body.Interval == e.mesh.closedInterval {
		meter.addRelayedRange(&body)
	}
	r := scheduler.Request{Kind: scheduler.KindReports, Interval: body.Interval, OwnCount: body.OwnCount}
	body.Sequence = meter.startRequest(r, meter.getRequestCost(t, body.OwnCount))
	t.paceSample(meter)
	e.source.SendRequest(meter, body)
	if meter.needsDuplicateRequest(t) {
		e.source.SendRequest(meter, body)
	}
}

// getRequestCost returns the part of the window that a request for reportCount reports, from t backward, holds until
// its answer or its timeout.
func (meter *Meter) getRequestCost(t *TotalLink, reportCount uint8) float64 {
	const dormantCost = 0.25
	// A run costs as much as its reports, because long frames collide far more often than short ones.
	cost, e := max(float64(reportCount)-1, 1), meter.Epoch
	switch state := meter.getState(); {
	case state >= liveness.Dormant && !meter.liveness.HasReceivedSinceTimeout() && !e.isResumed() && e.mesh.HasHeads():
		// The window of a relayed mesh has 1 to 4 requests, so each dead meter would close the link for a timeout.
		return dormantCost
	case state != liveness.Responsive && !t.IsOverdue():
		// The meter is probably absent, and its request would hold the full cost for a timeout.
		return meter.collector.DiscountUrgent(cost)
	}
	return cost
}

// needsDuplicateRequest reports whether the loss of this request would leave the meter out of t, because the cutoff is
// near and no retry would follow. In a storm, with over 2% missing, the copies would cost too much airtime.
func (meter *Meter) needsDuplicateRequest(t *TotalLink) bool {
	m := meter.Epoch.mesh
	if !meter.liveness.IsNextMissDecisive() || t.IsOverdue() {
		return false
	}
	return 50*t.CountMissing() <= t.CountEnrolled() && m.now+2*m.GetTimeout() >= t.GetCloseTime()+m.Timing.Cutoff
}

// countMissingRun returns for how many consecutive intervals, from that of totals[0] backward, one answer should bring
// reports. A report of the last interval travels alone, so that no backlog delays it.
func (meter *Meter) countMissingRun(totals []*TotalLink) int {
	e, count := meter.Epoch, 1
	if !e.mesh.IsBacklog(totals[0].Interval) {
		return count
	}
	for limit := min(len(totals), wire.GetMaxOwnCount(e.ReportSize)); count < limit; count++ {
		t := totals[count]
		isConsecutive := t.Interval+uint32(count) == totals[0].Interval
		if !isConsecutive || !t.IsMissing(int(meter.Slot)) || !e.source.CanStore(t.Interval) {
			break
		}
	}
	return count
}

// addMiss records a request that brought no report, and schedules the next. hasAnswered is that of liveness.Miss.
func (meter *Meter) addMiss(hasAnswered bool) {
	m := meter.Epoch.mesh
	meter.liveness.RecordMiss(m.now)
	tickCount := meter.liveness.GetBackoffTicks(liveness.Miss{
		HasAnswered: hasAnswered, IsLinkLossy: meter.isLinkLossy(), IsResumed: meter.Epoch.isResumed(),
		Slot: meter.Slot,
	})
	switch {
	case tickCount > 0 || meter.describeSender(meter.rank).RetriesDeferred:
		meter.schedule(m.now + time.Duration(tickCount)*m.Timing.Tick())
	default: // A deferred meter's route is repaired later, so its retry precedes the others to meet the same seal.
		meter.schedule(m.now - meter.getDeferral())
	}
}

// getBurstWait returns the time before which a request to meter would collapse a link that the unasked reports fill,
// as after a failover in the burst. One meter in probeStride is exempt, so that a failed gateway is found meanwhile.
func (t *TotalLink) getBurstWait(meter *Meter) time.Duration {
	const probeStride = 16
	m, c := t.epoch.mesh, meter.collector
	if !m.Timing.IsMultihop() || meter.rank%probeStride == 0 ||
		m.policy.GetDeferral(c.getLoad(), linkmode.Sender{}) == 0 {
		return minTime
	}
	return t.GetCloseTime() + m.Timing.Burst() + time.Duration(t.getRequestPosition(meter))
}

func (meter *Meter) getDeferral() time.Duration {
	if c := meter.collector; c != nil {
		return c.mesh.policy.GetDeferral(c.getLoad(), meter.describeSender(meter.rank))
	}
	return 0
}
