package curve

// The formulas are the complete ones of RFC 8032, sections 5.1.3 and 5.1.4, with
// the same variable names. Everything in this file handles public points only.

import (
	"math/big"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const windowBits = 3

var (
	vectorD      = broadcastElement(curveD)
	vectorTwiceD = broadcastElement(twiceD)

	sqrtMinusOne, _    = new(field.Element).SqrtRatio(new(field.Element).Negate(newElement(1)), newElement(1))
	vectorSqrtMinusOne = broadcastElement(sqrtMinusOne)

	vectorIdentity = vectorPoint{y: *vectorOne, z: *vectorOne}
)

// vectorPoint holds laneCount points in extended coordinates.
type vectorPoint struct{ x, y, z, t vector }

// decodeBatch sets p to the points from encodings[first] on. The lanes without a
// valid encoding hold the identity. It appends the invalid indexes to invalid.
func (p *vectorPoint) decodeBatch(encodings [][]byte, first int, invalid []int) []int {
	batch := encodings[first:min(first+laneCount, len(encodings))]
	*p = vectorIdentity
	var invalidLanes, negatedLanes uint16
	for lane, encoded := range batch {
		if isCanonicalPoint(encoded) {
			p.y.setLane(lane, encoded)
			negatedLanes |= uint16(encoded[PointSize-1]>>7) << lane
		} else {
			invalidLanes |= 1 << lane
		}
	}
	invalidLanes |= ^p.recoverX()
	for lane := range batch {
		negatedLanes ^= uint16(p.x.encodeLane(lane)[0]&1) << lane
		if invalidLanes>>lane&1 == 1 {
			invalid = append(invalid, first+lane)
		}
	}
	subtractVectors(&p.t, &vectorZero, &p.x)
	copyLanes(&p.x, &p.t, negatedLanes)
	multiplyVectors(&p.t, &p.x, &p.y)
	p.copyLanes(&vectorIdentity, invalidLanes)
	return invalid
}

// recoverX sets x to a square root of u/v = (y^2-1) / (d*y^2+1), and returns the
// lanes in which one exists.
func (p *vectorPoint) recoverX() (validLanes uint16) {
	var u, v, product vector
	squareVector(&u, &p.y)
	multiplyVectors(&v, &u, vectorD)
	addVectors(&v, &v, vectorOne)
	subtractVectors(&u, &u, vectorOne)

	// For x = u * (u*v)^((p-5)/8), v*x^2 is u times a fourth root of unity.
	multiplyVectors(&product, &u, &v)
	raiseToRootExponent(&p.x, &product)
	multiplyVectors(&p.x, &p.x, &u)
	squareAndMultiply(&product, &p.x, 1, &v)
	subtractVectors(&v, &product, &u)
	addVectors(&u, &product, &u)
	rootLanes, rotatedLanes := v.findZeroLanes(), u.findZeroLanes()
	multiplyVectors(&product, &p.x, vectorSqrtMinusOne)
	copyLanes(&p.x, &product, rotatedLanes)
	return rootLanes | rotatedLanes
}

func (p *vectorPoint) copyLanes(source *vectorPoint, lanes uint16) {
	copyLanes(&p.x, &source.x, lanes)
	copyLanes(&p.y, &source.y, lanes)
	copyLanes(&p.z, &source.z, lanes)
	copyLanes(&p.t, &source.t, lanes)
}

// addPoint adds q, which must not alias p.
func (p *vectorPoint) addPoint(q *vectorPoint) {
	var e, f, g, h vector
	subtractVectors(&e, &p.y, &p.x)
	subtractVectors(&f, &q.y, &q.x)
	addVectors(&g, &p.y, &p.x)
	addVectors(&h, &q.y, &q.x)
	a, b, c, d := &p.x, &p.y, &p.t, &p.z
	multiplyVectors(c, &p.t, &q.t)
	multiplyVectors(d, &p.z, &q.z)
	multiplyVectors(a, &e, &f)
	multiplyVectors(b, &g, &h)
	multiplyVectors(c, c, vectorTwiceD)
	addVectors(d, d, d)
	subtractVectors(&e, b, a)
	addVectors(&h, b, a)
	subtractVectors(&f, d, c)
	addVectors(&g, d, c)
	p.setProducts(&e, &f, &g, &h)
}

func (p *vectorPoint) doublePoint() {
	var e, f, g, h vector
	addVectors(&e, &p.x, &p.y)
	a, b, c := &p.x, &p.y, &p.z
	squareVector(a, &p.x)
	squareVector(b, &p.y)
	squareVector(c, &p.z)
	squareVector(&e, &e)
	addVectors(&h, a, b)
	subtractVectors(&g, a, b)
	addVectors(c, c, c)
	subtractVectors(&e, &h, &e)
	addVectors(&f, c, &g)
	p.setProducts(&e, &f, &g, &h)
}

func (p *vectorPoint) setProducts(e, f, g, h *vector) {
	multiplyVectors(&p.x, e, f)
	multiplyVectors(&p.y, g, h)
	multiplyVectors(&p.z, f, g)
	multiplyVectors(&p.t, e, h)
}

// sumLanes returns the sum of the lanes' points.
func (p *vectorPoint) sumLanes() *edwards25519.Point {
	sum := edwards25519.NewIdentityPoint()
	for lane := range laneCount {
		var coordinates [4]field.Element
		for index, source := range [4]*vector{&p.x, &p.y, &p.z, &p.t} {
			encoded := source.encodeLane(lane)
			_, _ = coordinates[index].SetBytes(encoded[:]) // It fails only if the length is not 32.
		}
		sum.Add(sum, newPoint(&coordinates[0], &coordinates[1], &coordinates[2], &coordinates[3]))
	}
	return sum
}

func sumPointsVector(encodings [][]byte) (sum *edwards25519.Point, invalid []int) {
	sums := vectorIdentity
	var points vectorPoint
	for first := 0; first < len(encodings); first += laneCount {
		invalid = points.decodeBatch(encodings, first, invalid)
		sums.addPoint(&points)
	}
	return sums.sumLanes(), invalid
}

// combinePointsVector is Straus's method: all batches share the doublings.
func combinePointsVector(coefficients []*big.Int, encodings [][]byte) (sum *edwards25519.Point, invalid []int) {
	digits, negativeLanes := splitCoefficients(coefficients)
	// multiples[batch][digit-1] is digit times the batch's points.
	multiples := make([][1<<windowBits - 1]vectorPoint, len(negativeLanes))
	var term vectorPoint
	for batch := range multiples {
		table := &multiples[batch]
		invalid = table[0].decodeBatch(encodings, batch*laneCount, invalid)
		term = table[0]
		subtractVectors(&term.x, &vectorZero, &term.x)
		subtractVectors(&term.t, &vectorZero, &term.t)
		table[0].copyLanes(&term, negativeLanes[batch])
		for index := 1; index < len(table); index++ {
			table[index] = table[index-1]
			table[index].addPoint(&table[0])
		}
	}
	sums := vectorIdentity
	for window := len(digits) - 1; window >= 0; window-- {
		for range windowBits {
			sums.doublePoint()
		}
		for batch := range multiples {
			term = vectorIdentity
			for index, lanes := range digits[window][batch][1:] {
				term.copyLanes(&multiples[batch][index], lanes)
			}
			sums.addPoint(&term)
		}
	}
	return sums.sumLanes(), invalid
}

// splitCoefficients returns the lanes that have each digit, indexed by
// [window][batch][digit], and the lanes with a negative coefficient, by batch.
func splitCoefficients(coefficients []*big.Int) (digits [][][1 << windowBits]uint16, negativeLanes []uint16) {
	negativeLanes = make([]uint16, (len(coefficients)+laneCount-1)/laneCount)
	var magnitude big.Int
	for index, coefficient := range coefficients {
		batch, laneBit := index/laneCount, uint16(1)<<(index%laneCount)
		if coefficient.Sign() < 0 {
			negativeLanes[batch] |= laneBit
		}
		magnitude.Abs(coefficient)
		for window := 0; magnitude.Sign() != 0; window++ {
			if window == len(digits) {
				digits = append(digits, make([][1 << windowBits]uint16, len(negativeLanes)))
			}
			digits[window][batch][magnitude.Bits()[0]%(1<<windowBits)] |= laneBit
			magnitude.Rsh(&magnitude, windowBits)
		}
	}
	return digits, negativeLanes
}
