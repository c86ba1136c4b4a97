// Package keyvalue is the storage interface between the ledger and the database, so that
// the ledger does not import the database.
package keyvalue

import "fmt"

// The first byte of a state machine's key is at least MinKeyPrefix and at most
// MaxKeyPrefix. Snapshots and backups contain exactly that range.
const (
	MinKeyPrefix = 0x10
	MaxKeyPrefix = 0xfe
)

// ValidateKey returns an error if key is outside the range of a state machine.
func ValidateKey(key []byte) error {
	if len(key) == 0 || key[0] < MinKeyPrefix || key[0] > MaxKeyPrefix {
		return fmt.Errorf("key %x: the first byte must be in [%#x, %#x]", key, MinKeyPrefix, MaxKeyPrefix)
	}
	return nil
}

// Reader reads an ordered set of keys.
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
	// DeleteRange deletes the keys in [lower, upper), in a time that does not depend on their number.
	DeleteRange(lower, upper []byte) error
}

// Table is an open, immutable set of keys. It is not safe for concurrent use, and visit must not read it.
type Table interface {
	Reader
	Close() error
}
