package trust

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

const (
	// A certificate has format 2 if it ends with a Succession.
	plainFormat, successionFormat = 1, 2
	// The fields are the format, Serial, NotAfter and Key.
	certificateFieldsSize = 1 + 4 + 8 + ed25519.PublicKeySize
	// successionRank exceeds every Serial.
	successionRank = 1 << 31
	// maxNotAfter is the last second of the year 9999.
	maxNotAfter = 253402300799
)

var (
	// ErrWrongRoot means that a certificate was altered or was issued by another root.
	ErrWrongRoot = errors.New("the authority's certificate was not issued by the pinned root")
	// ErrExpired means that a roster outlasts the certificate of the key that signs it.
	ErrExpired = errors.New("the authority's certificate expires too early")
)

// Certificate is a root's statement that Key may sign rosters that expire by NotAfter.
type Certificate struct {
	// Serial increases with each certificate: see GetRank.
	Serial uint32
	// NotAfter has a resolution of one second.
	NotAfter time.Time
	Key      PublicKey
	// Signatures are those of the root that GetIssuer returns.
	Signatures Signatures
	// Succession is nil while the deployment's first root issues the certificates.
	Succession *Succession
}

// GetRank orders certificates. A roster must not follow one whose certificate has a higher rank,
// which is how a new certificate revokes the older ones, and a successor root its predecessor.
func (c *Certificate) GetRank() uint32 {
	if c.Succession != nil {
		return successionRank + c.Serial
	}
	return c.Serial
}

// GetIssuer returns the root that signs c in a deployment whose first root is first.
func (c *Certificate) GetIssuer(first Root) Root {
	if c.Succession != nil {
		return c.Succession.Root
	}
	return first
}

// GetSuccessorID returns the ID of the root in Succession, or zero.
func (c *Certificate) GetSuccessorID() RootID {
	if c.Succession != nil {
		return c.Succession.Root.ComputeID()
	}
	return RootID{}
}

func (c *Certificate) appendFields(dst []byte) []byte {
	format := byte(plainFormat)
	if c.Succession != nil {
		format = successionFormat
	}
	dst = binary.BigEndian.AppendUint32(append(dst, format), c.Serial)
	dst = binary.BigEndian.AppendUint64(dst, uint64(c.NotAfter.Unix()))
	return append(dst, c.Key[:]...)
}

func (c *Certificate) encodeMessage(first Root) []byte {
	id := c.GetIssuer(first).ComputeID()
	return c.appendFields(append([]byte(certificateLabel), id[:]...))
}

// Append appends the encoding that CutCertificate reads: 176 bytes with two signatures and no Succession.
func (c *Certificate) Append(dst []byte) []byte {
	if dst = c.Signatures.appendEncoding(c.appendFields(dst)); c.Succession != nil {
		return c.Succession.appendEncoding(dst)
	}
	return dst
}

// CutCertificate decodes the certificate at the start of data, and returns the
// bytes after it. It checks no signature.
func CutCertificate(data []byte) (c Certificate, rest []byte, err error) {
	if len(data) < certificateFieldsSize {
		return c, nil, fmt.Errorf("certificate has %d bytes, expected over %d", len(data), certificateFieldsSize)
	}
	format, serial, notAfter := data[0], binary.BigEndian.Uint32(data[1:]), binary.BigEndian.Uint64(data[5:])
	switch {
	case format != plainFormat && format != successionFormat:
		return c, nil, fmt.Errorf("certificate format version is %d, expected %d or %d",
			format, plainFormat, successionFormat)
	case serial >= successionRank:
		return c, nil, fmt.Errorf("certificate has serial %d, expected under %d", serial, uint32(successionRank))
	case notAfter > maxNotAfter:
		return c, nil, fmt.Errorf("certificate expires at Unix time %d, expected at most %d", notAfter,
			uint64(maxNotAfter))
	}
	c = Certificate{Serial: serial, NotAfter: time.Unix(int64(notAfter), 0).UTC(), Key: PublicKey(data[13:])}
	if c.Signatures, rest, err = cutSignatures(data[certificateFieldsSize:]); err == nil && format == successionFormat {
		c.Succession, rest, err = cutSuccession(rest)
	}
	return c, rest, err
}

// Sign adds the signature of key: to c if it is one of the issuer's, and to Succession if it is one
// of first's. Each key holder calls it separately.
func (c *Certificate) Sign(first Root, key ed25519.PrivateKey) error {
	hasSigned := c.Signatures.addSignature(c.GetIssuer(first), key, c.encodeMessage(first))
	if s := c.Succession; s != nil && s.Signatures.addSignature(first, key, s.encodeMessage(first)) || hasSigned {
		return nil
	}
	return fmt.Errorf("key %s is not in root %s", GetPublicKey(key), c.GetIssuer(first).ComputeID())
}

// Verify checks that the root first, or the successor that it names, issued c, and that c
// allows a roster that expires at rosterExpiry. The error wraps ErrWrongRoot or ErrExpired.
func (c *Certificate) Verify(first Root, rosterExpiry time.Time) error {
	if s := c.Succession; s != nil {
		if err := s.Signatures.verifyThreshold(first, s.encodeMessage(first)); err != nil {
			return fmt.Errorf("succession: %w", err)
		}
	}
	if err := c.Signatures.verifyThreshold(c.GetIssuer(first), c.encodeMessage(first)); err != nil {
		return err
	}
	if rosterExpiry.After(c.NotAfter) {
		return fmt.Errorf("%w: at %s, before %s",
			ErrExpired, c.NotAfter.UTC().Format(time.RFC3339), rosterExpiry.UTC().Format(time.RFC3339))
	}
	return nil
}

// IsRenewalDue reports whether c expires within 180 days. It can sign no routine
// rotation in its last 85 days, and the root key holders need time to meet.
func (c *Certificate) IsRenewalDue(now time.Time) bool {
	return c.NotAfter.Before(now.AddDate(0, 0, 180))
}

// Signer is the authority's signing key with its certificate.
type Signer struct {
	Key         ed25519.PrivateKey
	Certificate Certificate
}

// SelfCertify returns the root that consists of key alone, and key as a signer
// that this root certifies without an expiry. It is for simulated deployments,
// in which one program plays every role.
func SelfCertify(key ed25519.PrivateKey) (Root, Signer) {
	root := NewSingleKeyRoot(GetPublicKey(key))
	certificate := Certificate{Serial: 1, NotAfter: time.Unix(maxNotAfter, 0).UTC(), Key: root.Keys[0]}
	certificate.Signatures.addSignature(root, key, certificate.encodeMessage(root))
	return root, Signer{Key: key, Certificate: certificate}
}
