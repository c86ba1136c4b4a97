package meter

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Entry is one key of a Storage and its value. In a commit, a nil Value deletes
// the key.
type Entry struct {
	Key   uint64
	Value []byte
	// Purge means that no copy of the key's earlier values may remain after the commit.
	Purge bool
}

// Storage holds all persistent state of one meter, its private key included, so
// that a meter that loses its state loses its key too.
//
// Privacy depends on this contract:
//
//   - A commit is atomic. If Commit returns nil, it survives any crash. If
//     Commit returns an error, it may or may not have been persisted.
//   - An implementation verifies its content when it is opened, and fails to
//     open if an entry is damaged or missing. Reads therefore cannot fail.
//   - What it reads when it is opened is durable. After a failed commit, a cache
//     can return data that the medium lacks, so it writes such data again.
//   - The content is never rolled back, restored from a backup, or used by two
//     meters at once.
//
// Values are immutable: neither side modifies one after Commit or Get, so both
// may retain it without a copy.
type Storage interface {
	// Get returns the value of key, or nil.
	Get(key uint64) []byte
	// List returns the keys from first to last inclusive, in ascending order.
	List(first, last uint64) []uint64
	// Commit applies changes in order.
	Commit(changes ...Entry) error
}

// MemoryStorage is a Storage for simulations and tests. It outlives a Meter,
// but not the process.
type MemoryStorage struct {
	entries []Entry // ascending by key
}

// NewMemoryStorage returns an empty storage.
func NewMemoryStorage() *MemoryStorage { return &MemoryStorage{} }

func (s *MemoryStorage) findKey(key uint64) (index int, found bool) {
	return slices.BinarySearchFunc(s.entries, key, func(entry Entry, key uint64) int {
		return cmp.Compare(entry.Key, key)
	})
}

// Get implements Storage.
func (s *MemoryStorage) Get(key uint64) []byte {
	if index, found := s.findKey(key); found {
		return s.entries[index].Value
	}
	return nil
}

// List implements Storage.
func (s *MemoryStorage) List(first, last uint64) []uint64 {
	var keys []uint64
	for index, _ := s.findKey(first); index < len(s.entries) && s.entries[index].Key <= last; index++ {
		keys = append(keys, s.entries[index].Key)
	}
	return keys
}

// Commit implements Storage. It never fails.
func (s *MemoryStorage) Commit(changes ...Entry) error {
	s.applyChanges(changes)
	return nil
}

func (s *MemoryStorage) applyChanges(changes []Entry) {
	for _, change := range changes {
		switch index, found := s.findKey(change.Key); {
		case found && change.Value == nil:
			s.entries = slices.Delete(s.entries, index, index+1)
		case found:
			s.entries[index] = change
		case change.Value != nil:
			s.entries = slices.Insert(s.entries, index, change)
		}
	}
}

// The encoding is storageMagic, then key (8 bytes), length (4 bytes) and value of
// each entry in ascending order, then the SHA-256 of everything before it.
const (
	storageMagic    = "fogsum meter state v1\n"
	entryPrefixSize = 12
)

// MarshalBinary encodes the storage, private key included.
func (s *MemoryStorage) MarshalBinary() ([]byte, error) { return s.encodeEntries(), nil }

func (s *MemoryStorage) encodeEntries() []byte {
	data := []byte(storageMagic)
	for _, entry := range s.entries {
		data = binary.BigEndian.AppendUint64(data, entry.Key)
		data = binary.BigEndian.AppendUint32(data, uint32(len(entry.Value)))
		data = append(data, entry.Value...)
	}
	checksum := sha256.Sum256(data)
	return append(data, checksum[:]...)
}

// UnmarshalBinary replaces the content with the output of MarshalBinary. Its
// errors wrap ErrCorrupt.
func (s *MemoryStorage) UnmarshalBinary(data []byte) error {
	contentSize := len(data) - sha256.Size
	if contentSize < len(storageMagic) || !bytes.HasPrefix(data, []byte(storageMagic)) {
		return fmt.Errorf("%w: expected the header %q and a checksum", ErrCorrupt, storageMagic)
	}
	if sha256.Sum256(data[:contentSize]) != [sha256.Size]byte(data[contentSize:]) {
		return fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	var entries []Entry
	for rest := data[len(storageMagic):contentSize]; len(rest) > 0; {
		if len(rest) < entryPrefixSize {
			return fmt.Errorf("%w: entry %d is truncated", ErrCorrupt, len(entries))
		}
		key, length := binary.BigEndian.Uint64(rest), binary.BigEndian.Uint32(rest[8:])
		rest = rest[entryPrefixSize:]
		if uint64(length) > uint64(len(rest)) || len(entries) > 0 && key <= entries[len(entries)-1].Key {
			return fmt.Errorf("%w: entry %d is truncated or out of order", ErrCorrupt, len(entries))
		}
		entries = append(entries, Entry{Key: key, Value: bytes.Clone(rest[:length])})
		rest = rest[length:]
	}
	s.entries = entries
	return nil
}
