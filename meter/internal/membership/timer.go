package membership

// The time by which an epoch is erased comes from the authority's signed IssuedInterval and from the meter's uptime.
// The wall clock can add at most half a retention period, so no clock value delays an erasure, or causes one while
// the epoch is in force.

import (
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// EpochTimer holds two intervals, each of which plus the uptime estimates the current interval.
type EpochTimer struct {
	// signedOrigin comes from signed times alone, and gives a lower bound.
	signedOrigin uint32
	// origin also allows for the time that a roster took to arrive, by the wall clock.
	origin uint32
}

// AdvanceEpochTimers tells every epoch that header has been issued, and returns the records to commit. That also
// accounts for time without power. A new epoch takes no time from older ones, so that the error of a fast timer
// cannot accumulate.
func (d *Directory) AdvanceEpochTimers(now step.Time, header *verifier.Header) []state.Entry {
	d.Uptime.Advance(now)
	issued := int64(header.IssuedInterval)
	current := min(max(int64(d.GetOpenInterval(now)), issued), issued+d.GetRetention()/2)
	changes := []state.Entry{d.Uptime.MakeRecord()}
	for e := range d.IterateEpochs {
		timer := EpochTimer{
			signedOrigin: uint32(max(issued-d.Uptime.CountIntervals(), int64(e.timer.signedOrigin))),
			origin:       uint32(max(current-d.Uptime.CountIntervals(), int64(e.timer.origin))),
		}
		if timer != e.timer {
			e.timer = timer
			changes = append(changes,
				state.KindEpochTimer.MakeIntegerRecord(e.GetID(), timer.signedOrigin, timer.origin))
		}
	}
	return changes
}

// GetErasureHorizon returns the interval that, by the timer of e, began one retention period ago.
func (d *Directory) GetErasureHorizon(e *Epoch) int64 {
	return int64(e.timer.origin) + d.Uptime.CountIntervals() - d.GetRetention()
}

// HasPassed reports whether interval end has certainly begun. No timer counts beyond the expiry of its own epoch,
// so a faulty one cannot make the meter refuse later epochs.
func (d *Directory) HasPassed(end uint32) bool {
	for e := range d.IterateEpochs {
		if end <= e.Header.ExpiryInterval && int64(end) <= int64(e.timer.signedOrigin)+d.Uptime.CountIntervals() {
			return true
		}
	}
	return false
}

// IsNearRoster is false for an interval that is one retention period beyond every roster, and beyond the time that
// the uptime shows. The gate keeps such a reading, so that wrong clocks cannot use up intervals years ahead.
func (d *Directory) IsNearRoster(interval uint32) bool {
	for e := range d.IterateEpochs {
		if int64(interval) < d.GetErasureHorizon(e)+2*d.GetRetention() {
			return true
		}
	}
	expiry := d.FindLatestExpiry()
	return expiry == 0 || int64(interval) < int64(expiry)+d.GetRetention()
}
