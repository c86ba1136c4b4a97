// Package keys holds the X25519 identities of meters, fog nodes and the center,
// and derives every symmetric key from their pairwise secrets.
package keys

import (
	"crypto/ecdh"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"io"

	"fogsum.example/fogsum/internal/curve"
)

// Size is the length in bytes of public keys, private keys and symmetric keys.
const Size = 32

// TagSize is the length in bytes of an authentication tag: HMAC-SHA-256
// truncated to 96 bits, the tag length of DLMS/COSEM metering traffic.
const TagSize = 12

// Public is an X25519 public key. Its text form is hexadecimal.
type Public [Size]byte

// Secret is the X25519 output that two parties share. It is used only through
// DeriveKey and DeriveBytes.
type Secret [Size]byte

// Symmetric is a key derived from a Secret for one purpose.
type Symmetric [Size]byte

// Tag authenticates a message under a Symmetric key.
type Tag [TagSize]byte

// Private is an X25519 private key.
type Private struct {
	key *ecdh.PrivateKey
}

// Generate returns a private key read from random.
func Generate(random io.Reader) (*Private, error) {
	var seed [Size]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("generate private key: %w", err)
	}
	return NewPrivate(seed[:])
}

// NewPrivate returns the private key whose encoding is data.
func NewPrivate(data []byte) (*Private, error) {
	key, err := ecdh.X25519().NewPrivateKey(data)
	if err != nil {
		return nil, fmt.Errorf("private key of %d bytes: %w", len(data), err)
	}
	return &Private{key: key}, nil
}

// Bytes returns the encoding that NewPrivate accepts.
func (p *Private) Bytes() []byte { return p.key.Bytes() }

// Public returns the public half of the key.
func (p *Private) Public() Public { return Public(p.key.PublicKey().Bytes()) }

// Agree returns the secret shared with peer. It fails if peer has low order.
func (p *Private) Agree(peer Public) (Secret, error) {
	peerKey, err := ecdh.X25519().NewPublicKey(peer[:])
	if err != nil {
		return Secret{}, fmt.Errorf("public key %s: %w", peer, err)
	}
	secret, err := p.key.ECDH(peerKey)
	if err != nil {
		return Secret{}, fmt.Errorf("public key %s: %w", peer, err)
	}
	return Secret(secret), nil
}

// AgreeAll returns the secret shared with each of peers. It fails if any peer
// has low order. It is much faster than Agree on processors with AVX-512 IFMA.
func (p *Private) AgreeAll(peers []Public) ([]Secret, error) {
	secrets, ok := curve.ComputeSharedSecrets[Secret]([Size]byte(p.Bytes()), peers)
	if !ok {
		secrets = make([]Secret, len(peers))
	}
	// A zero secret has not been computed, or else Agree returns its error.
	var zero Secret
	for index, peer := range peers {
		if subtle.ConstantTimeCompare(secrets[index][:], zero[:]) == 1 {
			var err error
			if secrets[index], err = p.Agree(peer); err != nil {
				return nil, err
			}
		}
	}
	return secrets, nil
}

func (p Public) String() string { return hex.EncodeToString(p[:]) }

// MarshalText implements encoding.TextMarshaler.
func (p Public) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Public) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != Size {
		return fmt.Errorf("public key %q: expected %d hexadecimal digits", text, 2*Size)
	}
	copy(p[:], decoded)
	return nil
}
