package meter

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// counterKey holds the value of the Counter after the commit that wrote it.
const counterKey = math.MaxUint64

// Counter is a hardware monotonic counter, as in a secure element, a TPM or the RPMB
// partition of an eMMC. A meter increments it about 400 times a day with 15-minute intervals.
type Counter interface {
	// Read returns the current value.
	Read() (uint64, error)
	// Increment adds 1, durably. After an error it may or may not have done so.
	Increment() error
}

type countedStorage struct {
	Storage
	counter Counter
	value   uint64
	// err refuses all commits after a failed one, whose result is unknown.
	err error
}

// BindCounter returns storage, with every commit tied to counter. It returns ErrCorrupt
// unless storage is empty or has the content of the latest commit, so a restored copy
// is refused. Call it after each opening of storage, from before GenerateIdentity on.
func BindCounter(storage Storage, counter Counter) (Storage, error) {
	value, err := counter.Read()
	if err != nil {
		return nil, fmt.Errorf("read the monotonic counter: %w", err)
	}
	switch stored := storage.Get(counterKey); {
	case len(storage.List(0, counterKey-1)) == 0 || slices.Equal(stored, encodeCounter(value)):
	case slices.Equal(stored, encodeCounter(value+1)): // the power failed before the increment
		if err := counter.Increment(); err != nil {
			return nil, fmt.Errorf("increment the monotonic counter: %w", err)
		}
		value++
	default:
		return nil, fmt.Errorf("%w: it was not written at counter value %d, so it is a restored copy",
			ErrCorrupt, value)
	}
	// Cutting the power before an increment leaves two different states with one value, and a
	// third with the next. Two commits make all of them obsolete before the meter acts on this one.
	counted := &countedStorage{Storage: storage, counter: counter, value: value}
	for range 2 {
		if err := counted.Commit(); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrStorage, err)
		}
	}
	return counted, nil
}

func encodeCounter(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

func (s *countedStorage) List(first, last uint64) []uint64 {
	return s.Storage.List(first, min(last, counterKey-1))
}

func (s *countedStorage) Commit(changes ...Entry) error {
	if s.err == nil {
		s.value++
		s.err = s.Storage.Commit(append(slices.Clip(changes), Entry{Key: counterKey, Value: encodeCounter(s.value)})...)
	}
	if s.err == nil {
		s.err = s.counter.Increment()
	}
	return s.err
}
