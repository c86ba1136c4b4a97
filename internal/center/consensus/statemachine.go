package consensus

import "fmt"

// The first byte of a state machine's key is at least MinKeyPrefix and at most
// MaxKeyPrefix. Snapshots and backups contain exactly that range.
const (
	MinKeyPrefix = 0x10
	MaxKeyPrefix = 0xfe
)

// Reader reads the state machine's keys.
type Reader interface {
	// Get returns the value of key. The caller may retain it but not modify it.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan calls visit for each key in [lower, upper) in ascending order, until
	// visit returns false. A nil bound is unlimited. The scan is a point-in-time
	// view, and the arguments of visit are valid only during the call.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
}

// Transaction is an atomic update that reads its own writes. Set and Delete
// copy their arguments.
type Transaction interface {
	Reader
	Set(key, value []byte) error
	Delete(key []byte) error
}

// StateMachine is the replicated state. Its methods are never called concurrently.
type StateMachine interface {
	// Apply executes the command at a log index, deterministically. Consecutive
	// commands may share tx. It must not modify command. An error stops the node.
	Apply(tx Transaction, index uint64, command []byte) (result any, err error)
	// Committed reports that the writes of all commands up to index are readable.
	Committed(index uint64)
	// Reload rebuilds any cached state, at start and after a snapshot.
	Reload(r Reader) error
}

func validateKey(key []byte) error {
	if len(key) == 0 || key[0] < MinKeyPrefix || key[0] > MaxKeyPrefix {
		return fmt.Errorf("key %x: the first byte must be in [%#x, %#x]", key, MinKeyPrefix, MaxKeyPrefix)
	}
	return nil
}
