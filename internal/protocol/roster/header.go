package roster

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	// FormatVersion is the first byte of an encoded header, roster or route.
	FormatVersion = 1
	// SignedHeaderSize is the length in bytes of an encoded SignedHeader.
	SignedHeaderSize = headerFieldsSize + ed25519.SignatureSize

	headerFieldsSize = 27 + 3*sha256.Size
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// Header is the signed part of a roster. Its three hashes commit to the rest,
// so a meter fetches and verifies only the parts that it needs.
type Header struct {
	Neighborhood uint32
	// Epoch and Version start at 1. Version counts across epochs.
	Epoch, Version uint16
	Scheme         scheme.ID
	// The roster is valid for FirstInterval <= interval < ExpiryInterval.
	FirstInterval, ExpiryInterval uint32
	Threshold, CommitteeSize      int
	// MemberCount is the number of slots, retired members included.
	MemberCount int
	// InitialMemberCount is the MemberCount of the epoch's first version.
	InitialMemberCount int
	Limits             Limits
	// CommitteeHash commits to the holders' keys: see VerifyCommittee.
	CommitteeHash Hash
	// MembersRoot commits to each slot's key and enrollment period: see
	// VerifyMember and VerifyMembers.
	MembersRoot Hash
	// MetadataHash commits to the seed and the IDs, which meters do not need.
	MetadataHash Hash
}

// Covers reports whether the roster has begun and has not expired at interval.
func (h *Header) Covers(interval uint32) bool {
	return h.FirstInterval <= interval && interval < h.ExpiryInterval
}

// GetChangeLimit returns the number of joins plus removals allowed in the epoch.
func (h *Header) GetChangeLimit() int { return h.InitialMemberCount * maxChangePercent / 100 }

// ComputeContext returns scheme.Params.Context, which is the same for every
// version of an epoch.
func (h *Header) ComputeContext(deploymentID []byte) Hash {
	message := binary.BigEndian.AppendUint32(labelMessage(contextLabel, deploymentID), h.Neighborhood)
	message = binary.BigEndian.AppendUint16(message, h.Epoch)
	message = append(message, byte(h.Scheme), byte(h.Threshold))
	return sha256.Sum256(append(message, h.CommitteeHash[:]...))
}

// BuildSchemeParams returns the epoch's public parameters. committee must have
// passed VerifyCommittee.
func (h *Header) BuildSchemeParams(d *deployment.Deployment, committee []keys.Public) scheme.Params {
	return scheme.Params{
		Scheme:      h.Scheme,
		Context:     h.ComputeContext(d.ID),
		Threshold:   h.Threshold,
		Committee:   committee,
		PaillierKey: d.CenterPaillierKey,
	}
}

func (h *Header) validateFields() error {
	if err := cmp.Or(
		checkRange("epoch", int(h.Epoch), 1, math.MaxUint16),
		checkRange("version", int(h.Version), 1, math.MaxUint16),
		checkRange("initial member count", h.InitialMemberCount, 1, MaxInitialMemberCount),
		h.Limits.Validate(),
	); err != nil {
		return err
	}
	expectedCommitteeSize := min(h.InitialMemberCount, MaxCommitteeSize)
	switch {
	case h.Scheme != scheme.Paillier && h.Scheme != scheme.ElGamal:
		return fmt.Errorf("scheme %d is unknown", h.Scheme)
	case h.ExpiryInterval <= h.FirstInterval:
		return fmt.Errorf("expiry interval %d is not after first interval %d", h.ExpiryInterval, h.FirstInterval)
	case h.CommitteeSize != expectedCommitteeSize:
		return fmt.Errorf("committee size is %d, expected %d", h.CommitteeSize, expectedCommitteeSize)
	case h.Threshold != ComputeThreshold(h.CommitteeSize):
		return fmt.Errorf("threshold is %d, expected %d", h.Threshold, ComputeThreshold(h.CommitteeSize))
	case h.MemberCount < h.InitialMemberCount:
		return fmt.Errorf("member count %d is below initial member count %d", h.MemberCount, h.InitialMemberCount)
	}
	return h.checkChangeCount(h.MemberCount - h.InitialMemberCount)
}

