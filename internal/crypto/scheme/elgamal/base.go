package elgamal

import (
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	intervalPointLabel = "fogsum/v1/interval-point"
	quantityPointLabel = "fogsum/v4/channel-point"
)

// basePoint is a generator of the prime-order subgroup whose discrete logarithm
// nobody knows. It always comes from a hash, so no other party can choose a point
// that a meter multiplies by a secret.
type basePoint struct {
	point   edwards25519.Point
	encoded [curve.PointSize]byte
}

func newBasePoint(point *edwards25519.Point) *basePoint {
	return &basePoint{point: *point, encoded: [curve.PointSize]byte(point.Bytes())}
}

func (e *epoch) hashToPoint(label string, input []byte) *edwards25519.Point {
	return curve.HashToPoint(label, slices.Concat(e.Params.Context[:], input))
}

type intervalPoint struct {
	*basePoint
	interval uint32
}

// getIntervalPoint returns the H of e.quantity, and caches the latest one. With one H for both quantities, the
// difference of a report's points would be unmasked.
func (e *epoch) getIntervalPoint(interval uint32) *basePoint {
	cached := e.latestPoint.Load()
	if cached == nil || cached.interval != interval {
		label, input := intervalPointLabel, binary.BigEndian.AppendUint32(nil, interval)
		if e.quantity != scheme.Active {
			label, input = quantityPointLabel, append(input, byte(e.quantity))
		}
		cached = &intervalPoint{newBasePoint(e.hashToPoint(label, input)), interval}
		e.latestPoint.Store(cached)
	}
	return cached.basePoint
}

// multiplyPoints returns the encoding of factor*base + wh*scalePoint, in constant
// time. scalePoint has affine coordinates, or is nil if there is no second term.
func (e *epoch) multiplyPoints(
	factor *edwards25519.Scalar, base *basePoint, wh int64, scalePoint []byte,
) ([]byte, error) {
	if accelerator := e.Params.Accelerator; accelerator != nil {
		return accelerator.MultiplyPoints(factor, base.encoded, wh, scalePoint)
	}
	factors, points := []*edwards25519.Scalar{factor}, []*edwards25519.Point{&base.point}
	if scalePoint != nil {
		point, err := decodeAffine(scalePoint)
		if err != nil {
			return nil, err
		}
		factors, points = append(factors, curve.ConvertInt64(wh)), append(points, point)
	}
	return edwards25519.NewIdentityPoint().MultiScalarMult(factors, points).Bytes(), nil
}
