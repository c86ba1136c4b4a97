package wire

import (
	"encoding/binary"
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// MaxSlotCount is the largest ShareRequest.SlotCount. The encoding of a set
// never exceeds one bit per slot, so every set of this size fits a datagram.
const MaxSlotCount = 8400

const (
	authorizationOffset = sequenceSize + intervalSize + 2
	// shareRequestPrefixSize is the length of the fields before the included set.
	shareRequestPrefixSize = authorizationOffset + keys.TagSize + 2
)

// ShareRequest asks a holder for its share for the frozen set of an interval.
type ShareRequest struct {
	// Sequence is repeated in the ShareResponse.
	Sequence, Interval uint32
	RosterVersion      uint16
	// Authorization is the center's tag on the set, for this holder.
	Authorization keys.Tag
	// SlotCount exceeds every slot of Included, and is at most MaxSlotCount.
	SlotCount int
	// Included has no trailing zero byte after parsing.
	Included slotset.Set
}

// Append appends the encoded body to dst.
func (r ShareRequest) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, r.Sequence)
	dst = binary.BigEndian.AppendUint32(dst, r.Interval)
	dst = binary.BigEndian.AppendUint16(dst, r.RosterVersion)
	dst = append(dst, r.Authorization[:]...)
	dst = binary.BigEndian.AppendUint16(dst, uint16(r.SlotCount))
	return appendRiceSet(dst, r.Included, r.SlotCount)
}

// SetSequence overwrites the Sequence of an encoded ShareRequest.
func SetSequence(body []byte, sequence uint32) { binary.BigEndian.PutUint32(body, sequence) }

// SetAuthorization overwrites the Authorization of an encoded ShareRequest, so
// that one encoding of the included set serves every holder.
func SetAuthorization(body []byte, authorization keys.Tag) {
	copy(body[authorizationOffset:], authorization[:])
}

// ParseShareRequest decodes a body of TypeShareRequest.
func ParseShareRequest(body []byte) (ShareRequest, error) {
	if err := checkMinimumSize(TypeShareRequest, body, shareRequestPrefixSize+1); err != nil {
		return ShareRequest{}, err
	}
	slotCount := int(binary.BigEndian.Uint16(body[22:]))
	if slotCount > MaxSlotCount {
		return ShareRequest{}, fmt.Errorf("share_request slot count is %d, expected at most %d",
			slotCount, MaxSlotCount)
	}
	included, err := parseRiceSet(body[shareRequestPrefixSize:], slotCount)
	if err != nil {
		return ShareRequest{}, fmt.Errorf("share_request included set: %w", err)
	}
	return ShareRequest{
		Sequence:      binary.BigEndian.Uint32(body),
		Interval:      binary.BigEndian.Uint32(body[4:]),
		RosterVersion: binary.BigEndian.Uint16(body[8:]),
		Authorization: keys.Tag(body[authorizationOffset:]),
		SlotCount:     slotCount,
		Included:      included,
	}, nil
}
