package elgamal

import (
	"fmt"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const scalarSize = curve.ScalarSize

func decodeScalars(name string, encoded []byte, count int) ([]edwards25519.Scalar, error) {
	if err := scheme.CheckSize(name, encoded, count*scalarSize); err != nil {
		return nil, err
	}
	scalars := make([]edwards25519.Scalar, count)
	for index := range scalars {
		if _, err := scalars[index].SetCanonicalBytes(encoded[index*scalarSize:][:scalarSize]); err != nil {
			return nil, fmt.Errorf("%s, scalar %d: %w", name, index, err)
		}
	}
	return scalars, nil
}

// sumPads returns the sum of the included slots' pads.
func (e *epoch) sumPads(pads masking.SlotPads, included slotset.Set) (*edwards25519.Scalar, error) {
	if err := pads.CheckSlots(included); err != nil {
		return nil, err
	}
	if accelerator := e.Params.Accelerator; accelerator != nil {
		return accelerator.SumScalars(pads, included), nil
	}
	var sum, pad edwards25519.Scalar
	for slot := range included.All() {
		if _, err := pad.SetCanonicalBytes(pads.Get(slot)[:]); err != nil {
			return nil, fmt.Errorf("pad of slot %d: %w", slot, err)
		}
		sum.Add(&sum, &pad)
	}
	return &sum, nil
}

// scalarGroup is the shamir.Group of scalars.
type scalarGroup struct{}

func (scalarGroup) Zero() edwards25519.Scalar { return edwards25519.Scalar{} }

func (scalarGroup) Add(a, b edwards25519.Scalar) edwards25519.Scalar { return *a.Add(&a, &b) }

func (scalarGroup) Subtract(a, b edwards25519.Scalar) edwards25519.Scalar { return *a.Subtract(&a, &b) }

func (scalarGroup) IsZero(a edwards25519.Scalar) bool { return a.Equal(edwards25519.NewScalar()) == 1 }
