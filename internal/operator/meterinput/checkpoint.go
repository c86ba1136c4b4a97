package meterinput

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"

	"fogsum.example/fogsum/meter"
)

// A checkpoint is checkpointVersion, a baselineStatus and the registers, in big-endian order.
// Version 1 has no BaseWh.
const (
	checkpointVersion = 2
	// checkpointKey is of a kind that package meter does not use.
	checkpointKey = math.MaxUint64 - 1
)

func (r *registerSubtractor) encodeCheckpoint() []byte {
	// Both values have a fixed size, so neither call can fail.
	data, _ := binary.Append([]byte{checkpointVersion}, binary.BigEndian, r.latest.baselineStatus)
	data, _ = binary.Append(data, binary.BigEndian, r.latest.registers)
	return data
}

// decodeCheckpoint returns the zero baseline for nil.
func decodeCheckpoint(data []byte) (b baseline, err error) {
	if data == nil {
		return b, nil
	}
	if len(data) == 0 || data[0] == 0 || data[0] > checkpointVersion {
		return b, fmt.Errorf("%w: expected a register checkpoint of version 1 to %d", meter.ErrCorrupt,
			checkpointVersion)
	}
	reader := bytes.NewReader(data[1:])
	for err = binary.Read(reader, binary.BigEndian, &b.baselineStatus); err == nil && reader.Len() > 0; {
		fields := []int64{3: unknownWh}
		if data[0] == 1 {
			err = binary.Read(reader, binary.BigEndian, fields[:3])
		} else {
			err = binary.Read(reader, binary.BigEndian, fields)
		}
		b.registers = append(b.registers, register{fields[0], fields[1], fields[2], fields[3]})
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
	staged []byte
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
	}
	if s.staged = nil; len(changes) == 0 {
		return nil
	}
	return s.storage.Commit(changes...)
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
