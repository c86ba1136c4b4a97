// Package masking holds what both schemes have in common: the derivation of
// pads, and the handling of share offsets and holders' responses.
//
// Invariant: every pad between a meter and a holder depends on the scale seed.
// The center chooses that seed and sends it to each meter separately. If masks
// cancelled between meters with different scales, the center could solve
// s1*x + s2*rest for one reading x. With the binding, a response for a set that
// contains an honest meter with another seed is pseudorandom.
package masking

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	bindingLabel     = "fogsum/v1/pad-binding"
	padLabel         = "fogsum/v1/pad"
	centerPadLabel   = "fogsum/v1/center-pad"
	scaleLabel       = "fogsum/v1/scale"
	holderStateLabel = "fogsum/v1/holder-state"
)

// PadSize is the length in bytes of a stored pad.
const PadSize = 32

// Material is uniformly random key material, long enough to reduce to a scalar
// without bias.
type Material [64]byte

// Pad is the per-epoch secret of one meter and one holder, or the center, in the
// form in which a scheme stores it.
type Pad [PadSize]byte

// SlotPads is the concatenation of a holder's or the center's pad for each slot.
// It is zero for a slot that has no epoch key yet.
type SlotPads []byte

// Get returns the pad of slot.
func (p SlotPads) Get(slot int) *Pad { return (*Pad)(p[slot*PadSize : slot*PadSize+PadSize]) }

// CheckSlots returns an error unless p has each included slot. That is the
// caller's error and not scheme.ErrUndecodable, which would withhold the total.
func (p SlotPads) CheckSlots(included slotset.Set) error {
	for slot := range included.All() {
		if slot >= len(p)/PadSize || *p.Get(slot) == (Pad{}) {
			return fmt.Errorf("included slot %d has no pad among the %d slots", slot, len(p)/PadSize)
		}
	}
	return nil
}

// Deriver derives the pads of one epoch.
type Deriver struct {
	Params *scheme.Params
	// Reduce converts key material to the scheme's form of a pad.
	Reduce func(Material) Pad
}

// DeriveScale returns the key material of the scale on readings.
func (d *Deriver) DeriveScale(seed scheme.ScaleSeed) (material Material) {
	keys.Secret(d.computeBinding(seed)).DeriveInto(material[:], scaleLabel, nil)
	return material
}

// DeriveCenterPad returns the pad of the center and the meter in slot.
func (d *Deriver) DeriveCenterPad(secret keys.Secret, slot int) Pad {
	info := append(make([]byte, 0, 34), d.Params.Context[:]...)
	var material Material
	secret.DeriveInto(material[:], centerPadLabel, binary.BigEndian.AppendUint16(info, uint16(slot)))
	return d.Reduce(material)
}

// DeriveCenterPads returns the pads for the center's secrets.
func (d *Deriver) DeriveCenterPads(secrets []keys.Secret) SlotPads {
	pads := make(SlotPads, len(secrets)*PadSize)
	for slot, secret := range secrets {
		if secret != (keys.Secret{}) {
			*pads.Get(slot) = d.DeriveCenterPad(secret, slot)
		}
	}
	return pads
}

// DeriveMeterPads returns a meter's pad with each holder, by committee index.
func (d *Deriver) DeriveMeterPads(secrets scheme.MeterSecrets) ([]Pad, error) {
	shared, err := d.agreeAll(secrets.Key, d.Params.Committee)
	if err != nil {
		return nil, fmt.Errorf("key agreement with the committee: %w", err)
	}
	binding, meterKey := d.computeBinding(secrets.Scale), secrets.Key.Public()
	pads := make([]Pad, len(shared))
	for holder, secret := range shared {
		pads[holder] = d.derivePad(secret, binding, secrets.Slot, meterKey, holder)
	}
	return pads, nil
}

// SetUpHolder implements the method of scheme.Epoch. The state is a fingerprint
// of the format version, epoch, seed and holder, then one pad for each slot.
func (d *Deriver) SetUpHolder(
	secrets scheme.MeterSecrets, holder int, members []keys.Public, previousState []byte,
) ([]byte, error) {
	if holder < 0 || holder >= len(d.Params.Committee) || d.Params.Committee[holder] != secrets.Key.Public() {
		return nil, fmt.Errorf("key %s does not have committee index %d", secrets.Key.Public(), holder)
	}
	binding := d.computeBinding(secrets.Scale)
	fingerprint := keys.Secret(binding).DeriveKey(holderStateLabel, []byte{byte(holder)})
	if len(previousState) == 0 {
		previousState = fingerprint[:]
	}
	knownPads, err := GetHolderPads(previousState)
	if err != nil {
		return nil, err
	}
	knownCount := len(knownPads) / PadSize
	if subtle.ConstantTimeCompare(previousState[:len(fingerprint)], fingerprint[:]) != 1 {
		return nil, errors.New("previous holder state belongs to another epoch, scale seed or holder")
	}
	if knownCount > len(members) {
		return nil, fmt.Errorf("previous holder state has %d slots, but there are %d members", knownCount, len(members))
	}
	state := slices.Concat(previousState, make([]byte, (len(members)-knownCount)*PadSize))
	pads := SlotPads(state[len(fingerprint):])
	newSlots, newKeys := make([]int, 0, len(members)), make([]keys.Public, 0, len(members))
	for slot, key := range members {
		if key != (keys.Public{}) && *pads.Get(slot) == (Pad{}) {
			newSlots, newKeys = append(newSlots, slot), append(newKeys, key)
		}
	}
	shared, err := d.agreeAll(secrets.Key, newKeys)
	if err != nil {
		return nil, fmt.Errorf("key agreement with the members: %w", err)
	}
	for index, slot := range newSlots {
		*pads.Get(slot) = d.derivePad(shared[index], binding, slot, members[slot], holder)
	}
	return state, nil
}

// GetHolderPads returns the pads in a holder's state.
func GetHolderPads(state []byte) (SlotPads, error) {
	if len(state) < keys.Size || (len(state)-keys.Size)%PadSize != 0 {
		return nil, fmt.Errorf("holder state has %d bytes, expected %d plus a multiple of %d",
			len(state), keys.Size, PadSize)
	}
	return state[keys.Size:], nil
}

func (d *Deriver) computeBinding(seed scheme.ScaleSeed) [32]byte {
	return sha256.Sum256(slices.Concat([]byte(bindingLabel+"\x00"), d.Params.Context[:], seed[:]))
}

func (d *Deriver) derivePad(secret keys.Secret, binding [32]byte, slot int, meterKey keys.Public, holder int) Pad {
	info := append(make([]byte, 0, 100), binding[:]...)
	info = append(binary.BigEndian.AppendUint16(info, uint16(slot)), meterKey[:]...)
	info = append(binary.BigEndian.AppendUint16(info, uint16(holder)), d.Params.Committee[holder][:]...)
	if accelerator := d.Params.Accelerator; accelerator != nil {
		return d.Reduce(accelerator.DeriveMaterial(secret, padLabel, info))
	}
	return d.Reduce(Material(secret.DeriveBytes(padLabel, info, len(Material{}))))
}

func (d *Deriver) agreeAll(key *keys.Private, peers []keys.Public) ([]keys.Secret, error) {
	if accelerator := d.Params.Accelerator; accelerator != nil {
		return accelerator.AgreeAll(key, peers)
	}
	return key.AgreeAll(peers)
}
