package curve

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"filippo.io/edwards25519"
)

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// ReduceScalar reduces a little-endian integer modulo the group order.
func ReduceScalar(wide [64]byte) *edwards25519.Scalar {
	// SetUniformBytes fails only if the length is not 64.
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(wide[:])
	return scalar
}

// ConvertInteger returns a public integer as a scalar.
func ConvertInteger(value *big.Int) *edwards25519.Scalar {
	var wide [64]byte
	slices.Reverse(new(big.Int).Mod(value, groupOrder).FillBytes(wide[:32]))
	return ReduceScalar(wide)
}

// ConvertInt64 returns value as a scalar, in constant time.
func ConvertInt64(value int64) *edwards25519.Scalar {
	var biased [64]byte
	binary.LittleEndian.PutUint64(biased[:], uint64(value)+1<<63)
	return new(edwards25519.Scalar).Subtract(ReduceScalar(biased), ReduceScalar([64]byte{7: 0x80}))
}

// InvertInteger returns the inverse of a public integer that is not a multiple
// of the group order.
func InvertInteger(value *big.Int) *edwards25519.Scalar {
	return ConvertInteger(new(big.Int).ModInverse(value, groupOrder))
}

// ScalarSize is the length in bytes of an encoded scalar.
const ScalarSize = 32

// PublicSum is an unreduced 320-bit sum of up to 2^64 public scalars. See
// journal/library-cryptography.md for what it saves a fog node.
type PublicSum [5]uint64

// Add adds each of the concatenated scalars in encoded.
func (s *PublicSum) Add(encoded []byte) {
	word0, word1, word2, word3, word4 := s[0], s[1], s[2], s[3], s[4]
	for ; len(encoded) >= ScalarSize; encoded = encoded[ScalarSize:] {
		var carry uint64
		word0, carry = bits.Add64(word0, binary.LittleEndian.Uint64(encoded[0:]), 0)
		word1, carry = bits.Add64(word1, binary.LittleEndian.Uint64(encoded[8:]), carry)
		word2, carry = bits.Add64(word2, binary.LittleEndian.Uint64(encoded[16:]), carry)
		word3, carry = bits.Add64(word3, binary.LittleEndian.Uint64(encoded[24:]), carry)
		word4, _ = bits.Add64(word4, 0, carry)
	}
	*s = PublicSum{word0, word1, word2, word3, word4}
}

// Reduce returns the sum modulo the group order.
func (s *PublicSum) Reduce() *edwards25519.Scalar {
	var wide [64]byte
	for index, word := range s {
		binary.LittleEndian.PutUint64(wide[8*index:], word)
	}
	return ReduceScalar(wide)
}
