package elgamal

import (
	"errors"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"fogsum.example/fogsum/internal/crypto/curve"
)

const affineSize = 2 * curve.PointSize

// encodeAffine returns the little-endian coordinates x || y.
func encodeAffine(point *edwards25519.Point) []byte {
	x, y, z, _ := point.ExtendedCoordinates()
	z.Invert(z)
	return append(x.Multiply(x, z).Bytes(), y.Multiply(y, z).Bytes()...)
}

// decodeAffine checks the curve equation, and so detects damaged coordinates.
func decodeAffine(encoded []byte) (*edwards25519.Point, error) {
	x, xErr := new(field.Element).SetBytes(encoded[:curve.PointSize])
	y, yErr := new(field.Element).SetBytes(encoded[curve.PointSize:])
	if err := errors.Join(xErr, yErr); err != nil {
		return nil, err
	}
	return new(edwards25519.Point).SetExtendedCoordinates(x, y, new(field.Element).One(),
		new(field.Element).Multiply(x, y))
}

// pointGroup is the shamir.Group of the points of prime order.
type pointGroup struct{}

func (pointGroup) Zero() edwards25519.Point { return *edwards25519.NewIdentityPoint() }

func (pointGroup) Add(a, b edwards25519.Point) edwards25519.Point { return *a.Add(&a, &b) }

func (pointGroup) Subtract(a, b edwards25519.Point) edwards25519.Point { return *a.Subtract(&a, &b) }

func (pointGroup) IsZero(a edwards25519.Point) bool { return curve.IsIdentity(&a) }
