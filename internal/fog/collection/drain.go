package collection

// A backlog beyond the fog's memory is fetched in parts, each once the previous one is settled. Behind a NAT a
// part must not wait again for the meters that have not returned.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/total"
)

// drain is what an Epoch behind a NAT knows of its meters' returns.
type drain struct {
	// newestIntervals holds, by slot, the newest interval of which a report has arrived.
	newestIntervals map[int]uint32
	// returnedAt is the last time at which a report ended the absence of its meter.
	returnedAt time.Duration
}

func newDrain() drain {
	return drain{newestIntervals: map[int]uint32{}, returnedAt: minTime}
}

// recordReturn follows a new report. One that is older than another from slot shows no return.
func (t *TotalLink) recordReturn(slot int) {
	m, d := t.epoch.mesh, &t.epoch.drain
	if newest := d.newestIntervals[slot]; m.HasNAT && t.Interval > newest {
		if d.newestIntervals[slot] = t.Interval; t.IsOverdue() || t.Interval > newest+1 {
			d.returnedAt = m.now
		}
	}
}

// getReturnTime returns the time at which the meters returned with which the total meets its floor.
func (t *TotalLink) getReturnTime() time.Duration {
	if m := t.epoch.mesh; m.HasNAT && m.IsBacklog(t.Interval) && t.MeetsFloor() {
		return min(t.GetFloorTime(), t.epoch.drain.returnedAt)
	}
	return t.GetFloorTime()
}

// getAbsenceTime returns the time from which a meter that has been heard counts as absent. Behind a NAT, one whose
// report the fog could not store sends again only with its next reading.
func (meter *Meter) getAbsenceTime() time.Duration {
	m := meter.Epoch.mesh
	absentAt := meter.liveness.GetLastReceiveTime() + total.GetLateTimeout(m.Timing)
	if !m.HasNAT || meter.collector == nil {
		return absentAt
	}
	burstEnd := m.GetCloseTime(m.Timing.IntervalAt(m.origin.Add(meter.liveness.GetLastReceiveTime()))) + m.getBurstEnd()
	// A fast link queues too, under the share requests of a backlog.
	if c := meter.collector; c.HasQueued() && max(c.GetRoundTime(), c.getPollTime()) > m.Timing.Burst()/2 {
		return max(absentAt, burstEnd)
	}
	return burstEnd
}

// IsNeededForDrain reports whether the meter should keep its binding open, because it will be asked for a later part.
func (meter *Meter) IsNeededForDrain() bool {
	e, m, slot := meter.Epoch, meter.Epoch.mesh, int(meter.Slot)
	isDraining := m.now < e.resumedUntil+m.Timing.Cutoff || !m.IsOverdue(m.closedInterval)
	hasUnfetchedReport, hasRecoverableTotal := false, false
	for _, t := range e.Totals {
		if isDraining && m.IsBacklog(t.Interval) {
			hasUnfetchedReport = hasUnfetchedReport || t.IsMissing(slot) && !t.noReadingSlots.Contains(slot)
			hasRecoverableTotal = hasRecoverableTotal || t.MeetsFloor()
		}
	}
	return hasUnfetchedReport && (hasRecoverableTotal || e.isResumed())
}
