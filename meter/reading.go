package meter

import (
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/meter/internal/intake"
	"fogsum.example/fogsum/meter/internal/step"
)

const (
	// DefaultMaxReadingWh is the default of Config.MaxReadingWh: 1 MW for 15 minutes.
	DefaultMaxReadingWh = 250_000
	// MaxReadingWh is the highest value of Config.MaxReadingWh.
	MaxReadingWh = scheme.MaxReadingWh
)

// Reading is the net energy of one interval.
type Reading struct {
	// Interval counts intervals since the Unix epoch.
	Interval uint32
	// Wh is import minus export. No energy may count in two readings: use one
	// accumulator that is reset at each close. Otherwise a clock that is stepped
	// back makes two totals differ by one home only.
	Wh int64
	// Varh is net reactive energy over the same time as Wh, and is positive for an inductive load. Leave it nil if it
	// was not measured, and never substitute zero: if all other meters did, the total would be one home's. A
	// neighborhood with reactive energy takes no reading without it, and any other neighborhood never gets it.
	Varh *int64
	// Duration is the time over which Wh accumulated, measured on a monotonic
	// timer that time synchronization cannot influence. An interval in which that
	// timer restarts, as ReadRawTimer does at a reboot, has no reading.
	// If it came from the wall clock, an operator could step every
	// other meter's clock through an interval, and read one home in the total.
	Duration time.Duration
	// Outage is the part of Duration in which the home had no supply, by a blackout or
	// a remote disconnection. Readings of a blackout are known to be 0, so their total
	// would be the reading of a home whose clock reaches that interval at another time.
	Outage time.Duration
	// ClosedAt is the Time.Monotonic at which the accumulation ended. For a Client it is a value of ReadRawTimer.
	// Zero stands for the time at which Time.Wall showed the close of Interval, if it has not stepped since.
	// Set it if another clock numbers the readings, or if they are recorded long after their close.
	ClosedAt time.Duration
}

// Record persists a reading, and reports it once the center's time confirms its interval. Recording the same value
// again has no effect. Record refuses a reading with ErrOutOfRange, ErrConflict,
// ErrDuration, ErrNoSupply, ErrFuture or ErrEvicted, and never alters one.
func (m *Meter) Record(now Time, reading Reading, out *Output) error {
	return m.machine.Record(step.Time(now), intake.Reading(reading), (*step.Output)(out))
}

// RecordOutage persists that the home lacked supply in interval, or until it began. Call it after a start that a loss
// of supply has caused, with the open interval. Record calls it for a reading with an Outage, also if it refuses that
// with ErrNoSupply. Once the next reading is verified, the meter tells the fog which intervals since the previous one
// have none, so that operators do not wait for them. That changes no total, and refuses no later reading.
func (m *Meter) RecordOutage(now Time, interval uint32, out *Output) error {
	return m.machine.RecordOutage(step.Time(now), interval, (*step.Output)(out))
}

// HasReading reports whether a reading of interval is in the history, or is held.
func (m *Meter) HasReading(interval uint32) bool {
	return m.machine.History.HasReading(interval) || m.machine.Gate.FindReading(interval) != nil
}

// CheckReading returns the error with which Record would refuse reading once its
// interval has closed and has a roster. It changes nothing.
func (m *Meter) CheckReading(reading Reading) error {
	if err := m.machine.Device.Store.Err(); err != nil {
		return err
	}
	return m.machine.Intake.CheckReading(intake.Reading(reading))
}

// PendingCount returns the number of recorded readings whose final event has
// not been emitted yet.
func (m *Meter) PendingCount() int { return m.machine.Outbox.CountUnsettled() }
