package elgamal

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/curve"
	"fogsum.example/fogsum/internal/scheme"
)

const scalarSize = 32

// int64Bias is 2^63.
var int64Bias = curve.ReduceScalar([64]byte{7: 0x80})

// convertInt64 returns value as a scalar, without branching on its sign.
func convertInt64(value int64) *edwards25519.Scalar {
	var wide [64]byte
	binary.LittleEndian.PutUint64(wide[:], uint64(value)+1<<63)
	scalar := curve.ReduceScalar(wide)
	return scalar.Subtract(scalar, int64Bias)
}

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

func (s *scalarSum) add(encoded *[scalarSize]byte) {
	word0, carry := bits.Add64(s[0], binary.LittleEndian.Uint64(encoded[0:]), 0)
	word1, carry := bits.Add64(s[1], binary.LittleEndian.Uint64(encoded[8:]), carry)
	word2, carry := bits.Add64(s[2], binary.LittleEndian.Uint64(encoded[16:]), carry)
	word3, carry := bits.Add64(s[3], binary.LittleEndian.Uint64(encoded[24:]), carry)
	s[0], s[1], s[2], s[3], s[4] = word0, word1, word2, word3, s[4]+carry
}

func (s *scalarSum) reduce() *edwards25519.Scalar {
	var wide [64]byte
	for index, word := range s {
		binary.LittleEndian.PutUint64(wide[8*index:], word)
	}
	return curve.ReduceScalar(wide)
}

// scalarGroup is the shamir.Group of scalars.
type scalarGroup struct{}

func (scalarGroup) Zero() edwards25519.Scalar { return edwards25519.Scalar{} }

func (scalarGroup) Add(a, b edwards25519.Scalar) edwards25519.Scalar { return *a.Add(&a, &b) }

func (scalarGroup) Subtract(a, b edwards25519.Scalar) edwards25519.Scalar { return *a.Subtract(&a, &b) }

func (scalarGroup) IsZero(a edwards25519.Scalar) bool { return a.Equal(edwards25519.NewScalar()) == 1 }
