package elgamal

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const scalarSize = 32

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

// scalarSum is an unreduced 320-bit sum of up to 2^64 encoded scalars.
type scalarSum [5]uint64

// add adds each of the concatenated scalars in encoded.
func (s *scalarSum) add(encoded []byte) {
	word0, word1, word2, word3, word4 := s[0], s[1], s[2], s[3], s[4]
	for end := scalarSize; end <= len(encoded); end += scalarSize {
		scalar := (*[scalarSize]byte)(encoded[end-scalarSize : end])
		var carry uint64
		word0, carry = bits.Add64(word0, binary.LittleEndian.Uint64(scalar[0:]), 0)
		word1, carry = bits.Add64(word1, binary.LittleEndian.Uint64(scalar[8:]), carry)
		word2, carry = bits.Add64(word2, binary.LittleEndian.Uint64(scalar[16:]), carry)
		word3, carry = bits.Add64(word3, binary.LittleEndian.Uint64(scalar[24:]), carry)
		word4, _ = bits.Add64(word4, 0, carry)
	}
	*s = scalarSum{word0, word1, word2, word3, word4}
}

func (s *scalarSum) reduce() *edwards25519.Scalar {
	var wide [64]byte
	for index, word := range s {
		binary.LittleEndian.PutUint64(wide[8*index:], word)
	}
	return curve.ReduceScalar(wide)
}

// sumPads returns the sum of the included slots' pads.
func sumPads(pads masking.SlotPads, included slotset.Set) (*edwards25519.Scalar, error) {
	if err := pads.CheckSlots(included); err != nil {
		return nil, err
	}
	// Few slots are absent, so the runs between them are long.
	var sum scalarSum
	runStart := 0
	for index, octet := range append(slices.Clip(included), 0) {
		for absent := ^octet; absent != 0; absent &= absent - 1 {
			runEnd := (8*index + bits.TrailingZeros8(absent)) * scalarSize
			if runEnd > runStart {
				sum.add(pads[runStart:runEnd])
			}
			runStart = runEnd + scalarSize
		}
	}
	return sum.reduce(), nil
}

// scalarGroup is the shamir.Group of scalars.
type scalarGroup struct{}

func (scalarGroup) Zero() edwards25519.Scalar { return edwards25519.Scalar{} }

func (scalarGroup) Add(a, b edwards25519.Scalar) edwards25519.Scalar { return *a.Add(&a, &b) }

func (scalarGroup) Subtract(a, b edwards25519.Scalar) edwards25519.Scalar { return *a.Subtract(&a, &b) }

func (scalarGroup) IsZero(a edwards25519.Scalar) bool { return a.Equal(edwards25519.NewScalar()) == 1 }
