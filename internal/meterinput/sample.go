// Package meterinput feeds a standalone meter with readings from a CSV file, a stream
// of lines or a DSMR P1 port.
//
// Invariants:
//   - A live source gives no reading whose length was not measured on a timer. This
//     process never derives a length from a wall clock, which the operator sets.
//   - A sample that contradicts its neighbors is in no reading: see register.go.
//   - No error contains a reading or a register, because errors reach logs.
package meterinput

import (
	"errors"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/meterinput/energy"
	"fogsum.example/fogsum/meter"
)

// maxDurationSeconds keeps a duration within the range of time.Duration.
const maxDurationSeconds = 1e9

// sample is one row, line or telegram of a source.
type sample struct {
	// Reading lacks its Wh until a converter sets it.
	meter.Reading
	// channels has the interval's energy, or the registers at its close.
	channels []energy.Channel
	// isDisputed means that another row of the file has the same time and other values.
	isDisputed bool
	// nextGapCount is the number of rows that the file lacks after this one.
	nextGapCount uint32
}

// errSkipped means that a sample has no reading, and needs no refusal.
var errSkipped = errors.New("the sample is a baseline, a repetition or already refused")

// converter turns the samples of one source, in their order, into readings.
type converter interface {
	// convertSample also gets the channels of the following sample, if it is known.
	convertSample(s sample, next []energy.Channel) (meter.Reading, error)
	// encodeCheckpoint returns what the next process must know of the samples so far, or nil.
	encodeCheckpoint() []byte
}

// format describes the samples of a source.
type format struct {
	timing meter.Timing
	// location applies to a file's times that have no UTC offset.
	location *time.Location
	// isRegister means that values are cumulative, and that times are those of reading them.
	isRegister bool
}

// newSample returns a sample of the whole interval that starts at instant or, for a
// register, closes at it.
func (f format) newSample(instant time.Time) (sample, error) {
	interval := f.timing.IntervalAt(instant)
	if expected := f.timing.StartTime(interval); !expected.Equal(instant) || interval == 0 {
		return sample{}, fmt.Errorf("%s is %s, expected the start of an interval of %s, such as %s",
			f.listLineFields()[0], instant.Format(time.RFC3339Nano), f.timing.Interval,
			f.timing.StartTime(max(interval, 1)).Format(time.RFC3339Nano))
	}
	if f.isRegister {
		interval--
	}
	return sample{Reading: meter.Reading{Interval: interval, Duration: f.timing.Interval}}, nil
}

// setSeconds sets the field duration_s or outage_s.
func (s *sample) setSeconds(name string, seconds float64) error {
	if isInRange := seconds >= 0 && seconds <= maxDurationSeconds; !isInRange {
		return fmt.Errorf("%s is not between 0 and %v", name, maxDurationSeconds)
	}
	field := &s.Duration
	if name == "outage_s" {
		field = &s.Outage
	}
	*field = time.Duration(seconds * float64(time.Second))
	return nil
}
