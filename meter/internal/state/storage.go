package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// Entry is documented as meter.Entry.
type Entry struct {
	Key   uint64
	Value []byte
	Purge bool
}

// Storage is meter.Storage, which states the contract.
type Storage interface {
	Get(key uint64) []byte
	List(first, last uint64) []uint64
	Commit(changes ...Entry) error
}

// MemoryStorage is a Storage in memory. The zero value is empty.
type MemoryStorage struct {
	entries []Entry // ascending by key
}

// CopyWithChanges returns the content that storage would have after a commit of changes.
func CopyWithChanges(storage *MemoryStorage, changes []Entry) MemoryStorage {
	next := MemoryStorage{entries: slices.Clone(storage.entries)}
	next.applyChanges(changes)
	return next
}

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
func (s *MemoryStorage) MarshalBinary() ([]byte, error) { return EncodeEntries(s), nil }

// EncodeEntries is MarshalBinary, which cannot fail.
func EncodeEntries(s *MemoryStorage) []byte {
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
