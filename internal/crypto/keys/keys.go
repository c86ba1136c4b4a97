// Package keys holds the X25519 identities of meters, fog nodes and the center,
// and derives every symmetric key from their pairwise secrets.
package keys

import (
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"io"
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
	secret *ecdh.PrivateKey
	public Public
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
	if len(data) != Size {
		return nil, fmt.Errorf("private key has %d bytes, expected %d", len(data), Size)
	}
	secret, err := ecdh.X25519().NewPrivateKey(data)
	if err != nil {
		return nil, fmt.Errorf("private key: %w", err)
	}
	return &Private{secret: secret, public: Public(secret.PublicKey().Bytes())}, nil
}

// Bytes returns the encoding that NewPrivate accepts.
func (p *Private) Bytes() []byte { return p.secret.Bytes() }

// Public returns the public half of the key.
func (p *Private) Public() Public { return p.public }

// Agree returns the secret shared with peer. It fails if peer has low order.
func (p *Private) Agree(peer Public) (Secret, error) {
	peerKey, err := ecdh.X25519().NewPublicKey(peer[:])
	if err != nil {
		return Secret{}, fmt.Errorf("public key %s: %w", peer, err)
	}
	secret, err := p.secret.ECDH(peerKey)
	if err != nil {
		return Secret{}, fmt.Errorf("public key %s has low order", peer)
	}
	return Secret(secret), nil
}

// AgreeAll calls Agree for each of peers.
func (p *Private) AgreeAll(peers []Public) (secrets []Secret, err error) {
	secrets = make([]Secret, len(peers))
	for index, peer := range peers {
		if secrets[index], err = p.Agree(peer); err != nil {
			return nil, err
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
