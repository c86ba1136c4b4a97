package config

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/secretfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// The private keys of nodes.
const (
	SecretFog             secretfile.Type = "FOGSUM V1 FOG PRIVATE KEY"
	secretCenterAgreement secretfile.Type = "FOGSUM V1 CENTER AGREEMENT PRIVATE KEY"
	secretCenterSigning   secretfile.Type = "FOGSUM V1 CENTER SIGNING PRIVATE KEY"
	secretCenterPaillier  secretfile.Type = "FOGSUM V1 CENTER PAILLIER PRIVATE KEY"
)

// CenterSecrets are the private keys that all center nodes share.
type CenterSecrets struct {
	Agreement *keys.Private
	Signing   ed25519.PrivateKey
	Paillier  []byte
	// Previous holds the keys that rotations have replaced, indexed by serial.
	Previous []CenterSecrets
}

// ListSerials returns Previous and then s, so that the index is the serial.
func (s CenterSecrets) ListSerials() []CenterSecrets { return append(slices.Clip(s.Previous), s) }

// Encode returns the file content that LoadCenterSecrets reads.
func (s CenterSecrets) Encode() (content []byte) {
	for _, secrets := range s.ListSerials() {
		content = slices.Concat(content,
			secretfile.Encode(secretCenterAgreement, secrets.Agreement.Bytes()),
			secretfile.Encode(secretCenterSigning, secrets.Signing.Seed()),
			secretfile.Encode(secretCenterPaillier, secrets.Paillier))
	}
	return content
}

// LoadFogKey reads the key with which a fog node authenticates to meters.
func LoadFogKey(path string) (*keys.Private, error) {
	encoded, err := secretfile.Load(path, SecretFog)
	if err != nil {
		return nil, err
	}
	key, err := keys.NewPrivate(encoded[0])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// LoadCenterSecrets reads the private keys for each serial in d. It ignores later
// ones, because a rotation writes this file before the deployment file.
func LoadCenterSecrets(path string, d *deployment.Deployment) (CenterSecrets, error) {
	agreementKeys, agreementErr := secretfile.Load(path, secretCenterAgreement)
	signingKeys, signingErr := secretfile.Load(path, secretCenterSigning)
	paillierKeys, paillierErr := secretfile.Load(path, secretCenterPaillier)
	if err := cmp.Or(agreementErr, signingErr, paillierErr); err != nil {
		return CenterSecrets{}, err
	}
	var loaded []CenterSecrets
	for serial, expected := range d.ListCenterKeys() {
		if serial >= min(len(agreementKeys), len(signingKeys), len(paillierKeys)) {
			return CenterSecrets{}, fmt.Errorf("%s lacks the keys of serial %d, which the deployment file lists",
				path, serial)
		}
		secrets := CenterSecrets{Paillier: paillierKeys[serial], Previous: loaded}
		secrets.Agreement, agreementErr = keys.NewPrivate(agreementKeys[serial])
		secrets.Signing, signingErr = secretfile.ParseSigningKey(signingKeys[serial])
		if err := cmp.Or(agreementErr, signingErr); err != nil {
			return CenterSecrets{}, fmt.Errorf("%s: %w", path, err)
		}
		if secrets.Agreement.Public() != expected.Agreement || trust.GetPublicKey(secrets.Signing) != expected.Signing {
			return CenterSecrets{}, fmt.Errorf("the keys in %s do not belong to deployment %x", path, []byte(d.ID))
		}
		loaded = append(loaded, secrets)
	}
	return loaded[len(loaded)-1], nil
}
