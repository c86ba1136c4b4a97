package schemetest

import (
	"math/big"
	"slices"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier/ciphertext"
)

// maskOrder is the order of the mask field of scheme.Paillier.
var maskOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 127), big.NewInt(1))

// TransformPlaintext homomorphically maps the plaintext m of an unmasked
// aggregate to factor*m + shift, as anyone can without a key.
func TransformPlaintext(params *scheme.Params, unmasked []byte, factor, shift *big.Int) []byte {
	if params.Scheme == scheme.Paillier {
		modulus := new(big.Int).SetBytes(params.PaillierKey)
		square := new(big.Int).Mul(modulus, modulus)
		// The ciphertext is unit * (1+N)^exponent, and unit^factor = low + high*N.
		size := len(unmasked) / 2
		unit, exponent := new(big.Int).SetBytes(unmasked[:size]), new(big.Int).SetBytes(unmasked[size:])
		high, low := new(big.Int).QuoRem(unit.Exp(unit, factor, square), modulus, new(big.Int))
		high.Mul(high, new(big.Int).ModInverse(low, modulus))
		exponent.Mul(exponent, factor).Add(exponent, high).Add(exponent, shift).Mod(exponent, modulus)
		return slices.Concat(low.FillBytes(make([]byte, size)), exponent.FillBytes(make([]byte, size)))
	}
	point := Must(curve.DecodePoint(unmasked))
	return point.VarTimeDoubleScalarBaseMult(curve.ConvertInteger(factor), &point, curve.ConvertInteger(shift)).Bytes()
}

// ScaleReading returns the shift for TransformPlaintext that adds wh to a total
// whose scale has the given key material.
func ScaleReading(id scheme.ID, scale masking.Material, wh int64) *big.Int {
	shift := big.NewInt(wh)
	if id == scheme.Paillier {
		return shift.Mul(shift, new(big.Int).SetBytes(scale[:16])).Mod(shift, maskOrder)
	}
	slices.Reverse(scale[:])
	return shift.Mul(shift, new(big.Int).SetBytes(scale[:]))
}

// AddReading returns report with wh added to its reading, as any meter can compute it. wh need not be in range.
func AddReading(params *scheme.Params, seed scheme.ScaleSeed, report []byte, wh *big.Int) []byte {
	size := curve.PointSize
	shift := ScaleReading(params.Scheme, (&masking.Deriver{Params: params}).DeriveScale(seed), 1)
	if shift.Mul(shift, wh); params.Scheme == scheme.Paillier {
		size = ciphertext.Size
		shift.Mod(shift, maskOrder)
	}
	return append(TransformPlaintext(params, report[:size], big.NewInt(1), shift), report[size:]...)
}
