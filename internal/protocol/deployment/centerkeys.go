package deployment

import (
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

// GetCenterKeys returns the keys for new epochs.
func (d *Deployment) GetCenterKeys() CenterKeys {
	center := CenterKeys{Agreement: d.CenterAgreementKey, Paillier: string(d.CenterPaillierKey)}
	copy(center.Signing[:], d.CenterSigningKey)
	return center
}

// GetRoot returns Root or, for a file of format 1, the root of its one key.
func (d *Deployment) GetRoot() trust.Root {
	if len(d.Root.Keys) == 0 && len(d.AuthorityKey) == len(trust.PublicKey{}) {
		return trust.NewSingleKeyRoot(trust.PublicKey(d.AuthorityKey))
	}
	return d.Root
}
