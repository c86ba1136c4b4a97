package roster

// An encoded roster is:
//
//	signed header
//	committee  uint16 slot for each holder
//	entries    EntrySize bytes for each member
//	labels     the label index of each member, if the header has labels
//	metadata   seed || neighborhood ID || each member's ID || the partition, if the header has labels;
//	           an ID has a uint8 length prefix
//	late keys  LateKeySize bytes each, in order of arrival

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/protocol/partition"
)

// MarshalBinary encodes a signed roster.
func (r *Roster) MarshalBinary() ([]byte, error) {
	data, err := r.GetSignedHeader().MarshalBinary()
	if err != nil {
		return nil, r.wrapError(err)
	}
	metadata := r.appendMetadata(nil)
	data = slices.Grow(data, 2*len(r.Committee)+EntrySize*len(r.Members)+len(r.LabelIndexes)+len(metadata))
	data = r.appendCommittee(data)
	for slot := range r.Members {
		data = r.appendEntry(data, &r.Members[slot])
	}
	return AppendLateKeys(append(append(data, r.LabelIndexes...), metadata...), r.LateKeys), nil
}

func (r *Roster) appendMetadata(dst []byte) []byte {
	dst = appendID(append(dst, r.Seed[:]...), r.NeighborhoodID)
	for _, member := range r.Members {
		dst = appendID(dst, member.ID)
	}
	if r.LabelCount > 0 {
		dst = r.Partition.Append(dst)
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
	signed, body, err := CutSignedHeader(data)
	if err != nil {
		return nil, err
	}
	entriesOffset, entrySize := 2*signed.CommitteeSize, signed.getEntrySize()
	labelsOffset := entriesOffset + entrySize*signed.MemberCount
	seedOffset := labelsOffset + signed.getLabelIndexesSize()
	idsOffset := seedOffset + len(Seed{})
	maximumSize := idsOffset + (1+signed.MemberCount+signed.LabelCount)*(1+MaxIDLength+LateKeySize)
	if err := checkRange("roster length in bytes after the header", len(body), idsOffset, maximumSize); err != nil {
		return nil, err
	}
	r := &Roster{
		Header:      signed.Header,
		Certificate: signed.Certificate,
		Signature:   signed.Signature,
		Seed:        Seed(body[seedOffset:]),
		Members:     make([]Member, signed.MemberCount),
	}
	if r.Committee, err = r.parseCommittee(body); err != nil {
		return nil, err
	}
	for slot := range r.Members {
		r.Members[slot] = parseEntry(body[entriesOffset+entrySize*slot:][:entrySize])
	}
	rest, err := r.parseIDs(string(body[idsOffset:]))
	if err != nil {
		return nil, err
	}
	encodedLateKeys := []byte(rest)
	if r.LabelIndexes, err = r.parseLabelIndexes(body[labelsOffset:]); err == nil && r.LabelCount > 0 {
		r.Partition, encodedLateKeys, err = partition.Cut(encodedLateKeys)
	}
	if err == nil {
		r.LateKeys, err = ParseLateKeys(encodedLateKeys, r.MemberCount)
	}
	if err != nil {
		return nil, r.wrapError(err)
	}
	return r, nil
}

// parseIDs sets the member IDs to substrings of text, so that they share one
// allocation, and returns the rest of text.
func (r *Roster) parseIDs(text string) (string, error) {
	neighborhoodID, text, isComplete := cutID(text)
	if !isComplete {
		return "", fmt.Errorf("roster of neighborhood %d is truncated in the neighborhood ID", r.Neighborhood)
	}
	// The neighborhood ID outlives rosters, and must not retain text.
	r.NeighborhoodID = strings.Clone(neighborhoodID)
	for slot := range r.Members {
		if r.Members[slot].ID, text, isComplete = cutID(text); !isComplete {
			return "", r.wrapError(fmt.Errorf("truncated in the ID of slot %d", slot))
		}
	}
	return text, nil
}

func cutID(text string) (id, remaining string, isComplete bool) {
	if text == "" || len(text) <= int(text[0]) {
		return "", "", false
	}
	end := 1 + int(text[0])
	return text[1:end], text[end:], true
}
