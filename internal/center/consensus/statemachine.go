package consensus

import (
	"fogsum.example/fogsum/internal/center/keyvalue"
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
	// PrepareCommit follows the command at index. The node calls publish once the writes of all commands up to
	// index are readable: in the order of the indexes, and possibly while it applies later commands.
	PrepareCommit(index uint64) (publish func())
	// Reload rebuilds any cached state, at start and after a snapshot.
	Reload(r Reader) error
}
