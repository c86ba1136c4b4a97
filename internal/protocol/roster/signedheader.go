package roster

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

const (
	// legacyFieldsSize is the length of the fields up to MetadataHash, with which LegacyFormat ends.
	legacyFieldsSize = 123
	// fixedFieldsSize is the length of the fields before the Paillier modulus.
	fixedFieldsSize = 235
	// extensionSize is the length of the label count and the option flags, which follow it in ExtendedFormat.
	extensionSize = 2
	// reactiveFlag is the option flag of Header.HasReactive.
	reactiveFlag = 1 << 0
)

// SignedHeader is a Header with the authority's signature. Its encoding is also
// the start of an encoded Roster.
type SignedHeader struct {
	Header
	Certificate trust.Certificate
	Signature   []byte
}

func (h *Header) appendFields(dst []byte) []byte {
	dst = append(dst, h.Format)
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
	dst = append(dst, slices.Concat(h.CommitteeHash[:], h.MembersRoot[:], h.MetadataHash[:])...)
	if h.Format == LegacyFormat {
		return dst
	}
	return h.appendEpochConstants(binary.BigEndian.AppendUint32(append(dst, h.PeersHash[:]...), h.IssuedInterval))
}

// appendEpochConstants appends the interval length, the center's keys and the extension.
func (h *Header) appendEpochConstants(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, uint64(h.IntervalLength))
	dst = binary.BigEndian.AppendUint16(dst, h.Center.Serial)
	dst = append(append(dst, h.Center.Signing[:]...), h.Center.Agreement[:]...)
	dst = append(binary.BigEndian.AppendUint16(dst, uint16(len(h.Center.Paillier))), h.Center.Paillier...)
	if h.Format == ExtendedFormat {
		var flags byte
		if h.HasReactive {
			flags |= reactiveFlag
		}
		dst = append(dst, byte(h.LabelCount), flags)
	}
	return dst
}

// encodeSignedPart returns the encoding without the signature.
func (s *SignedHeader) encodeSignedPart() []byte {
	if s.Format == LegacyFormat {
		return s.appendFields(nil)
	}
	return s.Certificate.Append(s.appendFields(nil))
}

// MarshalBinary returns the bytes that ParseSignedHeader accepts.
func (s *SignedHeader) MarshalBinary() ([]byte, error) {
	return appendSignature(s.encodeSignedPart(), s.Signature)
}

// ParseSignedHeader decodes a header and checks the range of each field. It does
// not check the signature.
func ParseSignedHeader(data []byte) (*SignedHeader, error) {
	signed, rest, err := CutSignedHeader(data)
	if err == nil && len(rest) > 0 {
		return nil, fmt.Errorf("roster header has %d trailing bytes", len(rest))
	}
	return signed, err
}

// CutSignedHeader is ParseSignedHeader for the start of data, and returns the rest.
func CutSignedHeader(data []byte) (signed *SignedHeader, rest []byte, err error) {
	signed = &SignedHeader{}
	if signed.Header, rest, err = cutFields(data); err == nil && signed.Format != LegacyFormat {
		signed.Certificate, rest, err = trust.CutCertificate(rest)
	}
	if err == nil && len(rest) < ed25519.SignatureSize {
		err = fmt.Errorf("signature has %d bytes, expected %d", len(rest), ed25519.SignatureSize)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("roster header: %w", err)
	}
	signed.Signature = slices.Clone(rest[:ed25519.SignatureSize])
	return signed, rest[ed25519.SignatureSize:], nil
}

func cutFields(data []byte) (h Header, rest []byte, err error) {
	if len(data) < legacyFieldsSize {
		return h, nil, fmt.Errorf("%d bytes, expected at least %d", len(data), legacyFieldsSize)
	}
	if err := checkRange("roster format version", int(data[0]), LegacyFormat, ExtendedFormat); err != nil {
		return h, nil, err
	}
	h = Header{
		Format:             data[0],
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
		Limits:             Limits{int(binary.BigEndian.Uint16(data[24:])), int(data[26])},
		CommitteeHash:      Hash(data[27:]),
		MembersRoot:        Hash(data[59:]),
		MetadataHash:       Hash(data[91:]),
	}
	if h.Format == LegacyFormat {
		return h, data[legacyFieldsSize:], h.validateFields()
	}
	size := fixedFieldsSize
	if len(data) >= size {
		size += int(binary.BigEndian.Uint16(data[fixedFieldsSize-2:]))
	}
	if len(data) < size {
		return h, nil, fmt.Errorf("%d bytes, expected at least %d", len(data), size)
	}
	h.PeersHash, h.IssuedInterval = Hash(data[123:]), binary.BigEndian.Uint32(data[155:])
	h.IntervalLength = time.Duration(binary.BigEndian.Uint64(data[159:]))
	h.Center = deployment.CenterKeys{
		Serial: binary.BigEndian.Uint16(data[167:]), Signing: trust.PublicKey(data[169:]),
		Agreement: keys.Public(data[201:]), Paillier: string(data[fixedFieldsSize:size]),
	}
	if rest = data[size:]; h.Format == ExtendedFormat {
		if len(rest) < extensionSize || rest[1]&^reactiveFlag != 0 {
			return h, nil, fmt.Errorf("the label count and option flags are %.2x, expected the flags 00 or 01", rest)
		}
		h.LabelCount, h.HasReactive, rest = int(rest[0]), rest[1]&reactiveFlag != 0, rest[extensionSize:]
	}
	return h, rest, h.validateFields()
}

// Verify checks the range of each field, the chain of signatures from d.Root, and
// that the header agrees with d.
func (s *SignedHeader) Verify(d *deployment.Deployment) error {
	err := s.validateFields()
	if err == nil {
		err = s.verifySignature(d)
	}
	if err == nil && s.Format != LegacyFormat {
		err = s.checkDeployment(d)
	}
	if err != nil {
		return fmt.Errorf("roster version %d of neighborhood %d: %w", s.Version, s.Neighborhood, err)
	}
	return nil
}

func (s *SignedHeader) verifySignature(d *deployment.Deployment) error {
	key, root := s.Certificate.Key, d.Root
	if s.Format == LegacyFormat && len(root.Keys) == 1 {
		key = root.Keys[0]
	} else if err := s.Certificate.Verify(root, d.Timing.StartTime(s.ExpiryInterval)); err != nil {
		return err
	}
	if !isSignatureValid(key[:], headerSignatureLabel, d.ID, s.encodeSignedPart(), s.Signature) {
		return ErrSignature
	}
	return nil
}

// checkDeployment finds a mistyped deployment file. Keys with another serial have
// been rotated, and the roster's are the valid ones.
func (h *Header) checkDeployment(d *deployment.Deployment) error {
	var field string
	switch expected := d.GetCenterKeys(); {
	case h.IntervalLength != d.Timing.Interval:
		field = "timing.interval"
	case h.Center.Serial != expected.Serial:
		return nil
	case h.Center.Signing != expected.Signing:
		field = "center_signing_key"
	case h.Center.Agreement != expected.Agreement:
		field = "center_agreement_key"
	case h.Scheme == scheme.Paillier && h.Center.Paillier != expected.Paillier:
		field = "center_paillier_key"
	default:
		return nil
	}
	return fmt.Errorf("%s in the deployment file differs from the one that the authority signed", field)
}
