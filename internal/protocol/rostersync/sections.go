package rostersync

import (
	"encoding/binary"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const periodSize = 10

// Period is the enrollment period of one slot, as in roster.Member.
type Period struct {
	Slot        int
	From, Until uint32
}

func appendPeriod(dst []byte, slot int, member roster.Member) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(slot))
	dst = binary.BigEndian.AppendUint32(dst, member.From)
	return binary.BigEndian.AppendUint32(dst, member.Until)
}

func parsePeriod(data []byte) Period {
	return Period{
		Slot: int(binary.BigEndian.Uint16(data)), From: binary.BigEndian.Uint32(data[2:]),
		Until: binary.BigEndian.Uint32(data[6:]),
	}
}

// MakeMember returns the roster entry that key has if p is its period.
func (p Period) MakeMember(key keys.Public) roster.Member {
	return roster.Member{Key: key, From: p.From, Until: p.Until}
}

// Enrollment is SectionEnrollment. For a meter that is not a member, every field
// but Header is zero.
type Enrollment struct {
	// Header is an encoded roster.SignedHeader.
	Header []byte
	Period
	// IsHolder selects SectionMembers instead of SectionCommittee.
	IsHolder bool
	Grant    []byte
	Proof    []byte
}

// IsMember reports whether the fog node claims that the roster lists the meter.
func (e *Enrollment) IsMember() bool { return e.Grant != nil }

// ParseEnrollment splits SectionEnrollment. It verifies nothing, and the result
// aliases section.
func ParseEnrollment(section []byte) (*Enrollment, error) {
	const grantOffset = roster.SignedHeaderSize + periodSize + 1
	const proofOffset = grantOffset + centerlink.GrantSize
	if len(section) == roster.SignedHeaderSize {
		return &Enrollment{Header: section}, nil
	}
	if len(section) < proofOffset {
		return nil, fmt.Errorf("enrollment section has %d bytes, expected %d or at least %d",
			len(section), roster.SignedHeaderSize, proofOffset)
	}
	return &Enrollment{
		Header:   section[:roster.SignedHeaderSize],
		Period:   parsePeriod(section[roster.SignedHeaderSize:]),
		IsHolder: section[grantOffset-1] != 0,
		Grant:    section[grantOffset:proofOffset],
		Proof:    section[proofOffset:],
	}, nil
}

func encodeKeys(list []keys.Public) []byte {
	data := make([]byte, 0, keys.Size*len(list))
	for _, key := range list {
		data = append(data, key[:]...)
	}
	return data
}

func parseKeys(data []byte) []keys.Public {
	list := make([]keys.Public, len(data)/keys.Size)
	for index := range list {
		list[index] = keys.Public(data[keys.Size*index:])
	}
	return list
}

// ParseCommittee decodes SectionCommittee and verifies it against header.
func ParseCommittee(header *roster.Header, section []byte) ([]keys.Public, error) {
	if expected := keys.Size * header.CommitteeSize; len(section) != expected {
		return nil, fmt.Errorf("committee section has %d bytes, expected %d", len(section), expected)
	}
	committee := parseKeys(section)
	return committee, header.VerifyCommittee(committee)
}

// Members is SectionMembers: every slot's key, each holder's slot, and each
// period other than the whole epoch. The keys come first because they are
// append-only, so after an amendment a holder downloads only the rest.
type Members struct {
	// Keys is indexed by slot.
	Keys []keys.Public
	// Committee is indexed by committee index.
	Committee []keys.Public

	partialPeriods []Period
}

func encodeMembers(r *roster.Roster) []byte {
	data := encodeKeys(r.MemberKeys())
	for _, slot := range r.Committee {
		data = binary.BigEndian.AppendUint16(data, uint16(slot))
	}
	for slot, member := range r.Members {
		if member.From != r.FirstInterval || member.Until != 0 {
			data = appendPeriod(data, slot, member)
		}
	}
	return data
}

// ParseMembers decodes SectionMembers and verifies it against header.
func ParseMembers(header *roster.Header, section []byte) (*Members, error) {
	committeeOffset := keys.Size * header.MemberCount
	periodsOffset := committeeOffset + 2*header.CommitteeSize
	if len(section) < periodsOffset || (len(section)-periodsOffset)%periodSize != 0 {
		return nil, fmt.Errorf("members section has %d bytes, expected %d plus a multiple of %d",
			len(section), periodsOffset, periodSize)
	}
	members := &Members{
		Keys: parseKeys(section[:committeeOffset]), Committee: make([]keys.Public, header.CommitteeSize),
	}
	for index := range members.Committee {
		slot := int(binary.BigEndian.Uint16(section[committeeOffset+2*index:]))
		if slot >= header.MemberCount {
			return nil, fmt.Errorf("holder %d has slot %d, expected less than %d", index, slot, header.MemberCount)
		}
		members.Committee[index] = members.Keys[slot]
	}
	entries := make([]roster.Member, header.MemberCount)
	for slot, key := range members.Keys {
		entries[slot] = roster.Member{Key: key, From: header.FirstInterval}
	}
	previousSlot := -1
	for encoded := range slices.Chunk(section[periodsOffset:], periodSize) {
		// The root would cover only the last period of a repeated slot, and the
		// others could lower the enrolled count.
		period := parsePeriod(encoded)
		if period.Slot <= previousSlot || period.Slot >= header.MemberCount {
			return nil, fmt.Errorf("period has slot %d, expected %d to %d",
				period.Slot, previousSlot+1, header.MemberCount-1)
		}
		previousSlot, entries[period.Slot] = period.Slot, period.MakeMember(members.Keys[period.Slot])
		members.partialPeriods = append(members.partialPeriods, period)
	}
	if err := header.VerifyMembers(entries); err != nil {
		return nil, err
	}
	return members, header.VerifyCommittee(members.Committee)
}

// CheckIncluded returns an error unless included consists of slots that are
// enrolled for interval and meets limits. The interval must be in the epoch.
func (m *Members) CheckIncluded(limits roster.Limits, interval uint32, included slotset.Set) error {
	for slot := len(m.Keys); slot < 8*len(included); slot++ {
		if included.Contains(slot) {
			return fmt.Errorf("included slot %d is not in the roster of %d slots", slot, len(m.Keys))
		}
	}
	enrolledCount := len(m.Keys)
	for _, period := range m.partialPeriods {
		if period.MakeMember(m.Keys[period.Slot]).IsEnrolled(interval) {
			continue
		}
		if included.Contains(period.Slot) {
			return fmt.Errorf("included slot %d is not enrolled for interval %d", period.Slot, interval)
		}
		enrolledCount--
	}
	if includedCount := included.Count(); !limits.Permit(includedCount, enrolledCount) {
		return fmt.Errorf("set includes %d of %d enrolled meters, expected at least %d",
			includedCount, enrolledCount, limits.CountRequired(enrolledCount))
	}
	return nil
}
