// Package secretfile reads and writes private keys as PEM blocks.
package secretfile

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"

	"fogsum.example/fogsum/internal/platform/yamlfile"
)

// Type is the PEM block type of a private key, with its format version.
type Type string

// Encode returns the PEM block of a private key.
func Encode(secretType Type, key []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: string(secretType), Bytes: key})
}

// Load returns the keys of secretType in the file at path, in order. There is at least one.
func Load(path string, secretType Type) (secrets [][]byte, err error) {
	content, err := yamlfile.ReadBytes(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == string(secretType) {
			secrets = append(secrets, block.Bytes)
		}
	}
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%s has no PEM block %q", path, secretType)
	}
	return secrets, nil
}

// LoadSigningKey reads the Ed25519 key whose seed is the first block of secretType.
func LoadSigningKey(path string, secretType Type) (ed25519.PrivateKey, error) {
	seeds, err := Load(path, secretType)
	if err != nil {
		return nil, err
	}
	key, err := ParseSigningKey(seeds[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// ParseSigningKey returns the Ed25519 key of a stored seed.
func ParseSigningKey(seed []byte) (ed25519.PrivateKey, error) {
	if len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("a signing key has %d bytes, expected %d", len(seed), ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
