package collection

// The inputs and the effects of deployment.RetryRun behind a NAT. See journal/nat-overload.md.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// HasOverloadSchedule returns the meter's Ack.IsOverloaded. Such a meter gets its outcome with its next receipt.
func (meter *Meter) HasOverloadSchedule() bool {
	return meter.Epoch.mesh.policy.AssignsOverloadSpread() && meter.supportsOverload()
}

// NeedsIncludedCount reports whether an ack should save the meter its polls for earlier outcomes. It should behind a
// NAT on any link that has been at its capacity, as an overloaded one has.
func (meter *Meter) NeedsIncludedCount() bool {
	c := meter.collector
	return c != nil && c.mesh.policy.NeedsBinding() && c.HasQueued() && meter.supportsOverload()
}

func (meter *Meter) supportsOverload() bool {
	return meter.Epoch.source.GetCapabilities(int(meter.Slot)).Has(wire.CapabilityOverload)
}

// AwaitsOnlyRetryRuns implements linkmode.Total.
func (t *TotalLink) AwaitsOnlyRetryRuns() bool {
	for slot := range t.IterateAwaited {
		if !t.epoch.meters[slot].supportsOverload() {
			return false
		}
	}
	return true
}

// GetNewestFloorTime implements linkmode.Total.
func (t *TotalLink) GetNewestFloorTime() time.Duration {
	if newest := t.epoch.FindTotal(t.epoch.mesh.closedInterval); newest != nil && newest.IsCollecting() {
		return newest.GetFloorTime()
	}
	return minTime
}

// CountSlots implements linkmode.Total.
func (t *TotalLink) CountSlots() int { return len(t.epoch.meters) }

// GetQuietTime implements linkmode.Total.
func (t *TotalLink) GetQuietTime() time.Duration {
	if index := len(t.arrivalTimes) - 1 - t.CountEnrolled()/200; index >= 0 {
		return t.arrivalTimes[index]
	}
	return minTime
}

// estimateRunSealTime is estimateSealTime for a total whose missing meters retry until runEndAt. If the previous totals
// were complete, this one may be so after the first or second window of a run.
func (t *TotalLink) estimateRunSealTime(runEndAt time.Duration) time.Duration {
	const completeCount = 8
	m := t.epoch.mesh
	runEndAt -= m.Timing.KeepalivePeriod() // The last windows are nearly empty, and those bindings last until the seal.
	if t.CountMissing() == 0 {
		return m.now
	} else if t.Interval <= t.epoch.incompleteInterval+completeCount {
		return runEndAt
	}
	for _, run := range m.Timing.ListRetryRuns(m.policy.GetOverloadSpread()) {
		for _, offset := range []time.Duration{run.GetWindowStart(1), run.GetWindowStart(2), run.GetEnd()} {
			if m.now < m.closedAt+offset {
				return min(m.closedAt+offset, runEndAt)
			}
		}
	}
	return runEndAt
}
