package elgamal

import (
	"encoding/binary"
	"errors"
	"math"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/scheme"
)

const pointSize = 32

var (
	identity = edwards25519.NewIdentityPoint()

	errInvalidPoint = errors.New("value is not the canonical encoding of a curve point")
)

// decodePoint decodes a point as RFC 8032, section 5.1.3, specifies.
func decodePoint(encoded []byte) (point edwards25519.Point, err error) {
	if err := scheme.CheckSize("point", encoded, pointSize); err != nil {
		return point, err
	}
	if !isCanonicalPoint((*[pointSize]byte)(encoded)) {
		return point, errInvalidPoint
	}
	if _, err := point.SetBytes(encoded); err != nil {
		return point, errInvalidPoint
	}
	return point, nil
}

// isCanonicalPoint rejects the encodings that edwards25519.Point.SetBytes accepts
// and RFC 8032 does not: y >= 2^255-19, and a sign bit on x = 0 (y = 1 or -1).
func isCanonicalPoint(encoded *[pointSize]byte) bool {
	const lowWordOfMinusOne = math.MaxUint64 - 19
	word0, word1 := binary.LittleEndian.Uint64(encoded[0:]), binary.LittleEndian.Uint64(encoded[8:])
	word2, word3 := binary.LittleEndian.Uint64(encoded[16:]), binary.LittleEndian.Uint64(encoded[24:])
	const signBit = 1 << 63
	if word1&word2&(word3|signBit) == math.MaxUint64 {
		return word0 < lowWordOfMinusOne || word0 == lowWordOfMinusOne && word3&signBit == 0
	}
	return word0 != 1 || word1|word2 != 0 || word3 != signBit
}

// pointGroup is the shamir.Group of the points of prime order.
type pointGroup struct{}

func (pointGroup) Zero() edwards25519.Point { return *identity }

func (pointGroup) Add(a, b edwards25519.Point) edwards25519.Point { return *a.Add(&a, &b) }

func (pointGroup) Subtract(a, b edwards25519.Point) edwards25519.Point { return *a.Subtract(&a, &b) }

func (pointGroup) IsZero(a edwards25519.Point) bool { return a.Equal(identity) == 1 }
