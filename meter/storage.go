package meter

import "fogsum.example/fogsum/meter/internal/state"

// Entry is one key of a Storage and its value.
//
//	Key   uint64
//	Value []byte // In a commit, nil deletes the key.
//	Purge bool   // No copy of the key's earlier values may remain after the commit.
type Entry = state.Entry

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

// MemoryStorage is a Storage for simulations and tests. It outlives a Meter, but not the process.
// Its methods MarshalBinary and UnmarshalBinary copy its content, private key included.
type MemoryStorage = state.MemoryStorage

// NewMemoryStorage returns an empty storage.
func NewMemoryStorage() *MemoryStorage { return &MemoryStorage{} }
