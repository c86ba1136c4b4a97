// Package meterinput feeds a standalone meter with readings from a CSV file, a stream
// of lines or a DSMR P1 port.
//
// Invariants:
//   - A live source gives no reading whose length was not measured on a timer. This
//     process never derives a length from a wall clock, which the operator sets.
//   - Each reading of a live source has a stamp on the raw timer, by which the meter verifies its interval.
//   - A check can refuse a value, and none corrects one or chooses between two.
//   - No error contains a reading or a register, because errors reach logs.
package meterinput

import (
	"fmt"
	"time"

	"fogsum.example/fogsum/meter"
)

// maxSeconds keeps a number of seconds within the range of time.Duration.
const maxSeconds = 1e9

// format describes the times and quantities of a source.
type format struct {
	timing meter.Timing
	// location applies to the times that have no UTC offset.
	location *time.Location
	// hasReactive means that the source has reactive energy too.
	hasReactive bool
}

// newReading returns a reading of the whole interval that starts at instant.
func (f format) newReading(instant time.Time) (meter.Reading, error) {
	interval := f.timing.IntervalAt(instant)
	if expected := f.timing.StartTime(interval); !expected.Equal(instant) || interval == 0 {
		return meter.Reading{}, fmt.Errorf("interval_start is %s, expected the start of an interval of %s, such as %s",
			instant.Format(time.RFC3339Nano), f.timing.Interval,
			f.timing.StartTime(max(interval, 1)).Format(time.RFC3339Nano))
	}
	return meter.Reading{Interval: interval, Duration: f.timing.Interval}, nil
}

// setSeconds sets the field of reading that the column name states.
func setSeconds(reading *meter.Reading, name string, seconds float64) error {
	minSeconds := 0.0
	if name == "closed_at_s" {
		minSeconds = -maxSeconds // A source with a timer of its own can state a close before this host's boot.
	}
	if isInRange := seconds >= minSeconds && seconds <= maxSeconds; !isInRange {
		return fmt.Errorf("%s is not between %v and %v", name, minSeconds, maxSeconds)
	}
	fields := map[string]*time.Duration{
		"duration_s": &reading.Duration, "outage_s": &reading.Outage, "closed_at_s": &reading.ClosedAt,
	}
	*fields[name] = time.Duration(seconds * float64(time.Second))
	return nil
}
