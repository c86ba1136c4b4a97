package collection

// Until a majority of the replicas has answered a leader, its predecessor may still give receipts, which silence the
// meters behind a NAT. That one lacks the center, so they come for a manifest once its horizon has passed.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// getMinorityWaitEnd returns the time by which every missing meter that is alive has called this leader, or a past
// time if no predecessor can give receipts.
func (t *Total) getMinorityWaitEnd() time.Duration {
	end, e, m := longAgo, t.epoch, t.epoch.mesh
	if !m.HasNAT || !e.source.MayLackReceiptedReports(t.Interval) {
		return end
	}
	contactPeriod := (roster.MinLead + 1) * m.Timing.Interval
	for meter := range t.iterateMissing {
		if !t.hasNoReading(meter) {
			end = max(end, max(meter.heardAt, e.createdAt)+contactPeriod)
		}
	}
	// A faulty meter could call for ever without a report.
	return min(end, max(t.GetCloseTime(), e.createdAt)+2*contactPeriod)
}
