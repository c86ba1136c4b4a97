package roster

// A member that had uploaded no epoch key when the authority signed has a slot
// without one. It is enrolled, counts as missing, and is not a holder. When it
// returns it signs a late key, which the center appends to its copy of the roster.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
)

// LateKeySize is the length in bytes of an encoded LateKey.
const LateKeySize = 2 + keys.Size + len(keys.Signature{})

// ErrTooFewKeys means that a new epoch must wait for more meters to upload a key.
var ErrTooFewKeys = errors.New("under 90% of the meters have an epoch key")

// OutlastsKey reports whether an epoch that ends at expiryInterval would keep a key that was first used at
// originInterval beyond MaxEpochLength. A meter takes no slot that would cause that, so the authority signs none.
func OutlastsKey(expiryInterval, originInterval uint32, intervalLength time.Duration) bool {
	return int64(expiryInterval)-int64(originInterval) > int64(MaxEpochLength/intervalLength)
}

// LateKey is the epoch key of a slot that the authority signed without one.
type LateKey struct {
	Slot int
	Key  keys.Public
	// Signature is the member's, for the roster's neighborhood and epoch.
	Signature keys.Signature
}

// HasEpochKey reports whether the authority signed the slot with an epoch key.
func (m *Member) HasEpochKey() bool { return m.EpochKey != keys.Public{} }

// GetEpochKey returns the epoch key or late key of slot, or zero if it has neither.
func (r *Roster) GetEpochKey(slot int) keys.Public {
	if !r.Members[slot].HasEpochKey() {
		for _, late := range r.LateKeys {
			if late.Slot == slot {
				return late.Key
			}
		}
	}
	return r.Members[slot].EpochKey
}

// CanReport reports whether slot exists and has a key, without which no total can include it.
func (r *Roster) CanReport(slot int) bool {
	return slot < len(r.Members) && r.GetEpochKey(slot) != keys.Public{}
}

// ListEpochKeys returns GetEpochKey for each slot.
func (r *Roster) ListEpochKeys() []keys.Public {
	epochKeys := make([]keys.Public, len(r.Members))
	for slot := range epochKeys {
		epochKeys[slot] = r.GetEpochKey(slot)
	}
	return epochKeys
}

// AddLateKeys returns a copy of r with each of lateKeys whose slot has no key yet.
func (r *Roster) AddLateKeys(lateKeys ...LateKey) *Roster {
	next := *r
	for _, late := range lateKeys {
		if !next.CanReport(late.Slot) {
			next.LateKeys = append(slices.Clip(next.LateKeys), late)
		}
	}
	return &next
}

// VerifyLateKey checks that the member with the long-term key signer signed late for h's epoch.
func (h *Header) VerifyLateKey(d *deployment.Deployment, signer keys.Public, late LateKey) error {
	signed := identity.EpochKey{Neighborhood: h.Neighborhood, Epoch: h.Epoch, Key: late.Key, Signature: late.Signature}
	err := signed.Verify(d, signer)
	if err != nil && h.Format == unattestedFormat {
		return signed.VerifyLegacy(d, signer)
	}
	return err
}

// AppendLateKeys appends the encoding that ParseLateKeys accepts.
func AppendLateKeys(dst []byte, lateKeys []LateKey) []byte {
	for _, late := range lateKeys {
		dst = append(append(binary.BigEndian.AppendUint16(dst, uint16(late.Slot)), late.Key[:]...),
			late.Signature[:]...)
	}
	return dst
}

// ParseLateKeys decodes late keys whose slots are below slotCount. It checks no signature.
func ParseLateKeys(data []byte, slotCount int) (lateKeys []LateKey, err error) {
	if len(data)%LateKeySize != 0 {
		return nil, fmt.Errorf("late keys have %d bytes, expected a multiple of %d", len(data), LateKeySize)
	}
	for encoded := range slices.Chunk(data, LateKeySize) {
		late := LateKey{
			Slot: int(binary.BigEndian.Uint16(encoded)), Key: keys.Public(encoded[2:]),
			Signature: keys.Signature(encoded[2+keys.Size:]),
		}
		if err := checkRange("slot of a late key", late.Slot, 0, slotCount-1); err != nil {
			return nil, err
		}
		lateKeys = append(lateKeys, late)
	}
	return lateKeys, nil
}

// CountRequiredKeys returns the number of members that need an epoch key at the start of an epoch.
// With fewer, the operator could choose the committee by withholding the keys of honest meters.
func CountRequiredKeys(memberCount int) int {
	return memberCount - memberCount*floorMaxMissingPermille/1000
}

func checkKeyCount(initialMembers []Member) error {
	keyCount, required := len(listKeyedSlots(initialMembers)), CountRequiredKeys(len(initialMembers))
	if keyCount < required {
		return fmt.Errorf("%w: %d of %d, expected at least %d", ErrTooFewKeys, keyCount, len(initialMembers), required)
	}
	return nil
}

func listKeyedSlots(members []Member) []int {
	slots := make([]int, 0, len(members))
	for slot := range members {
		if members[slot].HasEpochKey() {
			slots = append(slots, slot)
		}
	}
	return slots
}
