package elgamal

import (
	"crypto/subtle"
	"errors"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

const (
	affineSize = 64
	// readingBits is the bit length of scheme.MaxReadingWh, and is even.
	readingBits = 24
)

var identity = edwards25519.NewIdentityPoint()

// encodeAffine returns x || y, which decodes without a square root.
func encodeAffine(point *edwards25519.Point) []byte {
	x, y, z, _ := point.ExtendedCoordinates()
	z.Invert(z)
	return append(x.Multiply(x, z).Bytes(), y.Multiply(y, z).Bytes()...)
}

func decodeAffine(encoded []byte) (*edwards25519.Point, error) {
	x, xErr := new(field.Element).SetBytes(encoded[:affineSize/2])
	y, yErr := new(field.Element).SetBytes(encoded[affineSize/2:])
	if err := errors.Join(xErr, yErr); err != nil {
		return nil, err
	}
	return new(edwards25519.Point).SetExtendedCoordinates(x, y, new(field.Element).One(), new(field.Element).Multiply(x, y))
}

// multiplyByReading returns wh*base in constant time, two bits per step.
func multiplyByReading(base *edwards25519.Point, wh int64) *edwards25519.Point {
	sign := wh >> 63
	magnitude := (wh ^ sign) - sign
	multiples := [4]edwards25519.Point{*identity}
	multiples[1].Select(new(edwards25519.Point).Negate(base), base, int(sign&1))
	multiples[2].Double(&multiples[1])
	multiples[3].Add(&multiples[2], &multiples[1])

	product := edwards25519.NewIdentityPoint()
	for shift := readingBits - 2; shift >= 0; shift -= 2 {
		term := *identity
		for digit := range multiples {
			term.Select(&multiples[digit], &term, subtle.ConstantTimeByteEq(byte(digit), byte(magnitude>>shift&3)))
		}
		product.Add(product.Double(product.Double(product)), &term)
	}
	return product
}

// pointGroup is the shamir.Group of the points of prime order.
type pointGroup struct{}

func (pointGroup) Zero() edwards25519.Point { return *identity }

func (pointGroup) Add(a, b edwards25519.Point) edwards25519.Point { return *a.Add(&a, &b) }

func (pointGroup) Subtract(a, b edwards25519.Point) edwards25519.Point { return *a.Subtract(&a, &b) }

func (pointGroup) IsZero(a edwards25519.Point) bool { return a.Equal(identity) == 1 }
