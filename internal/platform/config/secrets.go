package config

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// SecretType is the PEM block type of a private key, with its format version.
type SecretType string

// The private keys that are stored in files.
const (
	SecretFog             SecretType = "FOGSUM V1 FOG PRIVATE KEY"
	SecretCenterAgreement SecretType = "FOGSUM V1 CENTER AGREEMENT PRIVATE KEY"
	SecretCenterSigning   SecretType = "FOGSUM V1 CENTER SIGNING PRIVATE KEY"
	SecretCenterPaillier  SecretType = "FOGSUM V1 CENTER PAILLIER PRIVATE KEY"
	SecretAuthority       SecretType = "FOGSUM V1 AUTHORITY PRIVATE KEY"
)

// CenterSecrets are the private keys that all center nodes share.
type CenterSecrets struct {
	Agreement *keys.Private
	Signing   ed25519.PrivateKey
	Paillier  []byte
}

// Encode returns the file content that LoadCenterSecrets reads.
func (s CenterSecrets) Encode() []byte {
	return slices.Concat(
		EncodeSecret(SecretCenterAgreement, s.Agreement.Bytes()),
		EncodeSecret(SecretCenterSigning, s.Signing.Seed()),
		EncodeSecret(SecretCenterPaillier, s.Paillier))
}

// EncodeSecret returns the PEM block of a private key.
func EncodeSecret(secretType SecretType, key []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: string(secretType), Bytes: key})
}

// LoadFogKey reads the key with which a fog node authenticates to meters.
func LoadFogKey(path string) (*keys.Private, error) { return loadAgreementKey(path, SecretFog) }

// LoadCenterSecrets reads the center's keys, and checks that they belong to d.
func LoadCenterSecrets(path string, d *deployment.Deployment) (secrets CenterSecrets, err error) {
	if secrets.Agreement, err = loadAgreementKey(path, SecretCenterAgreement); err != nil {
		return CenterSecrets{}, err
	}
	if secrets.Signing, err = LoadSigningKey(path, SecretCenterSigning); err != nil {
		return CenterSecrets{}, err
	}
	if secrets.Paillier, err = loadSecret(path, SecretCenterPaillier); err != nil {
		return CenterSecrets{}, err
	}
	if secrets.Agreement.Public() != d.CenterAgreementKey ||
		!ed25519.PublicKey(d.CenterSigningKey).Equal(secrets.Signing.Public()) {
		return CenterSecrets{}, fmt.Errorf("the keys in %s do not belong to deployment %x", path, []byte(d.ID))
	}
	return secrets, nil
}

// LoadSigningKey reads the Ed25519 key whose seed is stored as secretType.
func LoadSigningKey(path string, secretType SecretType) (ed25519.PrivateKey, error) {
	seed, err := loadSecret(path, secretType)
	if err != nil {
		return nil, err
	}
	if len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("%s: block %q has %d bytes, expected %d", path, secretType, len(seed), ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func loadAgreementKey(path string, secretType SecretType) (*keys.Private, error) {
	encoded, err := loadSecret(path, secretType)
	if err != nil {
		return nil, err
	}
	key, err := keys.NewPrivate(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

func loadSecret(path string, secretType SecretType) ([]byte, error) {
	content, err := yamlfile.ReadBytes(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == string(secretType) {
			return block.Bytes, nil
		}
	}
	return nil, fmt.Errorf("%s has no PEM block %q", path, secretType)
}
