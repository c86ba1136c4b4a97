package rostersync

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// Enrollment is SectionEnrollment. For a meter that is not a member, every field
// but Header is zero.
type Enrollment struct {
	// Header is an encoded roster.SignedHeader.
	Header []byte
	roster.Period
	// EpochKey is zero if the authority signed the slot without one.
	EpochKey keys.Public
	// IsHolder selects SectionMembers instead of SectionCommittee.
	IsHolder bool
	// Grant is all zeros while the center has no key for the slot.
	Grant []byte
	Proof []byte
}

// IsMember reports whether the fog node claims that the roster lists the meter.
func (e *Enrollment) IsMember() bool { return e.Grant != nil }

// HasGrant reports whether the center has an epoch key for the member's slot.
func (e *Enrollment) HasGrant() bool { return slices.Max(e.Grant) != 0 }

// ParseEnrollment splits SectionEnrollment. It verifies nothing, and the result
// aliases section.
func ParseEnrollment(section []byte) (*Enrollment, error) {
	const grantOffset = roster.PeriodSize + keys.Size + 1
	const proofOffset = grantOffset + centerlink.GrantSize
	_, entry, err := roster.CutSignedHeader(section)
	if err != nil || len(entry) == 0 {
		return &Enrollment{Header: section}, err
	}
	if len(entry) < proofOffset {
		return nil, fmt.Errorf("enrollment section has %d bytes after the header, expected 0 or at least %d",
			len(entry), proofOffset)
	}
	return &Enrollment{
		Header:   section[:len(section)-len(entry)],
		Period:   roster.ParsePeriod([roster.PeriodSize]byte(entry)),
		EpochKey: keys.Public(entry[roster.PeriodSize:]),
		IsHolder: entry[grantOffset-1] != 0,
		Grant:    entry[grantOffset:proofOffset],
		Proof:    entry[proofOffset:],
	}, nil
}

func encodeKeys(list []keys.Public) []byte {
	data := make([]byte, 0, keys.Size*len(list))
	for _, key := range list {
		data = append(data, key[:]...)
	}
	return data
}

// ParseCommittee decodes SectionCommittee and verifies it against header.
func ParseCommittee(header *roster.Header, section []byte) ([]keys.Public, error) {
	if expected := keys.Size * header.CommitteeSize; len(section) != expected {
		return nil, fmt.Errorf("committee section has %d bytes, expected %d", len(section), expected)
	}
	committee := roster.ParseKeys(section)
	return committee, header.VerifyCommittee(committee)
}
