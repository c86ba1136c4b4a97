package meter

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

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

// stamp is a position on a timeline. No timeline has the ID 0.
type stamp struct {
	timeline uint64
	value    time.Duration
}

const stampSize = 16

func (t *Timeline) makeStamp(monotonic time.Duration) stamp { return stamp{t.ID, t.Offset + monotonic} }

func (s stamp) appendTo(record []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(record, s.timeline), uint64(s.value))
}

// parseStamp returns the zero stamp if record is too short.
func parseStamp(record []byte) stamp {
	if len(record) < stampSize {
		return stamp{}
	}
	return stamp{binary.BigEndian.Uint64(record), time.Duration(binary.BigEndian.Uint64(record[8:]))}
}

// clockSample states that a calendar clock showed instant at a stamp. The zero value is no sample.
type clockSample struct {
	stamp
	instant time.Time
	// clock is the hash of SourceClock.ID, or 0 for the center's clock.
	clock uint64
}

const clockSampleSize = stampSize + 16

// estimateTime returns the time that the clock shows at value, unless it steps.
func (s clockSample) estimateTime(value time.Duration) time.Time {
	return s.instant.Add(value - s.value)
}

func (s clockSample) makeRecord(id uint64) Entry {
	value := binary.BigEndian.AppendUint64(s.appendTo(nil), uint64(s.instant.UnixMilli()))
	return Entry{Key: kindClockSample.makeKey(id), Value: binary.BigEndian.AppendUint64(value, s.clock)}
}

func loadClockSample(storage Storage, id uint64) (clockSample, error) {
	value := storage.Get(kindClockSample.makeKey(id))
	if value == nil {
		return clockSample{}, nil
	} else if len(value) != clockSampleSize {
		return clockSample{}, describeWrongSize(kindClockSample, id, value, clockSampleSize)
	}
	instant := time.UnixMilli(int64(binary.BigEndian.Uint64(value[stampSize:])))
	return clockSample{parseStamp(value), instant, binary.BigEndian.Uint64(value[stampSize+8:])}, nil
}

// hashName turns the name of a clock or of a boot into an ID.
func hashName(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])
}
