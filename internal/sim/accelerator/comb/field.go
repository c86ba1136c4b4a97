package comb

import (
	"encoding/binary"
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

var (
	one = fp.Elt{1}
	// The curve is -x^2 + y^2 = 1 + d*x^2*y^2.
	curveD, twiceD = newNegativeFraction(121665, 121666), newNegativeFraction(2*121665, 121666)
)

func newNegativeFraction(numerator, denominator uint32) (result fp.Elt) {
	var divisor, inverse fp.Elt
	binary.LittleEndian.PutUint32(result[:], numerator)
	binary.LittleEndian.PutUint32(divisor[:], denominator)
	fp.Inv(&inverse, &divisor)
	fp.Mul(&result, &result, &inverse)
	fp.Neg(&result, &result)
	return result
}

// areEqual runs in constant time if the result is true.
func areEqual(a, b fp.Elt) bool {
	fp.Sub(&a, &a, &b)
	return fp.IsZero(&a)
}

// BatchSize is the number of elements up to which batch operations need no
// temporary memory on the heap.
const BatchSize = 64

// invertElements inverts nonzero elements in place, with one field inversion.
func invertElements(elements []fp.Elt) {
	prefixes, product := make([]fp.Elt, 0, BatchSize), one
	for index := range elements {
		prefixes = append(prefixes, product)
		fp.Mul(&product, &product, &elements[index])
	}
	var inverse fp.Elt
	fp.Inv(&inverse, &product)
	for index, element := range slices.Backward(elements) {
		fp.Mul(&elements[index], &prefixes[index], &inverse)
		fp.Mul(&inverse, &inverse, &element)
	}
}

// appendQuotients appends the reduced value of each point's fraction to dst.
func appendQuotients[E ~[fp.Size]byte](
	dst []E, points []Point, getFraction func(Point) (numerator, denominator fp.Elt),
) []E {
	denominators := make([]fp.Elt, 0, BatchSize)
	for _, point := range points {
		_, denominator := getFraction(point)
		denominators = append(denominators, denominator)
	}
	invertElements(denominators)
	for index, point := range points {
		quotient, _ := getFraction(point)
		fp.Mul(&quotient, &quotient, &denominators[index])
		fp.Modp(&quotient)
		dst = append(dst, E(quotient))
	}
	return dst
}
