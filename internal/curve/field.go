package curve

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

// invertElements inverts nonzero elements in place, with one field inversion.
func invertElements(elements []fp.Elt) {
	prefixes, product := make([]fp.Elt, len(elements)), one
	for index := range elements {
		prefixes[index] = product
		fp.Mul(&product, &product, &elements[index])
	}
	var inverse fp.Elt
	fp.Inv(&inverse, &product)
	for index, element := range slices.Backward(elements) {
		fp.Mul(&elements[index], &prefixes[index], &inverse)
		fp.Mul(&inverse, &inverse, &element)
	}
}

// divideCoordinates returns the reduced value of each point's fraction.
func divideCoordinates(points []Point, getFraction func(Point) (numerator, denominator fp.Elt)) []fp.Elt {
	quotients, denominators := make([]fp.Elt, len(points)), make([]fp.Elt, len(points))
	for index, point := range points {
		quotients[index], denominators[index] = getFraction(point)
	}
	invertElements(denominators)
	for index := range quotients {
		fp.Mul(&quotients[index], &quotients[index], &denominators[index])
		fp.Modp(&quotients[index])
	}
	return quotients
}
