// Package trust defines the trust anchor that a meter pins, and the certificate
// with which it delegates to the enrollment authority's signing key.
//
// Nothing here reads a clock. A certificate bounds the expiry of the rosters that
// its key signs, so a wrong clock neither extends nor shortens its validity.
package trust

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
)

const (
	// MaxRootKeyCount is the number of keys in the largest root.
	MaxRootKeyCount = 7

	rootLabel        = "fogsum/v2/root\x00"
	certificateLabel = "fogsum/v2/authority-certificate\x00"
)

// PublicKey is an Ed25519 public key whose text form is hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) PublicKey {
	return PublicKey(key.Public().(ed25519.PublicKey))
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(k) {
		return fmt.Errorf("found %.80q, expected %d hexadecimal digits", text, 2*len(k))
	}
	*k = PublicKey(decoded)
	return nil
}

// RootID is the hash of a Root. A meter stores it, and its enrollment record attests it.
type RootID [sha256.Size]byte

func (id RootID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id RootID) MarshalText() ([]byte, error) { return PublicKey(id).MarshalText() }

// IsZero lets a YAML encoder omit an absent ID.
func (id RootID) IsZero() bool { return id == RootID{} }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RootID) UnmarshalText(text []byte) error { return (*PublicKey)(id).UnmarshalText(text) }

// Root is a set of offline keys, any Threshold of which can issue a Certificate.
type Root struct {
	Threshold int `yaml:"threshold"`
	// Keys is in ascending order, so that a root has one encoding.
	Keys []PublicKey `yaml:"keys"`
}

// NewRoot returns the root in which threshold of keys must sign.
func NewRoot(threshold int, keys ...PublicKey) (Root, error) {
	root := Root{Threshold: threshold, Keys: slices.SortedFunc(slices.Values(keys), compareKeys)}
	return root, root.Validate()
}

// NewSingleKeyRoot returns the root that consists of key alone. It is the root of
// a deployment that was created with format 1, whose meters pinned that key.
func NewSingleKeyRoot(key PublicKey) Root { return Root{Threshold: 1, Keys: []PublicKey{key}} }

func compareKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Validate returns an error that names the first invalid field.
func (r Root) Validate() error {
	switch {
	case len(r.Keys) < 1 || len(r.Keys) > MaxRootKeyCount:
		return fmt.Errorf("the root has %d keys, expected 1 to %d", len(r.Keys), MaxRootKeyCount)
	case r.Threshold < 1 || r.Threshold > len(r.Keys):
		return fmt.Errorf("the root's threshold is %d, expected 1 to %d", r.Threshold, len(r.Keys))
	}
	for index, key := range r.Keys[1:] {
		if compareKeys(r.Keys[index], key) >= 0 {
			return fmt.Errorf("root key %s is repeated or is not in ascending order", key)
		}
	}
	return nil
}

func (r Root) appendEncoding(dst []byte) []byte {
	dst = append(dst, byte(r.Threshold), byte(len(r.Keys)))
	for _, key := range r.Keys {
		dst = append(dst, key[:]...)
	}
	return dst
}

// ComputeID returns the hash of the threshold and the keys.
func (r Root) ComputeID() RootID { return sha256.Sum256(r.appendEncoding([]byte(rootLabel))) }