func (h *Header) appendFields(dst []byte) []byte {
	dst = append(dst, FormatVersion)
	dst = binary.BigEndian.AppendUint32(dst, h.Neighborhood)
	dst = binary.BigEndian.AppendUint16(dst, h.Epoch)
	dst = binary.BigEndian.AppendUint16(dst, h.Version)
	dst = append(dst, byte(h.Scheme))
	dst = binary.BigEndian.AppendUint32(dst, h.FirstInterval)
	dst = binary.BigEndian.AppendUint32(dst, h.ExpiryInterval)
	dst = append(dst, byte(h.Threshold), byte(h.CommitteeSize))
	dst = binary.BigEndian.AppendUint16(dst, uint16(h.MemberCount))
	dst = binary.BigEndian.AppendUint16(dst, uint16(h.InitialMemberCount))
	dst = binary.BigEndian.AppendUint16(dst, uint16(h.Limits.MinIncluded))
	dst = append(dst, byte(h.Limits.MaxMissingPermille))
	dst = append(dst, h.CommitteeHash[:]...)
	dst = append(dst, h.MembersRoot[:]...)
	return append(dst, h.MetadataHash[:]...)
}

// SignedHeader is a Header with the authority's signature. Its encoding is also
// the first SignedHeaderSize bytes of an encoded Roster.
type SignedHeader struct {
	Header
	Signature []byte
}

// MarshalBinary returns the SignedHeaderSize bytes that ParseSignedHeader accepts.
func (s *SignedHeader) MarshalBinary() ([]byte, error) {
	return appendSignature(s.appendFields(make([]byte, 0, SignedHeaderSize)), s.Signature)
}

// ParseSignedHeader decodes a header and checks the range of each field. It does
// not check the signature.
func ParseSignedHeader(data []byte) (*SignedHeader, error) {
	if len(data) != SignedHeaderSize {
		return nil, fmt.Errorf("roster header has %d bytes, expected %d", len(data), SignedHeaderSize)
	}
	if data[0] != FormatVersion {
		return nil, fmt.Errorf("roster format version is %d, expected %d", data[0], FormatVersion)
	}
	header := Header{
		Neighborhood:       binary.BigEndian.Uint32(data[1:]),
		Epoch:              binary.BigEndian.Uint16(data[5:]),
		Version:            binary.BigEndian.Uint16(data[7:]),
		Scheme:             scheme.ID(data[9]),
		FirstInterval:      binary.BigEndian.Uint32(data[10:]),
		ExpiryInterval:     binary.BigEndian.Uint32(data[14:]),
		Threshold:          int(data[18]),
		CommitteeSize:      int(data[19]),
		MemberCount:        int(binary.BigEndian.Uint16(data[20:])),
		InitialMemberCount: int(binary.BigEndian.Uint16(data[22:])),
		Limits: Limits{
			MinIncluded: int(binary.BigEndian.Uint16(data[24:])), MaxMissingPermille: int(data[26]),
		},
		CommitteeHash: Hash(data[27:]),
		MembersRoot:   Hash(data[59:]),
		MetadataHash:  Hash(data[91:]),
	}
	if err := header.validateFields(); err != nil {
		return nil, fmt.Errorf("roster header: %w", err)
	}
	return &SignedHeader{Header: header, Signature: slices.Clone(data[headerFieldsSize:])}, nil
}

// Verify checks the range of each field and the authority's signature.
func (s *SignedHeader) Verify(d *deployment.Deployment) error {
	err := s.validateFields()
	if err == nil && !isSignatureValid(d.AuthorityKey, headerSignatureLabel, d.ID, s.appendFields(nil), s.Signature) {
		err = ErrSignature
	}
	if err != nil {
		return fmt.Errorf("roster version %d of neighborhood %d: %w", s.Version, s.Neighborhood, err)
	}
	return nil
}
