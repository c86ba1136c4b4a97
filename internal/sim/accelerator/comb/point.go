// Package comb implements the edwards25519 group on CIRCL's field arithmetic, for
// simulated meters only. No library has tables for arbitrary points, short factors
// or batch inversion. Tests compare every operation with filippo.io/edwards25519.
// See journal/meter-encryption.md.
//
// An operation runs in constant time unless its comment says that it is for
// public values.
package comb

import (
	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// Point is the curve point x = e/g, y = h/f. These are the variables of the
// complete addition formula in RFC 8032, section 5.1.4, before its last four
// multiplications, of which a following doubling needs only three. The zero value
// is not a point.
type Point struct{ e, f, g, h fp.Elt }

// Addend is a point as Y+X, Y-X, T and Z. Of the two addends of a sum, one is
// scaled: it has 2*d*T and 2*Z instead.
type Addend [projectiveWidth]fp.Elt

const (
	sumIndex = iota
	differenceIndex
	productIndex
	denominatorIndex

	// An affine addend is divided by its denominator, and omits it.
	affineWidth, projectiveWidth = 3, 4
)

// Generator is the base point G. It must not be modified.
var Generator, _ = DecodePoint(edwards25519.NewGeneratorPoint().Bytes())

// NewIdentity returns the neutral element.
func NewIdentity() *Point { return &Point{f: one, g: one, h: one} }

// Add adds other to p, and returns p.
func (p *Point) Add(other *Point) *Point {
	p.AddScaled(new(other.computeScaled()))
	return p
}

// Subtract subtracts other from p, and returns p.
func (p *Point) Subtract(other *Point) *Point {
	p.SubtractScaled(new(other.computeScaled()))
	return p
}

// ClearCofactor multiplies p by 8, and returns p.
func (p *Point) ClearCofactor() *Point {
	p.ShiftLeft(3)
	return p
}

// IsIdentity reports whether the public point p is the neutral element.
func (p *Point) IsIdentity() bool { return areEqual(p.h, p.f) }

func (p *Point) computeProjective(x, y, z *fp.Elt) {
	fp.Mul(y, &p.g, &p.h)
	fp.Mul(x, &p.e, &p.f)
	fp.Mul(z, &p.f, &p.g)
}

func (a *Addend) setPoint(p *Point) {
	p.computeProjective(&a[differenceIndex], &a[sumIndex], &a[denominatorIndex])
	fp.Mul(&a[productIndex], &p.e, &p.h)
	fp.AddSub(&a[sumIndex], &a[differenceIndex])
}

func (a *Addend) applyScale() {
	fp.Mul(&a[productIndex], &a[productIndex], &twiceD)
	fp.Add(&a[denominatorIndex], &a[denominatorIndex], &a[denominatorIndex])
}

func (p *Point) computeScaled() (scaled Addend) {
	scaled.setPoint(p)
	scaled.applyScale()
	return scaled
}

// setSum sets p to a + scaled, of which it reads the first width elements.
func (p *Point) setSum(a, scaled *Addend, width int) {
	if width == projectiveWidth {
		fp.Mul(&p.g, &a[denominatorIndex], &scaled[denominatorIndex])
	}
	fp.Mul(&p.f, &a[productIndex], &scaled[productIndex])
	fp.Mul(&p.h, &a[sumIndex], &scaled[sumIndex])
	fp.Mul(&p.e, &a[differenceIndex], &scaled[differenceIndex])
	if width == affineWidth {
		p.g = a[denominatorIndex]
	}
	fp.AddSub(&p.g, &p.f)
	fp.AddSub(&p.h, &p.e)
}

func (p *Point) addScaled(scaled *Addend, width int) {
	var a Addend
	a.setPoint(p)
	p.setSum(&a, scaled, width)
}

// AddScaled adds a scaled addend to p.
func (p *Point) AddScaled(scaled *Addend) { p.addScaled(scaled, projectiveWidth) }

// SubtractScaled subtracts a scaled addend from p.
func (p *Point) SubtractScaled(scaled *Addend) {
	fp.Neg(&p.e, &p.e)
	p.AddScaled(scaled)
	fp.Neg(&p.e, &p.e)
}

// ShiftLeft doubles p bitCount times.
func (p *Point) ShiftLeft(bitCount int) {
	var x, y, z fp.Elt
	for range bitCount {
		p.computeProjective(&x, &y, &z)
		fp.Sqr(&p.h, &y)
		fp.Sqr(&p.g, &x)
		fp.Sqr(&p.f, &z)
		fp.Mul(&p.e, &x, &y)
		fp.AddSub(&p.h, &p.g)
		fp.Add(&p.f, &p.f, &p.f)
		fp.Add(&p.e, &p.e, &p.e)
		fp.Sub(&p.f, &p.f, &p.g)
	}
}
