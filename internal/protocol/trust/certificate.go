package trust

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	certificateFormatVersion = 1
	// The prefix is the format version, Serial, NotAfter, Key and the signature count.
	certificatePrefixSize = 1 + 4 + 8 + ed25519.PublicKeySize + 1
	rootSignatureSize     = 1 + ed25519.SignatureSize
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
	// Serial increases with each certificate. A roster must not follow one that
	// has a higher Serial, which is how a new certificate revokes the older ones.
	Serial uint32
	// NotAfter has a resolution of one second.
	NotAfter time.Time
	Key      PublicKey
	// Signatures is in ascending order of KeyIndex.
	Signatures []RootSignature
}

// RootSignature is the signature of Root.Keys[KeyIndex].
type RootSignature struct {
	KeyIndex  uint8
	Signature [ed25519.SignatureSize]byte
}

func (c *Certificate) appendFields(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, certificateFormatVersion), c.Serial)
	dst = binary.BigEndian.AppendUint64(dst, uint64(c.NotAfter.Unix()))
	return append(dst, c.Key[:]...)
}

func (c *Certificate) encodeMessage(root Root) []byte {
	id := root.ComputeID()
	return c.appendFields(append([]byte(certificateLabel), id[:]...))
}

// Append appends the encoding that CutCertificate reads: 176 bytes with two signatures.
func (c *Certificate) Append(dst []byte) []byte {
	dst = append(c.appendFields(dst), byte(len(c.Signatures)))
	for _, signature := range c.Signatures {
		dst = append(append(dst, signature.KeyIndex), signature.Signature[:]...)
	}
	return dst
}

// CutCertificate decodes the certificate at the start of data, and returns the
// bytes after it. It checks no signature.
func CutCertificate(data []byte) (c Certificate, rest []byte, err error) {
	if len(data) < certificatePrefixSize {
		return c, nil, fmt.Errorf("certificate has %d bytes, expected at least %d", len(data), certificatePrefixSize)
	}
	notAfter, signatureCount := binary.BigEndian.Uint64(data[5:]), int(data[certificatePrefixSize-1])
	size := certificatePrefixSize + signatureCount*rootSignatureSize
	switch {
	case data[0] != certificateFormatVersion:
		return c, nil, fmt.Errorf("certificate format version is %d, expected %d", data[0], certificateFormatVersion)
	case notAfter > maxNotAfter:
		return c, nil, fmt.Errorf("certificate expires at Unix time %d, expected at most %d", notAfter,
			uint64(maxNotAfter))
	case signatureCount > MaxRootKeyCount:
		return c, nil, fmt.Errorf("certificate has %d signatures, expected at most %d", signatureCount, MaxRootKeyCount)
	case len(data) < size:
		return c, nil, fmt.Errorf("certificate has %d bytes, expected %d", len(data), size)
	}
	c = Certificate{
		Serial: binary.BigEndian.Uint32(data[1:]), NotAfter: time.Unix(int64(notAfter), 0).UTC(),
		Key: PublicKey(data[13:]),
	}
	for encoded := range slices.Chunk(data[certificatePrefixSize:size], rootSignatureSize) {
		c.Signatures = append(c.Signatures, RootSignature{encoded[0], [ed25519.SignatureSize]byte(encoded[1:])})
	}
	return c, data[size:], nil
}

// Sign adds the signature of key, which is one of root's. Each key holder calls it separately.
func (c *Certificate) Sign(root Root, key ed25519.PrivateKey) error {
	keyIndex := slices.Index(root.Keys, GetPublicKey(key))
	if keyIndex < 0 {
		return fmt.Errorf("key %s is not in root %s", GetPublicKey(key), root.ComputeID())
	}
	c.addSignature(root, uint8(keyIndex), key)
	return nil
}

func (c *Certificate) addSignature(root Root, keyIndex uint8, key ed25519.PrivateKey) {
	c.Signatures = append(
		slices.DeleteFunc(slices.Clone(c.Signatures), func(s RootSignature) bool { return s.KeyIndex == keyIndex }),
		RootSignature{keyIndex, [ed25519.SignatureSize]byte(ed25519.Sign(key, c.encodeMessage(root)))})
	slices.SortFunc(c.Signatures, func(a, b RootSignature) int { return cmp.Compare(a.KeyIndex, b.KeyIndex) })
}

// Verify checks that root issued c, and that c allows a roster that expires at
// rosterExpiry. The error wraps ErrWrongRoot or ErrExpired.
func (c *Certificate) Verify(root Root, rosterExpiry time.Time) error {
	if err := root.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrWrongRoot, err)
	}
	message := c.encodeMessage(root)
	for index, s := range c.Signatures {
		if int(s.KeyIndex) >= len(root.Keys) || index > 0 && s.KeyIndex <= c.Signatures[index-1].KeyIndex ||
			!ed25519.Verify(root.Keys[s.KeyIndex][:], message, s.Signature[:]) {
			return fmt.Errorf("%w %s: signature %d is not valid", ErrWrongRoot, root.ComputeID(), index)
		}
	}
	switch {
	case len(c.Signatures) < root.Threshold:
		return fmt.Errorf("%w %s: it has %d signatures, expected %d",
			ErrWrongRoot, root.ComputeID(), len(c.Signatures), root.Threshold)
	case rosterExpiry.After(c.NotAfter):
		return fmt.Errorf("%w: at %s, before %s",
			ErrExpired, c.NotAfter.UTC().Format(time.RFC3339), rosterExpiry.UTC().Format(time.RFC3339))
	}
	return nil
}

// IsRenewalDue reports whether c expires within 180 days. It can sign no routine
// rotation in its last 52 days, and the root key holders need time to meet.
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
	certificate.addSignature(root, 0, key)
	return root, Signer{Key: key, Certificate: certificate}
}
