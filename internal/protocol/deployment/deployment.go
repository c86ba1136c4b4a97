// Package deployment defines the public constants that every meter and node of
// one installation shares: its identity, trust anchors and timing.
package deployment

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// FormatVersion is the version of the deployment file.
const FormatVersion = 2

// IDSize is the length in bytes of a deployment ID.
const IDSize = 16

// Deployment is the content of the deployment file. It holds no secret.
type Deployment struct {
	FormatVersion int `yaml:"format_version"`
	// ID is random, and is bound into every signature and derived key.
	ID     Hex    `yaml:"id"`
	Timing Timing `yaml:"timing"`
	// Root certifies the key that signs rosters.
	Root trust.Root `yaml:"root"`
	// SuccessorRootID, unless it is zero, is the root to which Root has handed over. It lets a
	// meter start that has pinned the successor, and grants nothing: see trust.Succession.
	SuccessorRootID trust.RootID `yaml:"successor_root_id,omitempty"`
	// CenterSigningKey is the Ed25519 key that verifies routes and outcomes.
	CenterSigningKey Hex `yaml:"center_signing_key"`
	// CenterAgreementKey gives each meter a secret shared with the center.
	CenterAgreementKey keys.Public `yaml:"center_agreement_key"`
	// CenterPaillierKey is the big-endian modulus of the paillier scheme.
	CenterPaillierKey Hex `yaml:"center_paillier_key"`
	// PreviousCenterKeys holds the keys that rotations have replaced, indexed by serial.
	PreviousCenterKeys []PreviousCenterKeys `yaml:"previous_center_keys,omitempty"`
}

// Validate returns an error that names the first invalid field.
func (d *Deployment) Validate() error {
	if d.FormatVersion != FormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", d.FormatVersion, FormatVersion)
	}
	for _, field := range []struct {
		name         string
		value        Hex
		expectedSize int
	}{
		{"id", d.ID, IDSize},
		{"center_signing_key", d.CenterSigningKey, ed25519.PublicKeySize},
	} {
		if len(field.value) != field.expectedSize {
			return fmt.Errorf("%s has %d bytes, expected %d", field.name, len(field.value), field.expectedSize)
		}
	}
	return cmp.Or(d.Root.Validate(), d.Timing.Validate())
}

// Hex is a byte string whose text form is hexadecimal.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}
