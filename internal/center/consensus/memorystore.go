package consensus

import (
	"bytes"

	"github.com/google/btree"
)

// MemoryStore is an in-memory Transaction for tests and simulations. It is not
// safe for concurrent use.
type MemoryStore struct {
	tree *btree.BTreeG[keyValue]
}

type keyValue struct{ key, value []byte }

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore {
	const degree = 8
	return &MemoryStore{btree.NewG(degree, func(a, b keyValue) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// Clone returns an independent copy, in constant time.
func (s *MemoryStore) Clone() *MemoryStore { return &MemoryStore{s.tree.Clone()} }

// Get implements Reader.
func (s *MemoryStore) Get(key []byte) (value []byte, found bool, err error) {
	item, found := s.tree.Get(keyValue{key: key})
	return item.value, found, nil
}

// Scan implements Reader.
func (s *MemoryStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	// The clone lets visit write to s.
	s.tree.Clone().AscendGreaterOrEqual(keyValue{key: lower}, func(item keyValue) bool {
		return (upper == nil || bytes.Compare(item.key, upper) < 0) && visit(item.key, item.value)
	})
	return nil
}

// Set implements Transaction.
func (s *MemoryStore) Set(key, value []byte) error {
	if err := validateKey(key); err != nil {
		return err
	}
	s.tree.ReplaceOrInsert(keyValue{bytes.Clone(key), bytes.Clone(value)})
	return nil
}

// Delete implements Transaction.
func (s *MemoryStore) Delete(key []byte) error {
	if err := validateKey(key); err != nil {
		return err
	}
	s.tree.Delete(keyValue{key: key})
	return nil
}
