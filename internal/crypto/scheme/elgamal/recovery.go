package elgamal

import (
	"fmt"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
)

func (e *epoch) Unmask(interval uint32, aggregate []byte, responses []scheme.Response) ([]byte, error) {
	points, offsets, err := e.decodeAggregate(aggregate)
	if err != nil {
		return nil, err
	}
	return e.removeMasks(e.getIntervalPoint(interval), points[e.quantity], offsets, responses)
}

// removeMasks handles public values only, so it runs in variable time.
func (e *epoch) removeMasks(
	base *basePoint, ciphertext edwards25519.Point, offsets []edwards25519.Scalar, responses []scheme.Response,
) ([]byte, error) {
	numerators, denominator, err := masking.ComputeCoefficients(e.Params, responses)
	if err != nil {
		return nil, err
	}
	factors, points := make([]*edwards25519.Scalar, len(responses)), make([]*edwards25519.Point, len(responses))
	inverse, offsetSum := curve.InvertInteger(denominator), edwards25519.NewScalar()
	for position, response := range responses {
		point, err := curve.DecodePoint(response.Value)
		if err != nil {
			return nil, fmt.Errorf("response of holder %d: %w", response.Holder, err)
		}
		factor := curve.ConvertInteger(numerators[position])
		factors[position], points[position] = factor.Multiply(factor, inverse), &point
		if index := response.Holder - e.Params.Threshold; index >= 0 {
			offsetSum.MultiplyAdd(factor, &offsets[index], offsetSum)
		}
	}
	mask := new(edwards25519.Point).VarTimeMultiScalarMult(append(factors, offsetSum.Negate(offsetSum)),
		append(points, &base.point))
	return ciphertext.Add(&ciphertext, mask).Bytes(), nil
}

func (e *epoch) FindFaultyHolders(interval uint32, aggregate []byte, responses []scheme.Response) ([]int, error) {
	_, offsets, err := e.decodeAggregate(aggregate)
	if err != nil {
		return nil, err
	}
	intervalPoint := &e.getIntervalPoint(interval).point
	return masking.FindFaultyHolders(e.Params, pointGroup{}, responses,
		func(response scheme.Response) (edwards25519.Point, error) {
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
