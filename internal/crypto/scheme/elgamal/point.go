package elgamal

import (
	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
)

// encodeAffine returns the input of curve.DecodeAffine.
func encodeAffine(point *edwards25519.Point) []byte {
	x, y, z, _ := point.ExtendedCoordinates()
	z.Invert(z)
	return append(x.Multiply(x, z).Bytes(), y.Multiply(y, z).Bytes()...)
}

// pointGroup is the shamir.Group of the points of prime order.
type pointGroup struct{}

func (pointGroup) Zero() curve.Point { return *curve.NewIdentity() }

func (pointGroup) Add(a, b curve.Point) curve.Point { return *a.Add(&b) }

func (pointGroup) Subtract(a, b curve.Point) curve.Point { return *a.Subtract(&b) }

func (pointGroup) IsZero(a curve.Point) bool { return a.IsIdentity() }
