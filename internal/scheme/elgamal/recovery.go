package elgamal

import (
	"fmt"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/scheme"
	"fogsum.example/fogsum/internal/scheme/masking"
	"fogsum.example/fogsum/internal/shamir"
)

// Unmask handles public values only, so it runs in variable time. It multiplies
// by the short integer numerators of the Lagrange coefficients, and divides once.
func (e *epoch) Unmask(interval uint32, aggregate []byte, responses []scheme.Response) ([]byte, error) {
	ciphertext, offsets, err := e.decodeAggregate(aggregate)
	if err != nil {
		return nil, err
	}
	if responses, err = masking.SelectResponses(e.Params, responses); err != nil {
		return nil, err
	}
	shares, err := decodeResponses(responses)
	if err != nil {
		return nil, err
	}
	numerators, denominator := shamir.ComputeCoefficients(shares)
	scalars := make([]*edwards25519.Scalar, len(shares))
	points := make([]*edwards25519.Point, len(shares))
	offsetSum := edwards25519.NewScalar()
	for position, numerator := range numerators {
		share := &shares[position]
		if index := share.Index - e.Params.Threshold; index >= 0 {
			offsetSum.MultiplyAdd(convertInteger(numerator), &offsets[index], offsetSum)
		}
		if numerator.Sign() < 0 {
			share.Value.Negate(&share.Value)
		}
		scalars[position], points[position] = convertInteger(numerator.Abs(numerator)), &share.Value
	}
	responseSum := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points)

	inverse := convertInteger(denominator.ModInverse(denominator, groupOrder))
	offsetSum.Negate(offsetSum.Multiply(offsetSum, inverse))
	mask := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(
		[]*edwards25519.Scalar{inverse, offsetSum},
		[]*edwards25519.Point{responseSum, hashToPoint(e.Params.Context, interval)})
	return ciphertext.Add(&ciphertext, mask).Bytes(), nil
}

func decodeResponses(responses []scheme.Response) ([]shamir.Share[edwards25519.Point], error) {
	shares := make([]shamir.Share[edwards25519.Point], len(responses))
	for position, response := range responses {
		point, err := decodePoint(response.Value)
		if err != nil {
			return nil, fmt.Errorf("response of holder %d: %w", response.Holder, err)
		}
		shares[position] = shamir.Share[edwards25519.Point]{Index: response.Holder, Value: point}
	}
	return shares, nil
}

func (e *epoch) FindFaultyHolders(interval uint32, aggregate []byte, responses []scheme.Response) ([]int, error) {
	_, offsets, err := e.decodeAggregate(aggregate)
	if err != nil {
		return nil, err
	}
	intervalPoint := hashToPoint(e.Params.Context, interval)
	return masking.FindFaultyHolders(e.Params, pointGroup{}, responses, func(response scheme.Response) (edwards25519.Point, error) {
		share, err := decodePoint(response.Value)
		if err != nil {
			return share, err
		}
		if index := response.Holder - e.Params.Threshold; index >= 0 {
			share.Subtract(&share, new(edwards25519.Point).ScalarMult(&offsets[index], intervalPoint))
		}
		return *share.MultByCofactor(&share), nil
	})
}
