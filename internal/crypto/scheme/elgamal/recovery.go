package elgamal

import (
	"fmt"
	"math/big"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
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
	points, offsetSum := make([]curve.Point, len(numerators)), edwards25519.NewScalar()
	for position, response := range responses[:len(numerators)] {
		if points[position], err = curve.DecodePoint(response.Value); err != nil {
			return nil, fmt.Errorf("response of holder %d: %w", response.Holder, err)
		}
		if index := response.Holder - e.Params.Threshold; index >= 0 {
			offsetSum.MultiplyAdd(curve.ConvertInteger(numerators[position]), &offsets[index], offsetSum)
		}
	}
	inverse := curve.InvertInteger(denominator)
	offsetSum.Negate(offsetSum.Multiply(offsetSum, inverse))
	mask := curve.SumPublicTerms(
		[]*big.Int{curve.ConvertScalar(inverse), curve.ConvertScalar(offsetSum)},
		[]curve.Point{*curve.SumPublicTerms(numerators, points), *hashToPoint(e.Params.Context, interval)})
	return ciphertext.Add(mask).Bytes(), nil
}

func (e *epoch) FindFaultyHolders(interval uint32, aggregate []byte, responses []scheme.Response) ([]int, error) {
	_, offsets, err := e.decodeAggregate(aggregate)
	if err != nil {
		return nil, err
	}
	intervalPoint := hashToPoint(e.Params.Context, interval)
	return masking.FindFaultyHolders(e.Params, pointGroup{}, responses,
		func(response scheme.Response) (curve.Point, error) {
			share, err := curve.DecodePoint(response.Value)
			if err != nil {
				return share, err
			}
			if index := response.Holder - e.Params.Threshold; index >= 0 {
				share.Subtract(curve.SumTerms(curve.NewTerm(&offsets[index], intervalPoint)))
			}
			return *share.ClearCofactor(), nil
		})
}
