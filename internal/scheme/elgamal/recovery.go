package elgamal

import (
	"fmt"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/curve"
	"fogsum.example/fogsum/internal/scheme"
	"fogsum.example/fogsum/internal/scheme/masking"
)

// Unmask handles public values only, so it runs in variable time. It multiplies
// by the short integer numerators of the Lagrange coefficients, and divides once.
func (e *epoch) Unmask(interval uint32, aggregate []byte, responses []scheme.Response) ([]byte, error) {
	ciphertext, offsets, err := e.decodeAggregate(aggregate)
	if err != nil {
		return nil, err
	}
	numerators, denominator, err := masking.ComputeCoefficients(e.Params, responses)
	if err != nil {
		return nil, err
	}
	responses = responses[:len(numerators)]
	scalars, points := make([]*edwards25519.Scalar, len(responses)), make([]*edwards25519.Point, len(responses))
	offsetSum := edwards25519.NewScalar()
	for position, response := range responses {
		numerator := numerators[position]
		point, err := curve.DecodePoint(response.Value)
		if err != nil {
			return nil, fmt.Errorf("response of holder %d: %w", response.Holder, err)
		}
		if index := response.Holder - e.Params.Threshold; index >= 0 {
			offsetSum.MultiplyAdd(curve.ConvertInteger(numerator), &offsets[index], offsetSum)
		}
		// Negating the point keeps the scalar short.
		if numerator.Sign() < 0 {
			point.Negate(&point)
		}
		scalars[position], points[position] = curve.ConvertInteger(numerator.Abs(numerator)), &point
	}
	responseSum := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points)

	inverse := curve.InvertInteger(denominator)
	offsetSum.Negate(offsetSum.Multiply(offsetSum, inverse))
	mask := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(
		[]*edwards25519.Scalar{inverse, offsetSum},
		[]*edwards25519.Point{responseSum, hashToPoint(e.Params.Context, interval)})
	return ciphertext.Add(&ciphertext, mask).Bytes(), nil
}

func (e *epoch) FindFaultyHolders(interval uint32, aggregate []byte, responses []scheme.Response) ([]int, error) {
	_, offsets, err := e.decodeAggregate(aggregate)
	if err != nil {
		return nil, err
	}
	intervalPoint := hashToPoint(e.Params.Context, interval)
	return masking.FindFaultyHolders(e.Params, pointGroup{}, responses, func(response scheme.Response) (edwards25519.Point, error) {
		share, err := curve.DecodePoint(response.Value)
		if err != nil {
			return share, err
		}
		if index := response.Holder - e.Params.Threshold; index >= 0 {
			share.Subtract(&share, new(edwards25519.Point).ScalarMult(&offsets[index], intervalPoint))
		}
		return *share.MultByCofactor(&share), nil
	})
}
