package comb

// Sums of multiples of points that have no Table. The terms of a sum share one
// chain of doublings (Straus's method).

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// ShortFactorBits bounds the factor of NewShortTerm: its magnitude must be below
// 2^ShortFactorBits.
const ShortFactorBits = 24

// Term is a secret multiple of a point.
type Term struct {
	base       Point
	bits       signedBits
	digitCount int
	// isRoundedUp is 1 if bits, which are always odd, stand for the factor plus 1.
	isRoundedUp uint
}

// NewTerm returns factor*base, for a base of prime order.
func NewTerm(factor *edwards25519.Scalar, base *Point) Term {
	return Term{base: *base, bits: recodeScalar(factor), digitCount: digitCount}
}

// NewShortTerm returns factor*base.
func NewShortTerm(factor int64, base *Point) Term {
	term := Term{base: *base, digitCount: ShortFactorBits / digitBits, isRoundedUp: uint(^factor & 1)}
	binary.LittleEndian.PutUint64(term.bits[:], uint64(factor>>1+1<<(ShortFactorBits-1)))
	return term
}

// SumTerms returns the sum of terms.
func SumTerms(terms ...Term) *Point {
	rows, positionCount := make([][projectiveWidth]packedElements, 0, 2), 0
	for index := range terms {
		var multiples [columnCount]Addend
		FillOddMultiples(multiples[:], terms[index].base)
		rows = append(rows, [projectiveWidth]packedElements{})
		packRow(rows[index][:], multiples[:])
		positionCount = max(positionCount, terms[index].digitCount)
	}
	sum := NewIdentity()
	for position := positionCount - 1; position >= 0; position-- {
		for index := range terms {
			if term := &terms[index]; position < term.digitCount {
				sum.addDigit(rows[index][:], term.bits.getDigit(uint(position*digitBits), 1))
			}
		}
		if position > 0 {
			sum.ShiftLeft(digitBits)
		}
	}
	for _, term := range terms {
		if term.digitCount == digitCount {
			continue // Only a short factor is rounded.
		}
		// The excess is the base, or else the identity with the base's denominators.
		excess := term.base
		fp.Cmov(&excess.e, &fp.Elt{}, term.isRoundedUp^1)
		fp.Cmov(&excess.h, &excess.f, term.isRoundedUp^1)
		sum.Subtract(&excess)
	}
	return sum
}

// FillOddMultiples sets multiples[i] to the scaled addend of (2*i + 1) * base.
func FillOddMultiples(multiples []Addend, base Point) {
	double := base
	double.ShiftLeft(1)
	step := double.computeScaled()
	for index := range multiples {
		if multiples[index].setPoint(&base); index+1 < len(multiples) {
			base.setSum(&multiples[index], &step, projectiveWidth)
		}
		multiples[index].applyScale()
	}
}
