package deployment

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// CenterKeys is one generation of the center's public keys.
type CenterKeys struct {
	// Serial is 0 for a deployment's first keys, and increases with each rotation.
	Serial uint16
	// Signing verifies routes and outcomes.
	Signing trust.PublicKey
	// Agreement gives each meter a secret shared with the center.
	Agreement keys.Public
	// Paillier is the big-endian modulus of the paillier scheme.
	Paillier string
}

// PreviousCenterKeys is the stored form of replaced CenterKeys.
type PreviousCenterKeys struct {
	SigningKey   trust.PublicKey `yaml:"signing_key"`
	AgreementKey keys.Public     `yaml:"agreement_key"`
	PaillierKey  Hex             `yaml:"paillier_key"`
	// SigningKey is valid for the intervals that start by RevokedAt, or for all if that is zero.
	RevokedAt time.Time `yaml:"revoked_at,omitempty"`
}

// GetCenterKeys returns the keys for new epochs.
func (d *Deployment) GetCenterKeys() CenterKeys {
	center := CenterKeys{
		Serial: uint16(len(d.PreviousCenterKeys)), Agreement: d.CenterAgreementKey,
		Paillier: string(d.CenterPaillierKey),
	}
	copy(center.Signing[:], d.CenterSigningKey)
	return center
}

// ListCenterKeys returns the previous and the current keys, indexed by serial.
func (d *Deployment) ListCenterKeys() (list []CenterKeys) {
	for serial, previous := range d.PreviousCenterKeys {
		list = append(list, CenterKeys{
			uint16(serial), previous.SigningKey, previous.AgreementKey, string(previous.PaillierKey),
		})
	}
	return append(list, d.GetCenterKeys())
}

// FindCenterKeys returns the keys of serial.
func (d *Deployment) FindCenterKeys(serial uint16) (CenterKeys, error) {
	if list := d.ListCenterKeys(); int(serial) < len(list) {
		return list[serial], nil
	}
	return CenterKeys{}, fmt.Errorf("the deployment file lacks the center's keys of serial %d", serial)
}

// AreCenterKeysRevoked reports whether the keys of serial have a revocation time.
func (d *Deployment) AreCenterKeysRevoked(serial uint16) bool {
	return int(serial) < len(d.PreviousCenterKeys) && !d.PreviousCenterKeys[serial].RevokedAt.IsZero()
}

// ListCenterSigningKeys returns the keys, newest first, that were not revoked before
// instant. For the zero instant it returns those that are not revoked at all.
func (d *Deployment) ListCenterSigningKeys(instant time.Time) []ed25519.PublicKey {
	list := []ed25519.PublicKey{ed25519.PublicKey(d.CenterSigningKey)}
	for _, previous := range slices.Backward(d.PreviousCenterKeys) {
		if previous.RevokedAt.IsZero() || !instant.IsZero() && !previous.RevokedAt.Before(instant) {
			list = append(list, previous.SigningKey[:])
		}
	}
	return list
}
