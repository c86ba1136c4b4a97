package meter

import (
	"time"

	"fogsum.example/fogsum/meter/internal/step"
)

// Time is a reading of the meter's two clocks.
type Time struct {
	// Wall is the calendar time. It is untrusted and may step.
	Wall time.Time
	// Monotonic is the non-negative time since an arbitrary origin. It never
	// decreases during the life of a Meter, and keeps running while the device sleeps.
	Monotonic time.Duration
}

// Timeline describes a timer that nothing adjusts. The meter stamps each reading on it, and compares the stamp with
// the center's time before it encrypts the reading. The zero value is a bridged timeline that is new at each start.
type Timeline struct {
	// ID names the timer. Two starts may share an ID only if the timer has run from the first to the second,
	// also without power. Choose a new one after the timer has lost its reserve. With 0, each start has its own.
	ID uint64
	// Offset is the timer's value at Time.Monotonic 0, or for a Client at the call of NewClient.
	Offset time.Duration
	// IsBridged means that after a change of ID, the clock that numbers the readings measures the downtime.
	// That saves the readings of a start that never reached a fog node. If that clock was wrong, and was corrected
	// during the downtime, they enter the totals of other intervals. An ID of 0 implies IsBridged.
	IsBridged bool
	// HasSourceClock means that the clock that numbers the readings is the one in Meter.ObserveSourceClock,
	// and not Time.Wall. Only a bridged timeline uses it.
	HasSourceClock bool
}

// SourceClock is one observation of the clock that numbers the readings, such as the time in a P1 telegram.
type SourceClock struct {
	// ID names the clock. No downtime is measured between two different clocks.
	ID   string
	Time time.Time
	// ReadAt is the Time.Monotonic of the observation. For a Client it is a value of ReadRawTimer.
	ReadAt time.Duration
}

// ObserveSourceClock gives a meter with Timeline.HasSourceClock the time of the clock that numbers its readings.
// Call it as soon after the start as possible, and then often. It commits only at the first call, or after a step.
func (m *Meter) ObserveSourceClock(now Time, clock SourceClock, out *Output) error {
	return m.machine.ObserveSourceClock(step.Time(now), clock.ID, clock.Time, clock.ReadAt, (*step.Output)(out))
}

// EstimateCenterTime returns the center's time by the meter's anchor, or false if it has none.
func (m *Meter) EstimateCenterTime(now Time) (_ time.Time, found bool) {
	if !m.machine.Gate.HasAnchor() {
		return time.Time{}, false
	}
	return m.machine.Gate.EstimateCenterTime(now.Monotonic), true
}
