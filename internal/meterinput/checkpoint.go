package meterinput

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/meter"
)

// A checkpoint is checkpointVersion, a baselineStatus, a faultFreeSpan, gapInterval and the registers, in big-endian
// order. Version 1 has no faultFreeSpan, gapInterval, BaseWh, GapWh or registerActivity.
// Version 3 is rowsCheckpointVersion and storedRows, followed by a checkpoint of version 2.
const (
	checkpointVersion, rowsCheckpointVersion = 2, 3
	// checkpointKey is of a kind that package meter does not use.
	checkpointKey = math.MaxUint64 - 1
	// maxCheckpointAge is the number of intervals after which a checkpoint is erased together with any reading.
	maxCheckpointAge = 96
)

func (r *registerSubtractor) encodeCheckpoint() []byte {
	// All values have a fixed size, so no call can fail.
	data, _ := binary.Append([]byte{checkpointVersion}, binary.BigEndian, r.latest.baselineStatus)
	data, _ = binary.Append(data, binary.BigEndian, r.latest.faultFree)
	data = binary.BigEndian.AppendUint32(data, r.latest.gapInterval)
	data, _ = binary.Append(data, binary.BigEndian, r.latest.registers)
	return data
}

// decodeCheckpoint returns the zero baseline for nil.
func decodeCheckpoint(data []byte) (b baseline, err error) {
	if data == nil {
		return b, nil
	}
	if len(data) > 0 && data[0] == rowsCheckpointVersion {
		if b.storedRows, data, err = decodeStoredRows(data[1:]); err != nil {
			return b, fmt.Errorf("%w: rows of the register checkpoint: %w", meter.ErrCorrupt, err)
		}
	}
	if len(data) == 0 || data[0] == 0 || data[0] > checkpointVersion {
		return b, fmt.Errorf("%w: expected a register checkpoint of version 1 to %d", meter.ErrCorrupt,
			rowsCheckpointVersion)
	}
	reader := bytes.NewReader(data[1:])
	if err = binary.Read(reader, binary.BigEndian, &b.baselineStatus); err == nil && data[0] > 1 {
		err = errors.Join(binary.Read(reader, binary.BigEndian, &b.faultFree),
			binary.Read(reader, binary.BigEndian, &b.gapInterval))
	}
	for err == nil && reader.Len() > 0 {
		var state register
		if data[0] == 1 {
			var fields [3]int64
			err = binary.Read(reader, binary.BigEndian, &fields)
			if fields[2] != unknownWh && b.FaultInterval != b.Interval {
				fields[1] = 0 // Version 1 forgets at a gap that a suspicion has ended.
			}
			state = register{fields[0], fields[1], fields[2], unknownWh, unknownWh, registerActivity{}}
		} else {
			err = binary.Read(reader, binary.BigEndian, &state)
		}
		b.registers = append(b.registers, state)
	}
	if err != nil {
		return b, fmt.Errorf("%w: register checkpoint: %w", meter.ErrCorrupt, err)
	}
	return b, nil
}

// checkpointStorage is a meter's storage that also holds the checkpoint of its source. The
// checkpoint joins the commit of its reading, so it costs the flash no further write.
type checkpointStorage struct {
	mutex   sync.Mutex
	storage meter.Storage
	// staged is a checkpoint that is not committed yet.
	staged     []byte
	timing     meter.Timing
	readClocks func() meter.Time
	// firstPurgeTime is the monotonic time of the first erasure since the checkpoint has changed, or nil.
	firstPurgeTime *time.Duration
}

func (s *checkpointStorage) Get(key uint64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.storage.Get(key)
}

func (s *checkpointStorage) List(first, last uint64) []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.storage.List(first, last)
}

func (s *checkpointStorage) Commit(changes ...meter.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.staged != nil && !bytes.Equal(s.staged, s.storage.Get(checkpointKey)) {
		changes = append(slices.Clip(changes), meter.Entry{Key: checkpointKey, Value: s.staged})
		s.firstPurgeTime = nil
	} else if slices.ContainsFunc(changes, func(change meter.Entry) bool { return change.Purge }) && s.isStale() {
		changes = append(slices.Clip(changes), meter.Entry{Key: checkpointKey, Purge: true})
	}
	if s.staged = nil; len(changes) == 0 {
		return nil
	}
	return s.storage.Commit(changes...)
}

// isStale reports whether the source of the checkpoint, which contains a reading, has ended.
func (s *checkpointStorage) isStale() bool {
	latest, err := decodeCheckpoint(s.storage.Get(checkpointKey))
	if err != nil || latest.registers == nil {
		return false
	}
	now := s.readClocks()
	if s.firstPurgeTime == nil {
		s.firstPurgeTime = &now.Monotonic
	}
	return int64(s.timing.IntervalAt(now.Wall))-int64(latest.Interval) > maxCheckpointAge ||
		now.Monotonic-*s.firstPurgeTime > maxCheckpointAge*s.timing.Interval
}

// saveCheckpoint calls record, and returns its error unless the storage fails. The
// checkpoint is durable no later than anything that record commits. It may be nil.
func (s *checkpointStorage) saveCheckpoint(checkpoint []byte, record func() error) error {
	s.mutex.Lock()
	s.staged = checkpoint
	s.mutex.Unlock()
	recordErr := record()
	if err := s.Commit(); err != nil {
		return fmt.Errorf("%w: %w", meter.ErrStorage, err)
	}
	return recordErr
}
