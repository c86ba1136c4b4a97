package curve

import (
	"math/big"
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

// ConvertScalar returns a public scalar as an integer.
func ConvertScalar(scalar *edwards25519.Scalar) *big.Int {
	encoded := scalar.Bytes()
	slices.Reverse(encoded)
	return new(big.Int).SetBytes(encoded)
}

// InvertInteger returns the inverse of a public integer that is not a multiple
// of the group order.
func InvertInteger(value *big.Int) *edwards25519.Scalar {
	return ConvertInteger(new(big.Int).ModInverse(value, groupOrder))
}
