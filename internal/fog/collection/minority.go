package collection

// Behind a NAT, a meter that is silent toward a leader without a majority may be sending to the other replicas, and
// may have their receipt. If they lack the center, it comes for a manifest once their horizon has passed.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// getMinorityWaitEnd returns the time by which every missing meter that is alive has called this leader, or a past
// time if the leader has a majority.
func (t *Total) getMinorityWaitEnd() time.Duration {
	end, e, m := longAgo, t.epoch, t.epoch.mesh
	if !m.HasNAT || e.source.HasMajority() {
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
