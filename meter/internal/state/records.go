package state

import (
	"encoding/binary"
	"fmt"
)

// Kind is the top byte of a storage key. The rest is the ID named below. Integers in values are big-endian.
type Kind uint8

// The kinds of records. Their values are stored, so a new kind goes last.
const (
	// ID 0: the version of the state, then the private key.
	KindPrivateKey Kind = iota + 1
	// ID KindReadings: the evicted ranges. ID KindAnswer: the lowest interval that is not refused.
	KindEvictionMark
	// ID interval/readingsPerPage: see package history.
	KindReadings
	// ID interval: an unsettled reading. See package outbox.
	KindReport
	// ID interval: the hash of the included set, then the response.
	KindAnswer

	// ID neighborhood: the signed route.
	KindRoute
	// ID neighborhood: an integer that is ignored, then the generation.
	KindContact
	// ID neighborhood: the highest roster version accepted. It is never deleted.
	KindRosterVersion

	// These kinds have the ID neighborhood<<16 | epoch.
	KindHeader        // the signed roster header
	KindMembership    // members: slot, From and Until
	KindCommittee     // the committee section, unless KindMembers is present
	KindMembers       // holders: the members section
	KindMeterSecret   // the state for scheme.Epoch.Encrypt
	KindHolderSecret  // holders: the state for scheme.Epoch.Respond
	KindOffsets       // the per-epoch share offsets, if the scheme has any
	KindOffsetsUnsent // present until a fog node has stored the offsets
	_

	// ID 0: see Device.MakeDeploymentRecord.
	KindDeployment
	KindRoot              // ID 0: the pinned RootID. ID 1: its successor.
	KindNextKey           // ID 0: the unused epoch key
	KindCertificateSerial // ID 0, or neighborhood+1: certificates of a lower rank are revoked
	KindUptime            // ID 0: in seconds
	KindPageUptime        // ID as for KindReadings: the uptime, in intervals, at the page's first reading

	// These kinds also have the ID neighborhood<<16 | epoch.
	KindEpochKey   // members: the private epoch key
	KindGrant      // holders: the center's grant
	KindLateKeys   // holders: the verified late keys
	KindEpochTimer // the membership.EpochTimer

	KindNextKeyExpiry // ID 0: see Keyring.MakeExpiryRecord
	KindKeyOrigin     // ID neighborhood<<16 | epoch: Epoch.SharedKeyOrigin
	KindSchedule      // ID 0: the link.Schedule, in milliseconds
	KindAddress       // ID 0: the meter's address, as the fog nodes know it
	KindSpareKey      // ID neighborhood<<16 | epoch: see keyring/sparekey.go
	KindConfirmation  // ID neighborhood: see Directory.StoreConfirmation
	KindClockSteps    // see gate/migration.go
	KindServedFrom    // ID neighborhood: Neighborhood.ServedFrom
	KindCapabilities  // ID 0: the wire.Capabilities that the center has
	KindClockSample   // ID 0: the gate's anchor. ID 1: its bridge.
	KindHeld          // ID interval: a gate.HeldReading
	KindStamp         // ID interval: the stamp of a KindReport record, for the case that it returns to the gate
	KindAnsweredSet   // ID interval: the enrolled slots that the set of a KindAnswer record lacks, if any
	KindRendezvous    // ID neighborhood: see package rendezvous
	KindOutages       // ID 0: see package supply
)

// EpochKinds lists the records that are erased with their epoch.
var EpochKinds = []Kind{
	KindHeader, KindMembership, KindCommittee, KindMembers, KindMeterSecret, KindHolderSecret, KindOffsets,
	KindOffsetsUnsent, KindEpochKey, KindGrant, KindLateKeys, KindEpochTimer, KindKeyOrigin, KindSpareKey,
}

const recordIDBits = 56

// MakeKey returns the storage key of the record with id.
func (k Kind) MakeKey(id uint64) uint64 { return uint64(k)<<recordIDBits | id }

// MakeRecord returns the change that stores value.
func (k Kind) MakeRecord(id uint64, value []byte) Entry {
	return Entry{Key: k.MakeKey(id), Value: value}
}

// MakeIntegerRecord returns the change that stores a list of 32-bit integers.
func (k Kind) MakeIntegerRecord(id uint64, integers ...uint32) Entry {
	value := make([]byte, 0, 4*len(integers))
	for _, integer := range integers {
		value = binary.BigEndian.AppendUint32(value, integer)
	}
	return k.MakeRecord(id, value)
}

// MakeDeletion returns the change that deletes a record which holds no secret.
func (k Kind) MakeDeletion(id uint64) Entry { return Entry{Key: k.MakeKey(id)} }

// MakePurge returns the change that deletes a record, and leaves no copy of it on the medium.
func (k Kind) MakePurge(id uint64) Entry { return Entry{Key: k.MakeKey(id), Purge: true} }

// DescribeCorruption returns an error that wraps ErrCorrupt and cause.
func (k Kind) DescribeCorruption(id uint64, cause error) error {
	return fmt.Errorf("%w: record %#016x: %w", ErrCorrupt, k.MakeKey(id), cause)
}

// DescribeWrongSize is DescribeCorruption for a value that does not have expectedSize bytes.
func (k Kind) DescribeWrongSize(id uint64, value []byte, expectedSize int) error {
	return k.DescribeCorruption(id, fmt.Errorf("%d bytes, expected %d", len(value), expectedSize))
}
