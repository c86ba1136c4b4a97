package rostersync

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// Role is what a roster makes of a member. The fog node states it, and the meter
// verifies it against the header.
type Role uint8

// The roles.
const (
	// RoleReporter has an epoch key, and downloads SectionCommittee.
	RoleReporter Role = iota
	// RoleHolder has an epoch key, and downloads SectionMembers.
	RoleHolder
	// RoleLate is RoleReporter for a slot that was signed without an epoch key.
	RoleLate
)

// Enrollment is SectionEnrollment. For a meter that is not a member, every field
// but Header is zero.
type Enrollment struct {
	// Header is an encoded roster.SignedHeader.
	Header []byte
	roster.Period
	Role Role
	// Grant is all zeros while the center has no key for the slot.
	Grant []byte
	Proof []byte
}

// IsMember reports whether the fog node claims that the roster lists the meter.
func (e *Enrollment) IsMember() bool { return e.Grant != nil }

// IsHolder reports whether the fog node claims that the meter is a share holder.
func (e *Enrollment) IsHolder() bool { return e.Role == RoleHolder }

// ParseEnrollment splits SectionEnrollment. It verifies nothing, and the result
// aliases section.
func ParseEnrollment(section []byte) (*Enrollment, error) {
	const grantOffset = roster.PeriodSize + 1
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
		Header: section[:len(section)-len(entry)],
		Period: roster.ParsePeriod([roster.PeriodSize]byte(entry)),
		Role:   Role(entry[roster.PeriodSize]),
		Grant:  entry[grantOffset:proofOffset],
		Proof:  entry[proofOffset:],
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
