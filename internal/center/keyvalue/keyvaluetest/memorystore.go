// Package keyvaluetest implements package keyvalue in memory.
package keyvaluetest

import (
	"bytes"
	"errors"

	"github.com/RaduBerinde/btreemap"

	"fogsum.example/fogsum/internal/center/keyvalue"
)

// MemoryStore is an in-memory Transaction for tests and simulations. It is not
// safe for concurrent use.
type MemoryStore struct {
	tree *btreemap.BTreeMap[[]byte, []byte]
}

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore {
	const degree = 8
	return &MemoryStore{btreemap.New[[]byte, []byte](degree, bytes.Compare)}
}

// Clone returns an independent copy, in constant time.
func (s *MemoryStore) Clone() *MemoryStore { return &MemoryStore{s.tree.Clone()} }

// Get implements keyvalue.Reader.
func (s *MemoryStore) Get(key []byte) (value []byte, found bool, err error) {
	_, value, found = s.tree.Get(key)
	return value, found, nil
}

// Scan implements keyvalue.Reader.
func (s *MemoryStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	// The clone lets visit write to s.
	for key, value := range s.tree.Clone().Ascend(btreemap.GE(lower), btreemap.Max[[]byte]()) {
		if upper != nil && bytes.Compare(key, upper) >= 0 || !visit(key, value) {
			break
		}
	}
	return nil
}

// Set implements keyvalue.Transaction.
func (s *MemoryStore) Set(key, value []byte) error {
	if err := keyvalue.ValidateKey(key); err != nil {
		return err
	}
	s.tree.ReplaceOrInsert(bytes.Clone(key), bytes.Clone(value))
	return nil
}

// Delete implements keyvalue.Transaction.
func (s *MemoryStore) Delete(key []byte) error {
	if err := keyvalue.ValidateKey(key); err != nil {
		return err
	}
	s.tree.Delete(key)
	return nil
}

// DeleteRange implements keyvalue.Transaction.
func (s *MemoryStore) DeleteRange(lower, upper []byte) error {
	if err := errors.Join(keyvalue.ValidateKey(lower), keyvalue.ValidateKey(upper)); err != nil {
		return err
	}
	return s.Scan(lower, upper, func(key, _ []byte) bool {
		s.tree.Delete(key)
		return true
	})
}
