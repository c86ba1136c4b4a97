package collection

// A meter that got no manifest for lack of the center makes no attempt until its next reading. Behind a NAT it
// cannot be asked either, so totals wait for it instead of leaving it out.

import "time"

// HandleManifestRequest records whether the reply to the meter is a manifest.
func (meter *Meter) HandleManifestRequest(isWithheld bool) {
	e, m := meter.Epoch, meter.Epoch.mesh
	if until, found := e.pausedUntil[meter.Slot]; found && !isWithheld {
		e.pausedUntil[meter.Slot] = min(until, m.now+m.getRetryTime())
	} else if isWithheld && m.HasNAT {
		if e.pausedUntil == nil {
			e.pausedUntil = map[uint16]time.Duration{}
		}
		e.pausedUntil[meter.Slot] = m.now + m.Timing.Interval + m.Timing.Cutoff
	}
}

// getPauseEnd returns the time by which every missing meter has ended its pause, or a past time.
func (t *Total) getPauseEnd() time.Duration {
	end, m := longAgo, t.epoch.mesh
	if t.Interval < t.epoch.PausedBefore {
		for meter := range t.iterateMissing {
			if !t.hasNoReading(meter) {
				end = m.GetCloseTime(t.epoch.PausedBefore) + m.Timing.Burst() + m.Timing.Cutoff
				break
			}
		}
	}
	for slot, until := range t.epoch.pausedUntil {
		if until <= t.epoch.mesh.now {
			delete(t.epoch.pausedUntil, slot)
		} else if t.isMissing(int(slot)) && !t.hasNoReading(t.epoch.meters[slot]) {
			end = max(end, until)
		}
	}
	return end
}
