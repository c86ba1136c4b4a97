package collection

// A meter that got no manifest for lack of the center makes no attempt until its next reading. Behind a NAT it
// cannot be asked either, so totals wait for it instead of leaving it out.

import "time"

// HandleManifestRequest records whether the reply to the meter is a manifest, which ends its pause.
func (meter *Meter) HandleManifestRequest(isWithheld bool) {
	e, m := meter.Epoch, meter.Epoch.mesh
	if delete(e.unpausedAt, meter.Slot); !isWithheld && m.HasNAT {
		e.unpausedAt[meter.Slot] = m.now
	}
}

// GetPauseEnd returns the time by which every missing meter has ended its pause toward this leader, or a past time.
func (t *TotalLink) GetPauseEnd() time.Duration {
	end, e, m := t.getMinorityWaitEnd(), t.epoch, t.epoch.mesh
	for interval := m.closedInterval + 2; m.HasNAT; interval-- {
		readingEnd := m.GetCloseTime(interval) + m.Timing.Burst() + m.Timing.Cutoff
		if readingEnd <= m.now {
			break
		}
		if interval == t.Interval && !t.IsLate() { // The pause ends with this total's reading, so it costs no time.
			readingEnd = min(readingEnd, t.GetLastSealTime())
		}
		for meter := range t.iterateMissing {
			if t.hasNoReading(meter) || !e.source.MayBePaused(int(meter.Slot), interval) {
				continue
			}
			unpausedAt, found := e.unpausedAt[meter.Slot]
			if !found || unpausedAt < m.GetCloseTime(interval-1) {
				return max(end, readingEnd)
			}
			end = max(end, min(readingEnd, unpausedAt+m.getRetryTime()))
		}
	}
	return end
}
