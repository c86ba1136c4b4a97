package curve

var (
	vectorZero vector
	vectorOne  = broadcastElement(newElement(1))
	vectorA24  = broadcastElement(newElement(121665))
)

// runLadder replaces each lane of u by X25519(scalar, u). It follows RFC 7748,
// section 5, with the same variable names. No branch or address depends on scalar.
func runLadder(u *vector, scalar [32]byte) {
	scalar[0] &= 248
	scalar[31] = scalar[31]&127 | 64

	x2, z2, x3, z3 := *vectorOne, vectorZero, *u, *vectorOne
	var a, b, c, d, da, cb, e vector
	var previousBit uint16
	for position := 254; position >= 0; position-- {
		addVectors(&a, &x2, &z2)
		subtractVectors(&b, &x2, &z2)
		addVectors(&c, &x3, &z3)
		subtractVectors(&d, &x3, &z3)
		multiplyVectors(&da, &d, &a)
		multiplyVectors(&cb, &c, &b)

		// The differential addition is symmetric in its two points, so the
		// conditional swap only has to select the point to double.
		bit := uint16(scalar[position/8] >> (position % 8) & 1)
		copyLanes(&a, &c, -(bit ^ previousBit))
		copyLanes(&b, &d, -(bit ^ previousBit))
		previousBit = bit

		addVectors(&x3, &da, &cb)
		subtractVectors(&z3, &da, &cb)
		squareVector(&a, &a)
		squareVector(&b, &b)
		squareVector(&z3, &z3)
		subtractVectors(&e, &a, &b)
		squareVector(&x3, &x3)
		multiplyVectors(&z2, &e, vectorA24)
		multiplyVectors(&z3, &z3, u)
		addVectors(&z2, &z2, &a)
		multiplyVectors(&x2, &a, &b)
		multiplyVectors(&z2, &z2, &e)
	}
	// The last bit is 0, so no swap remains. 1/z = z^(p-2) = (z^((p-5)/8))^8 * z^3.
	raiseToRootExponent(&a, &z2)
	squareAndMultiply(&b, &z2, 1, &z2)
	squareAndMultiply(&a, &a, 3, &b)
	multiplyVectors(u, &x2, &a)
}
