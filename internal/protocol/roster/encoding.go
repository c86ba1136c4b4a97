package roster

// An encoded roster is:
//
//	signed header
//	committee  uint16 slot for each holder
//	entries    EntrySize bytes for each member
//	metadata   seed || neighborhood ID || each member's ID; an ID has a uint8 length prefix

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// MarshalBinary encodes a signed roster.
func (r *Roster) MarshalBinary() ([]byte, error) {
	data, err := r.GetSignedHeader().MarshalBinary()
	if err != nil {
		return nil, r.wrapError(err)
	}
	metadata := r.appendMetadata(nil)
	data = slices.Grow(data, 2*len(r.Committee)+EntrySize*len(r.Members)+len(metadata))
	for _, slot := range r.Committee {
		data = binary.BigEndian.AppendUint16(data, uint16(slot))
	}
	for _, member := range r.Members {
		data = member.AppendEntry(data)
	}
	return append(data, metadata...), nil
}

func (r *Roster) appendMetadata(dst []byte) []byte {
	dst = appendID(append(dst, r.Seed[:]...), r.NeighborhoodID)
	for _, member := range r.Members {
		dst = appendID(dst, member.ID)
	}
	return dst
}

func appendID(dst []byte, id string) []byte { return append(append(dst, byte(len(id))), id...) }

func (r *Roster) hashMetadata() Hash {
	return sha256.Sum256(r.appendMetadata(labelMessage(metadataHashLabel)))
}

// Parse decodes a roster, and keeps no reference to data. It checks the layout
// and computes no hash: call Verify unless data comes from verified storage.
func Parse(data []byte) (*Roster, error) {
	signed, err := ParseSignedHeader(data[:min(len(data), SignedHeaderSize)])
	if err != nil {
		return nil, err
	}
	entriesOffset := SignedHeaderSize + 2*signed.CommitteeSize
	seedOffset := entriesOffset + EntrySize*signed.MemberCount
	idsOffset := seedOffset + len(Seed{})
	maximumSize := idsOffset + (1+signed.MemberCount)*(1+MaxIDLength)
	if err := checkRange("roster length in bytes", len(data), idsOffset, maximumSize); err != nil {
		return nil, err
	}
	r := &Roster{
		Header:    signed.Header,
		Signature: signed.Signature,
		Seed:      Seed(data[seedOffset:]),
		Members:   make([]Member, signed.MemberCount),
		Committee: make([]int, signed.CommitteeSize),
	}
	for index := range r.Committee {
		r.Committee[index] = int(binary.BigEndian.Uint16(data[SignedHeaderSize+2*index:]))
		if err := checkRange("roster committee slot", r.Committee[index], 0, r.InitialMemberCount-1); err != nil {
			return nil, err
		}
	}
	for slot := range r.Members {
		r.Members[slot] = ParseEntry([EntrySize]byte(data[entriesOffset+EntrySize*slot:]))
	}
	if err := r.parseIDs(string(data[idsOffset:])); err != nil {
		return nil, err
	}
	return r, nil
}

// parseIDs sets the member IDs to substrings of text, so that they share one
// allocation.
func (r *Roster) parseIDs(text string) error {
	neighborhoodID, text, isComplete := cutID(text)
	if !isComplete {
		return fmt.Errorf("roster of neighborhood %d is truncated in the neighborhood ID", r.Neighborhood)
	}
	// The neighborhood ID outlives rosters, and must not retain text.
	r.NeighborhoodID = strings.Clone(neighborhoodID)
	for slot := range r.Members {
		if r.Members[slot].ID, text, isComplete = cutID(text); !isComplete {
			return r.wrapError(fmt.Errorf("truncated in the ID of slot %d", slot))
		}
	}
	if text != "" {
		return r.wrapError(fmt.Errorf("%d trailing bytes", len(text)))
	}
	return nil
}

func cutID(text string) (id, remaining string, isComplete bool) {
	if text == "" || len(text) <= int(text[0]) {
		return "", "", false
	}
	end := 1 + int(text[0])
	return text[1:end], text[end:], true
}
