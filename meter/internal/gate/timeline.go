package gate

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"fogsum.example/fogsum/meter/internal/state"
)

// Timeline is meter.Timeline.
type Timeline struct {
	ID             uint64
	Offset         time.Duration
	IsBridged      bool
	HasSourceClock bool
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

func (s clockSample) makeRecord(id uint64) state.Entry {
	value := binary.BigEndian.AppendUint64(s.appendTo(nil), uint64(s.instant.UnixMilli()))
	return state.Entry{Key: state.KindClockSample.MakeKey(id), Value: binary.BigEndian.AppendUint64(value, s.clock)}
}

func loadClockSample(store *state.Store, id uint64) (clockSample, error) {
	value := store.Get(state.KindClockSample, id)
	if value == nil {
		return clockSample{}, nil
	} else if len(value) != clockSampleSize {
		return clockSample{}, state.KindClockSample.DescribeWrongSize(id, value, clockSampleSize)
	}
	instant := time.UnixMilli(int64(binary.BigEndian.Uint64(value[stampSize:])))
	return clockSample{parseStamp(value), instant, binary.BigEndian.Uint64(value[stampSize+8:])}, nil
}

// HashName turns the name of a clock or of a boot into an ID.
func HashName(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])
}
