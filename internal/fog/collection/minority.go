package collection

// Until a majority of the replicas has answered a leader, its predecessor may still give receipts, which silence the
// meters behind a NAT. That one lacks the center, so they come for a manifest once its horizon has passed.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// getMinorityWaitEnd returns the time by which every missing meter that is alive has called this leader, or a past
// time once a majority has answered it.
func (t *TotalLink) getMinorityWaitEnd() time.Duration {
	end, e, m := minTime, t.epoch, t.epoch.mesh
	if !m.HasNAT || e.source.HasFencedMajority() {
		return end
	} else if !e.source.MayLackReceiptedReports(t.Interval) {
		return t.getRecentMeterWaitEnd()
	}
	contactPeriod := (roster.MinLead + 1) * m.Timing.Interval
	for meter := range t.iterateMissing {
		if !t.hasNoReading(meter) {
			end = max(end, max(meter.liveness.GetLastReceiveTime(), e.createdAt)+contactPeriod)
		}
	}
	// A faulty meter could call for ever without a report.
	return min(end, max(t.GetCloseTime(), e.createdAt)+2*contactPeriod)
}

// getRecentMeterWaitEnd returns the end of the next burst if a missing meter has called since the previous close, or
// a past time. Most of its retries go to replicas that cannot pass them on.
func (t *TotalLink) getRecentMeterWaitEnd() time.Duration {
	m := t.epoch.mesh
	for meter := range t.iterateMissing {
		if !t.hasNoReading(meter) && meter.liveness.GetLastReceiveTime() >= m.GetCloseTime(t.Interval-1) {
			return m.GetCloseTime(t.Interval+1) + m.getBurstEnd()
		}
	}
	return minTime
}
