// Package curve adds canonical decoding and integer conversions to
// filippo.io/edwards25519. It has no point or field arithmetic of its own.
package curve

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"filippo.io/edwards25519"
)

// PointSize is the length in bytes of an encoded point.
const PointSize = 32

// ErrInvalidPoint is the error of DecodePoint.
var ErrInvalidPoint = errors.New("value is not the canonical 32-byte encoding of a curve point")

// DecodePoint decodes a public point as RFC 8032, section 5.1.3, specifies. The
// point may have a component of low order.
func DecodePoint(encoded []byte) (point edwards25519.Point, err error) {
	if _, err := point.SetBytes(encoded); err != nil {
		return point, ErrInvalidPoint
	}
	// SetBytes leaves Z = 1, so encoding the point again needs no inversion.
	x, y, _, _ := point.ExtendedCoordinates()
	canonical := [PointSize]byte(y.Bytes())
	canonical[PointSize-1] |= byte(x.IsNegative() << 7)
	if canonical != [PointSize]byte(encoded) {
		return point, ErrInvalidPoint
	}
	return point, nil
}

// HashToPoint returns a generator of the prime-order subgroup whose discrete logarithm nobody
// knows. It uses rejection sampling, so input must be public.
func HashToPoint(label string, input []byte) *edwards25519.Point {
	prefix := append([]byte(label+"\x00"), input...)
	for counter := uint32(0); ; counter++ {
		candidate := sha256.Sum256(binary.BigEndian.AppendUint32(prefix, counter))
		if point, err := DecodePoint(candidate[:]); err == nil && !IsIdentity(point.MultByCofactor(&point)) {
			return &point
		}
	}
}

// IsIdentity reports whether point is the neutral element.
func IsIdentity(point *edwards25519.Point) bool {
	return point.Equal(edwards25519.NewIdentityPoint()) == 1
}
