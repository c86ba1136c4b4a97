package consensus

import (
	"fmt"

	"fogsum.example/fogsum/internal/center/keyvalue"
)

// The first byte of a state machine's key is at least MinKeyPrefix and at most
// MaxKeyPrefix. Snapshots and backups contain exactly that range.
const (
	MinKeyPrefix = 0x10
	MaxKeyPrefix = 0xfe
)

// Reader reads the state machine's keys.
type Reader = keyvalue.Reader

// Transaction updates the state machine's keys.
type Transaction = keyvalue.Transaction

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
