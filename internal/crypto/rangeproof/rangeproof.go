// Package rangeproof proves in three moves that a value x is within ±Bound: the prover
// commits, the verifier sends a challenge c, and the prover opens. The verifier learns only
// z = u + c*x, where the blinding u was fixed before c. A caller that has encryptions of u and
// x relates the proof to x by checking that their combination decrypts to z.
//
// The prover writes x + Bound in binary digits b, and opens f = a + c*b for each, with a
// random a. The product f*(c-f) is linear in c exactly if b is 0 or 1, so the two commitments
// can hold its coefficients (Groth and Kohlweiss). A false proof passes for at most 2 of the
// 2^32 challenges. An opening hides each digit to within a statistical distance of 2^-95.
//
// Invariant: a Prover is opened for one challenge only. Two openings reveal x.
// docs/diagnosis.md specifies the encodings.
package rangeproof

import (
	"errors"
	"math/big"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/curve"
)

const (
	boundBits = 23
	// Bound is a constant, so that no verifier can search for x by varying it.
	Bound = 1 << boundBits

	// The last digit has the coefficient 1, because 2*Bound is in range too.
	digitCount      = boundBits + 2
	openedDigitSize = 16
	wideScalarSize  = 64

	// SeedSize is the number of secret random bytes of a Prover.
	SeedSize = digitCount*openedDigitSize + 2*wideScalarSize
	// CommitmentSize is the length in bytes of the result of Commit.
	CommitmentSize = 2 * curve.PointSize
	// OpeningSize is the length in bytes of the result of Open.
	OpeningSize = digitCount*openedDigitSize + curve.ScalarSize

	generatorLabel = "fogsum/v3/range-generator"
)

// vector holds the factors of the generators: two for each digit, and then a random one.
type vector [2*digitCount + 1]*edwards25519.Scalar

var getGenerators = sync.OnceValue(func() (generators []*edwards25519.Point) {
	for index := range len(vector{}) {
		generators = append(generators, curve.HashToPoint(generatorLabel, []byte{byte(index)}))
	}
	return generators
})

// Prover holds the secrets of one proof. All of its methods run in constant time.
type Prover struct {
	// The verifier's vector for the challenge c is constant + c*linear.
	constant, linear vector
}

// NewProver requires -Bound <= value <= Bound.
func NewProver(seed [SeedSize]byte, value int64) *Prover {
	p, shifted := new(Prover), value+Bound
	lastDigit := shifted >> (digitCount - 1)
	digits := (shifted - lastDigit) | lastDigit<<(digitCount-1)
	for index := range digitCount {
		encoded := seed[index*openedDigitSize:][:openedDigitSize]
		encoded[openedDigitSize-1] &= 0x7f // leaves room for the challenge
		blinding, digit := parseDigit(encoded), digits>>index&1
		square := edwards25519.NewScalar().Multiply(blinding, blinding)
		p.constant[2*index], p.constant[2*index+1] = blinding, square.Negate(square)
		p.linear[2*index] = curve.ConvertInt64(digit)
		p.linear[2*index+1] = edwards25519.NewScalar().Multiply(blinding, curve.ConvertInt64(1-2*digit))
	}
	p.constant[2*digitCount] = curve.ReduceScalar([wideScalarSize]byte(seed[digitCount*openedDigitSize:]))
	p.linear[2*digitCount] = curve.ReduceScalar([wideScalarSize]byte(seed[SeedSize-wideScalarSize:]))
	return p
}

// ComputeBlinding returns u, which is below 2^152.
func (p *Prover) ComputeBlinding() *edwards25519.Scalar { return p.constant.combineDigits() }

// Commit returns the first message.
func (p *Prover) Commit() []byte {
	return slices.Concat(edwards25519.NewIdentityPoint().MultiScalarMult(p.constant[:], getGenerators()).Bytes(),
		edwards25519.NewIdentityPoint().MultiScalarMult(p.linear[:], getGenerators()).Bytes())
}

// Open returns the answer to challenge.
func (p *Prover) Open(challenge uint32) (opening []byte) {
	evaluate := func(index int) []byte {
		factor := curve.ConvertInt64(int64(challenge))
		return factor.MultiplyAdd(factor, p.linear[index], p.constant[index]).Bytes()
	}
	for index := range digitCount {
		opening = append(opening, evaluate(2 * index)[:openedDigitSize]...)
	}
	return append(opening, evaluate(2*digitCount)...)
}

// Verify returns z, or nil if the proof is invalid. The prover must not have known
// challenge when it sent commitment.
func Verify(commitment, opening []byte, challenge uint32) *big.Int {
	if len(commitment) != CommitmentSize || len(opening) != OpeningSize {
		return nil
	}
	constant, constantErr := curve.DecodePoint(commitment[:curve.PointSize])
	linear, linearErr := curve.DecodePoint(commitment[curve.PointSize:])
	last, lastErr := edwards25519.NewScalar().SetCanonicalBytes(opening[digitCount*openedDigitSize:])
	if errors.Join(constantErr, linearErr, lastErr) != nil {
		return nil
	}
	opened, factor := vector{2 * digitCount: last}, curve.ConvertInt64(int64(challenge))
	for index := range digitCount {
		digit := parseDigit(opening[index*openedDigitSize:][:openedDigitSize])
		complement := edwards25519.NewScalar().Subtract(factor, digit)
		opened[2*index], opened[2*index+1] = digit, complement.Multiply(complement, digit)
	}
	sum := new(edwards25519.Point).VarTimeMultiScalarMult(append(opened[:], factor.Negate(factor)),
		append(slices.Clip(getGenerators()), &linear))
	if !curve.IsIdentity(sum.MultByCofactor(sum.Subtract(sum, &constant))) {
		return nil
	}
	shifted := opened.combineDigits().Bytes()
	slices.Reverse(shifted)
	return new(big.Int).Sub(new(big.Int).SetBytes(shifted), big.NewInt(int64(challenge)*Bound))
}

// combineDigits returns the sum of the digits times their coefficients, which is far below the group order.
func (v *vector) combineDigits() *edwards25519.Scalar {
	sum := edwards25519.NewScalar()
	for index := range digitCount {
		sum.MultiplyAdd(curve.ConvertInt64(1<<(index%(digitCount-1))), v[2*index], sum)
	}
	return sum
}

func parseDigit(littleEndian []byte) *edwards25519.Scalar {
	var wide [wideScalarSize]byte
	copy(wide[:], littleEndian)
	return curve.ReduceScalar(wide)
}
