// Package curve adds strict point decoding, batch inversion and fixed-base tables
// for arbitrary points to filippo.io/edwards25519.
package curve

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// PointSize is the length in bytes of an encoded point.
const PointSize = 32

// ErrInvalidPoint is the error of DecodePoint.
var ErrInvalidPoint = errors.New("value is not the canonical 32-byte encoding of a curve point")

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// twiceD is twice the curve constant d = -121665/121666.
var twiceD = new(field.Element).Multiply(new(field.Element).Negate(newElement(2*121665)), new(field.Element).Invert(newElement(121666)))

func newElement(value uint32) *field.Element {
	return new(field.Element).Mult32(new(field.Element).One(), value)
}

// DecodePoint decodes a point as RFC 8032, section 5.1.3, specifies. The point
// may have a component of low order.
func DecodePoint(encoded []byte) (point edwards25519.Point, err error) {
	if !isCanonicalPoint(encoded) {
		return point, ErrInvalidPoint
	}
	if _, err := point.SetBytes(encoded); err != nil {
		return point, ErrInvalidPoint
	}
	return point, nil
}

// isCanonicalPoint rejects the encodings that edwards25519.Point.SetBytes accepts
// and RFC 8032 does not: y >= 2^255-19, and a sign bit on x = 0 (y = 1 or -1).
func isCanonicalPoint(encoded []byte) bool {
	const (
		lowWordOfMinusOne = math.MaxUint64 - 19
		signBit           = 1 << 63
	)
	if len(encoded) != PointSize {
		return false
	}
	words := splitWords(encoded)
	if words[1]&words[2]&(words[3]|signBit) == math.MaxUint64 {
		return words[0] < lowWordOfMinusOne || words[0] == lowWordOfMinusOne && words[3]&signBit == 0
	}
	return words != [4]uint64{1, 0, 0, signBit}
}

func splitWords(encoded []byte) (words [4]uint64) {
	for index := range words {
		words[index] = binary.LittleEndian.Uint64(encoded[8*index:])
	}
	return words
}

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

// InvertInteger returns the inverse of a public integer that is not a multiple
// of the group order.
func InvertInteger(value *big.Int) *edwards25519.Scalar {
	return ConvertInteger(new(big.Int).ModInverse(value, groupOrder))
}

// InvertDenominators returns 1/Z for each point, with one field inversion.
func InvertDenominators(points []edwards25519.Point) []field.Element {
	denominators := make([]field.Element, len(points))
	for index := range points {
		_, _, z, _ := points[index].ExtendedCoordinates()
		denominators[index].Set(z)
	}
	InvertElements(denominators)
	return denominators
}

// InvertElements inverts nonzero elements in place, with one field inversion.
func InvertElements(elements []field.Element) {
	prefixes := make([]field.Element, len(elements))
	product := new(field.Element).One()
	for index := range elements {
		prefixes[index].Set(product)
		product.Multiply(product, &elements[index])
	}
	product.Invert(product)
	for index, element := range slices.Backward(elements) {
		elements[index].Multiply(&prefixes[index], product)
		product.Multiply(product, &element)
	}
}
