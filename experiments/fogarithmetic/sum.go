// Package fogarithmetic compares a fog node's operations on the libraries with
// arithmetic of our own, which lost: see journal/library-cryptography.md.
package fogarithmetic

import (
	"math/big"

	"fogsum.example/fogsum/internal/sim/accelerator/comb"
)

// SumPublicTerms returns the sum of factors[i]*points[i], for public values. Its
// running time is proportional to the factors' lengths.
func SumPublicTerms(factors []*big.Int, points []comb.Point) *comb.Point {
	positionCount := 0
	for _, factor := range factors {
		positionCount = max(positionCount, factor.BitLen()+1)
	}
	// The wider window costs four more multiples, and saves one addition in 30 bits.
	windowBits := 4
	if positionCount > 160 {
		windowBits = 5
	}
	multipleCount := 1 << (windowBits - 2)
	multiples, digits := make([]comb.Addend, len(points)*multipleCount), make([]int8, len(points)*positionCount)
	for index, factor := range factors {
		comb.FillOddMultiples(multiples[index*multipleCount:][:multipleCount], points[index])
		fillNonAdjacentForm(digits[index*positionCount:][:positionCount], factor, windowBits)
	}
	sum := comb.NewIdentity()
	for position := positionCount - 1; position >= 0; position-- {
		sum.ShiftLeft(1)
		for index := range points {
			if digit := int(digits[index*positionCount+position]); digit > 0 {
				sum.AddScaled(&multiples[index*multipleCount+digit/2])
			} else if digit < 0 {
				sum.SubtractScaled(&multiples[index*multipleCount-digit/2])
			}
		}
	}
	return sum
}

// fillNonAdjacentForm writes factor as the sum of digits[i] * 2^i, where each
// nonzero digit is odd and has a magnitude below 2^(windowBits-1). digits must be
// zero, and longer than the bit length of factor.
func fillNonAdjacentForm(digits []int8, factor *big.Int, windowBits int) {
	magnitude := new(big.Int).SetBits(factor.Bits())
	var carry uint
	for position := 0; position < len(digits); position++ {
		if magnitude.Bit(position) == carry {
			continue
		}
		window := carry
		for offset := range windowBits {
			window += magnitude.Bit(position+offset) << offset
		}
		carry = window >> (windowBits - 1)
		digits[position] = int8(window-carry<<windowBits) * int8(factor.Sign())
		position += windowBits - 1
	}
}
