package comb

import (
	"errors"

	fp "github.com/cloudflare/circl/math/fp25519"
)

const (
	// PointSize is the length in bytes of an encoded point.
	PointSize = fp.Size
	// AffineSize is the length in bytes of the input of DecodeAffine.
	AffineSize = 2 * fp.Size
)

// ErrInvalidPoint is the error of DecodePoint.
var ErrInvalidPoint = errors.New("value is not the canonical 32-byte encoding of a curve point")

// DecodePoint decodes a public point as RFC 8032, section 5.1.3, specifies. The
// point may have a component of low order.
func DecodePoint(encoded []byte) (Point, error) {
	if len(encoded) != PointSize {
		return Point{}, ErrInvalidPoint
	}
	y, sign := fp.Elt(encoded), encoded[PointSize-1]>>7
	y[PointSize-1] &= 0x7f
	point := Point{f: one, g: one, h: y}
	fp.Modp(&y)
	x := &point.e
	if numerator, denominator := computeXSquared(&y); y != point.h || !fp.InvSqrt(x, &numerator, &denominator) {
		return Point{}, ErrInvalidPoint
	}
	if fp.Modp(x); x[0]&1 != sign {
		if fp.IsZero(x) {
			return Point{}, ErrInvalidPoint
		}
		fp.Neg(x, x)
	}
	return point, nil
}

// DecodeAffine decodes the little-endian coordinates x || y, without a square root.
func DecodeAffine(encoded [AffineSize]byte) (Point, error) {
	x, y := fp.Elt(encoded[:fp.Size]), fp.Elt(encoded[fp.Size:])
	numerator, product := computeXSquared(&y)
	fp.Mul(&product, &product, &x)
	fp.Mul(&product, &product, &x)
	if !areEqual(product, numerator) {
		return Point{}, errors.New("coordinates are not those of a curve point")
	}
	return Point{e: x, f: one, g: one, h: y}, nil
}

// computeXSquared solves the curve equation for x^2.
func computeXSquared(y *fp.Elt) (numerator, denominator fp.Elt) {
	fp.Sqr(&numerator, y)
	fp.Mul(&denominator, &numerator, &curveD)
	fp.Sub(&numerator, &numerator, &one)
	fp.Add(&denominator, &denominator, &one)
	return numerator, denominator
}

// Bytes returns the encoding that DecodePoint accepts.
func (p *Point) Bytes() []byte {
	var x, y, z, inverse fp.Elt
	p.computeProjective(&x, &y, &z)
	fp.Inv(&inverse, &z)
	fp.Mul(&x, &x, &inverse)
	fp.Mul(&y, &y, &inverse)
	fp.Modp(&x)
	fp.Modp(&y)
	y[PointSize-1] |= x[0] << 7
	return y[:]
}

// AppendMontgomery appends the X25519 coordinate u = (1+y) / (1-y) of each point.
// No point may be the identity.
func AppendMontgomery[E ~[fp.Size]byte](dst []E, points []Point) []E {
	return appendQuotients(dst, points, func(p Point) (numerator, denominator fp.Elt) {
		fp.AddSub(&p.f, &p.h)
		return p.f, p.h
	})
}

// DecodeMontgomery returns one of the two points with the public X25519
// coordinate u, or ErrInvalidPoint if u is on the twist.
func DecodeMontgomery(u [fp.Size]byte) (Point, error) {
	u[fp.Size-1] &= 0x7f
	// y = (u-1) / (u+1).
	denominator, y := fp.Elt(u), one
	if fp.AddSub(&denominator, &y); fp.IsZero(&denominator) {
		return Point{}, ErrInvalidPoint
	}
	var inverse fp.Elt
	fp.Inv(&inverse, &denominator)
	fp.Mul(&y, &y, &inverse)
	fp.Modp(&y)
	return DecodePoint(y[:])
}
