package paillier

// A plaintext is an integer modulo N that stands for its residue modulo p. A faulty meter can
// encrypt the right residue as a large or negative integer, or as a fraction a/d modulo N. A test
// multiplies a report by random factors, and so misses the denominator d about once in d times.
//
// Invariant: a total decrypts with every report that passes its test with a probability of over 2%.

import "math/big"

// maxDenominator bounds the prime powers in the denominator of a total.
const maxDenominator = 256

// plaintextSet holds the plaintexts m for which factor*m + bias modulo N has at most size bytes.
type plaintextSet struct {
	factor, bias *big.Int
	size         int
}

var (
	// diagnosticPlaintexts holds a sum of 2^16 field elements, each with two factors of 32 bits.
	diagnosticPlaintexts = &plaintextSet{factor: one, bias: new(big.Int), size: elementSize + 10}
	// totalPlaintexts holds the fractions with numerators of either sign and up to 400 bits.
	totalPlaintexts = &plaintextSet{factor: computeCommonDenominator(), bias: new(big.Int).Lsh(one, 767), size: 96}
)

// computeCommonDenominator returns the least common multiple of 1 to maxDenominator, which has 363 bits.
func computeCommonDenominator() *big.Int {
	multiple := big.NewInt(1)
	for value := range int64(maxDenominator) {
		next := big.NewInt(value + 1)
		multiple.Mul(multiple, next.Div(next, new(big.Int).GCD(nil, nil, multiple, next)))
	}
	return multiple
}
