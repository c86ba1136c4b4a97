package meter

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// recordKind is the top byte of a storage key. The rest is the ID named below.
// Integers in values are big-endian.
type recordKind uint8

const (
	// ID 0: stateVersion, then the private key.
	kindPrivateKey recordKind = iota + 1
	// ID kindReadings: the evicted ranges. ID kindAnswer: the lowest interval that is not refused.
	kindEvictionMark
	// ID interval/readingsPerPage: see history.go.
	kindReadings
	// ID interval: an unsettled reading. See reporter.go.
	kindReport
	// ID interval: the hash of the included set, then the response.
	kindAnswer

	// ID neighborhood: the signed route.
	kindRoute
	// ID neighborhood: an integer that is ignored, then the generation.
	kindContact
	// ID neighborhood: the highest roster version accepted. It is never deleted.
	kindRosterVersion

	// These kinds have the ID neighborhood<<16 | epoch.
	kindHeader        // the signed roster header
	kindMembership    // members: slot, From and Until
	kindCommittee     // the committee section, unless kindMembers is present
	kindMembers       // holders: the members section
	kindMeterSecret   // the state for scheme.Epoch.Encrypt
	kindHolderSecret  // holders: the state for scheme.Epoch.Respond
	kindOffsets       // the per-epoch share offsets, if the scheme has any
	kindOffsetsUnsent // present until a fog node has stored the offsets
	_

	// ID 0: see makeDeploymentRecord.
	kindDeployment
	kindRoot              // ID 0: the pinned RootID. ID successorRootID: its successor.
	kindNextKey           // ID 0: the unused epoch key
	kindCertificateSerial // ID 0, or neighborhood+1: certificates of a lower rank are revoked
	kindUptime            // ID 0: in seconds
	kindPageUptime        // ID as for kindReadings: see getPageUptime

	// These kinds also have the ID neighborhood<<16 | epoch.
	kindEpochKey   // members: the private epoch key
	kindGrant      // holders: the center's grant
	kindLateKeys   // holders: the verified late keys
	kindEpochTimer // the epochTimer

	kindNextKeyExpiry // ID 0: see makeNextKeyExpiryRecord
	kindKeyOrigin     // ID neighborhood<<16 | epoch: epoch.sharedKeyOrigin
	kindSchedule      // ID 0: linkState.stored, in milliseconds
	kindAddress       // ID 0: the meter's address, as the fog nodes know it
	kindSpareKey      // ID neighborhood<<16 | epoch: see sparekey.go
	kindConfirmation  // ID neighborhood: see storeConfirmation
	kindClockSteps    // see migrate_clock.go
	kindServedFrom    // ID neighborhood: neighborhood.servedFrom
	kindCapabilities  // ID 0: the wire.Capabilities that the center has
	kindClockSample   // ID anchorRecordID or bridgeRecordID: a clockSample
	kindHeld          // ID interval: a heldReading
	kindStamp         // ID interval: the stamp of a kindReport record, for the case that it returns to the gate
	kindAnsweredSet   // ID interval: the enrolled slots that the set of a kindAnswer record lacks, if any
)

// epochKinds lists the records that are erased with their epoch.
var epochKinds = []recordKind{
	kindHeader, kindMembership, kindCommittee, kindMembers, kindMeterSecret, kindHolderSecret, kindOffsets,
	kindOffsetsUnsent, kindEpochKey, kindGrant, kindLateKeys, kindEpochTimer, kindKeyOrigin, kindSpareKey,
}

// stateVersion is the version of the records above. State without a kindHeld record has gatelessStateVersion.
const gatelessStateVersion, stateVersion = 3, 4

const recordIDBits = 56

func (k recordKind) makeKey(id uint64) uint64 { return uint64(k)<<recordIDBits | id }

// listIDs returns the IDs of the records of kind, in ascending order.
func listIDs(storage Storage, kind recordKind) []uint64 {
	ids := storage.List(kind.makeKey(0), (kind+1).makeKey(0)-1)
	for index := range ids {
		ids[index] -= kind.makeKey(0)
	}
	return ids
}

// makeIntegerRecord returns a record whose value is a list of 32-bit integers.
func makeIntegerRecord(kind recordKind, id uint64, integers ...uint32) Entry {
	value := make([]byte, 0, 4*len(integers))
	for _, integer := range integers {
		value = binary.BigEndian.AppendUint32(value, integer)
	}
	return Entry{Key: kind.makeKey(id), Value: value}
}

// loadIntegerRecord is the inverse of makeIntegerRecord. An absent record leaves
// integers unchanged.
func loadIntegerRecord(storage Storage, kind recordKind, id uint64, integers ...*uint32) error {
	value := storage.Get(kind.makeKey(id))
	if value == nil {
		return nil
	}
	if len(value) != 4*len(integers) {
		return describeWrongSize(kind, id, value, 4*len(integers))
	}
	for index, integer := range integers {
		*integer = binary.BigEndian.Uint32(value[4*index:])
	}
	return nil
}

func describeWrongSize(kind recordKind, id uint64, value []byte, expectedSize int) error {
	return describeCorruption(kind, id, fmt.Errorf("%d bytes, expected %d", len(value), expectedSize))
}

func describeCorruption(kind recordKind, id uint64, cause error) error {
	return fmt.Errorf("%w: record %#016x: %w", ErrCorrupt, kind.makeKey(id), cause)
}

// commitChanges persists changes, or stops the meter: after a failed commit,
// memory and storage may disagree about what the meter has promised.
func (m *Meter) commitChanges(changes ...Entry) error {
	// No report record may outlive its reading or its epoch.
	if len(m.settled) > 0 && slices.ContainsFunc(changes, func(change Entry) bool { return change.Purge }) {
		changes, m.settled = append(m.settled, changes...), nil
	}
	if slices.ContainsFunc(changes, func(change Entry) bool { return change.Key>>recordIDBits == uint64(kindHeld) }) &&
		m.storage.Get(kindPrivateKey.makeKey(0))[0] != m.getStateVersion() {
		changes = append(changes, m.makePrivateKeyRecord())
	}
	if err := m.storage.Commit(changes...); err != nil {
		m.stopErr = fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return m.stopErr
}
