package outcome

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// The labels version the encodings, and separate them from other uses of the
// center's signing key. docs/api.md specifies the first four.
const (
	signatureLabel = "fogsum/v1/outcome"
	subtotalsLabel = "fogsum/v1/outcome-subtotals"
	reactiveLabel  = "fogsum/v1/outcome-reactive"
	includedLabel  = "fogsum/v1/outcome-included"
	saltLabel      = "fogsum/v1/outcome-salt"
)

// Salt hides the included list behind its hash. Without it, a reader who knows
// the roster could find a few missing meters by hashing every candidate list.
// The API discloses it only together with the list.
type Salt [16]byte

// ErrSignature reports an outcome that the center did not sign.
var ErrSignature = errors.New("signature does not match the outcome and the deployment's center_signing_key")

// Signer signs the outcomes of one deployment. It is safe for concurrent use.
type Signer struct {
	Deployment *deployment.Deployment
	Key        ed25519.PrivateKey
	// PreviousKeys holds the keys that rotations have replaced, indexed by serial.
	PreviousKeys []ed25519.PrivateKey
}

// SelectKey returns the signer whose Key is that of serial, which Deployment must list.
func (s Signer) SelectKey(serial uint16) Signer {
	if int(serial) == len(s.PreviousKeys) {
		return s
	}
	return Signer{Deployment: s.Deployment, Key: s.PreviousKeys[serial], PreviousKeys: s.PreviousKeys[:serial]}
}

// FindSalt returns the salt of a published outcome, whichever key has signed it.
func (s Signer) FindSalt(o *Outcome, includedIDs []string) Salt {
	salt := s.DeriveSalt(o.Neighborhood, o.Interval)
	if len(s.PreviousKeys) == 0 || HashIncluded(salt, slices.Values(includedIDs)) == o.IncludedHash {
		return salt
	}
	return s.SelectKey(uint16(len(s.PreviousKeys)-1)).FindSalt(o, includedIDs)
}

// Sign sets o.IncludedHash and the signatures, deterministically. includedIDs yields
// the included meters in slot order, and is ignored unless o is published.
func (s Signer) Sign(o *Outcome, neighborhoodID string, includedIDs iter.Seq[string]) {
	o.IncludedHash = [sha256.Size]byte{}
	if o.Status == Published {
		o.IncludedHash = HashIncluded(s.DeriveSalt(o.Neighborhood, o.Interval), includedIDs)
	}
	copy(o.Signature[:], ed25519.Sign(s.Key, o.encodeMessage(signatureLabel, s.Deployment, neighborhoodID)))
	if o.Subtotals.IsPresent() {
		copy(o.Subtotals.Signature[:], ed25519.Sign(s.Key, o.encodeSubtotalsMessage(s.Deployment, neighborhoodID)))
	}
	if o.Reactive.IsPresent {
		copy(o.Reactive.Signature[:], ed25519.Sign(s.Key, o.encodeReactiveMessage(s.Deployment, neighborhoodID)))
	}
}

// DeriveSalt returns the salt of one outcome's included list.
func (s Signer) DeriveSalt(neighborhood, interval uint32) Salt {
	message := appendString(nil, saltLabel)
	message = binary.BigEndian.AppendUint32(message, neighborhood)
	mac := hmac.New(sha256.New, s.Key.Seed())
	mac.Write(binary.BigEndian.AppendUint32(message, interval))
	return Salt(mac.Sum(nil))
}

// HashIncluded returns the IncludedHash of a list of meter IDs.
func HashIncluded(salt Salt, meterIDs iter.Seq[string]) [sha256.Size]byte {
	const chunkSize = 512
	digest := sha256.New()
	chunk := append(appendString(make([]byte, 0, 2*chunkSize), includedLabel), salt[:]...)
	for meterID := range meterIDs {
		if chunk = appendString(chunk, meterID); len(chunk) >= chunkSize {
			digest.Write(chunk)
			chunk = chunk[:0]
		}
	}
	digest.Write(chunk)
	return [sha256.Size]byte(digest.Sum(chunk[:0]))
}

// Verify returns nil if the center of d signed o, and any subtotals and reactive energy, for neighborhoodID.
// It does not use o.Neighborhood, which exports omit.
func (o *Outcome) Verify(d *deployment.Deployment, neighborhoodID string) error {
	if err := o.Validate(); err != nil {
		return err
	}
	message := o.encodeMessage(signatureLabel, d, neighborhoodID)
	for _, key := range d.ListCenterSigningKeys(d.Timing.StartTime(o.Interval)) {
		if ed25519.Verify(key, message, o.Signature[:]) {
			return o.verifySections(key, d, neighborhoodID)
		}
	}
	return ErrSignature
}

func (o *Outcome) verifySections(key ed25519.PublicKey, d *deployment.Deployment, neighborhoodID string) error {
	if o.Subtotals.IsPresent() &&
		!ed25519.Verify(key, o.encodeSubtotalsMessage(d, neighborhoodID), o.Subtotals.Signature[:]) {
		return fmt.Errorf("subtotals: %w", ErrSignature)
	}
	if o.Reactive.IsPresent &&
		!ed25519.Verify(key, o.encodeReactiveMessage(d, neighborhoodID), o.Reactive.Signature[:]) {
		return fmt.Errorf("reactive energy: %w", ErrSignature)
	}
	return nil
}

func (o *Outcome) encodeReactiveMessage(d *deployment.Deployment, neighborhoodID string) []byte {
	return o.Reactive.appendResult(o.encodeMessage(reactiveLabel, d, neighborhoodID))
}

func (o *Outcome) encodeSubtotalsMessage(d *deployment.Deployment, neighborhoodID string) []byte {
	return o.Subtotals.appendResult(o.encodeMessage(subtotalsLabel, d, neighborhoodID))
}

func (o *Outcome) encodeMessage(label string, d *deployment.Deployment, neighborhoodID string) []byte {
	message := appendString(make([]byte, 0, 192), label)
	message = appendString(append(message, d.ID...), neighborhoodID)
	message = binary.BigEndian.AppendUint64(message, uint64(d.Timing.StartTime(o.Interval).UnixNano()))
	message = binary.BigEndian.AppendUint64(message, uint64(d.Timing.CloseTime(o.Interval).UnixNano()))
	return o.appendResult(message)
}

func appendString(dst []byte, text string) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(text))), text...)
}
