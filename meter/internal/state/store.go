// Package state owns a meter's storage: the kinds of its records, its version, and the rule that a failed commit
// stops the meter.
package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Package meter documents these errors.
var (
	ErrStorage = errors.New("storage commit failed")
	ErrCorrupt = errors.New("meter state is corrupt")
)

// The version of the state is the first byte of the KindPrivateKey record. It is the lowest version whose firmware
// may open the state. Firmware of GatelessVersion ignores the gate's records, so a meter can be rolled back to it,
// but it would never erase a KindHeld record. State therefore has CurrentVersion only while it has such a record.
const (
	GatelessVersion = 3
	CurrentVersion  = 4
)

// ReportPrefixSize is the size of the epoch's ID, with which a KindReport record begins. The payload follows it.
// While the reading waits for its epoch, the ID is 0 and there is no payload.
const ReportPrefixSize = 8

// Store is the only writer of a Storage.
type Store struct {
	storage Storage
	// deferred has the changes that wait for CommitDeferred, or for a purge.
	deferred []Entry
	// stopErr is nil until the meter has stopped.
	stopErr error
}

// NewStore returns a running store.
func NewStore(storage Storage) Store { return Store{storage: storage} }

// GetStorage returns the storage.
func (s *Store) GetStorage() Storage { return s.storage }

// Err returns the reason for which the meter has stopped, or nil.
func (s *Store) Err() error { return s.stopErr }

// Stop makes every later call of the meter return err.
func (s *Store) Stop(err error) { s.stopErr = err }

// Get returns the value of a record, or nil.
func (s *Store) Get(kind Kind, id uint64) []byte { return s.storage.Get(kind.MakeKey(id)) }

// ListIDs returns the IDs of the records of kind, in ascending order.
func (s *Store) ListIDs(kind Kind) []uint64 {
	ids := s.storage.List(kind.MakeKey(0), (kind+1).MakeKey(0)-1)
	for index := range ids {
		ids[index] -= kind.MakeKey(0)
	}
	return ids
}

// LoadIntegers is the inverse of Kind.MakeIntegerRecord. An absent record leaves integers unchanged.
func (s *Store) LoadIntegers(kind Kind, id uint64, integers ...*uint32) error {
	value := s.Get(kind, id)
	if value == nil {
		return nil
	}
	if len(value) != 4*len(integers) {
		return kind.DescribeWrongSize(id, value, 4*len(integers))
	}
	for index, integer := range integers {
		*integer = binary.BigEndian.Uint32(value[4*index:])
	}
	return nil
}

// Commit persists changes, or stops the meter: after a failed commit, memory and storage may disagree about what
// the meter has promised.
func (s *Store) Commit(changes ...Entry) error {
	// A deferred deletion of a report must not follow the purge of its reading or its epoch: after a crash between
	// them, the state would be corrupt.
	if len(s.deferred) > 0 && slices.ContainsFunc(changes, func(change Entry) bool { return change.Purge }) {
		changes, s.deferred = append(s.deferred, changes...), nil
	}
	if err := s.storage.Commit(s.appendVersionRecord(changes)...); err != nil {
		s.stopErr = fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return s.stopErr
}

// CommitIfAny is Commit, unless changes is empty.
func (s *Store) CommitIfAny(changes []Entry) error {
	if len(changes) == 0 {
		return nil
	}
	return s.Commit(changes...)
}

// appendVersionRecord sets the version that the state needs after changes, if they concern a KindHeld record.
func (s *Store) appendVersionRecord(changes []Entry) []Entry {
	isHeldRecord := func(change Entry) bool { return Kind(change.Key>>recordIDBits) == KindHeld }
	if !slices.ContainsFunc(changes, isHeldRecord) {
		return changes
	}
	heldKeys := map[uint64]bool{}
	for _, id := range s.ListIDs(KindHeld) {
		heldKeys[KindHeld.MakeKey(id)] = true
	}
	for _, change := range changes {
		if delete(heldKeys, change.Key); isHeldRecord(change) && change.Value != nil {
			heldKeys[change.Key] = true
		}
	}
	version, stored := byte(GatelessVersion), s.Get(KindPrivateKey, 0)
	if len(heldKeys) > 0 {
		version = CurrentVersion
	}
	if stored[0] == version {
		return changes
	}
	return append(changes, KindPrivateKey.MakeRecord(0, append([]byte{version}, stored[1:]...)))
}

// Defer adds changes to the next CommitDeferred. A crash before that must only repeat work.
func (s *Store) Defer(changes ...Entry) { s.deferred = append(s.deferred, changes...) }

// IsDeferred reports whether a change of a record waits for CommitDeferred.
func (s *Store) IsDeferred(kind Kind, id uint64) bool {
	return slices.ContainsFunc(s.deferred, func(change Entry) bool { return change.Key == kind.MakeKey(id) })
}

// CommitDeferred commits the changes given to Defer.
func (s *Store) CommitDeferred() error {
	changes := s.deferred
	s.deferred = nil
	return s.CommitIfAny(changes)
}
