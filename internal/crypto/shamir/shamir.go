// Package shamir implements Shamir secret sharing at the coordinates 1, 2, 3...
//
// With consecutive coordinates, sharing needs only additions, and interpolation
// and error location need only integer coefficients. One implementation
// therefore serves every group of large prime order: both schemes' fields, and
// curve points, whose discrete logarithms are the shares.
package shamir

import (
	"math/big"
	"slices"
)

// Group is an additive group whose prime order exceeds every coordinate.
type Group[E any] interface {
	Zero() E
	Add(a, b E) E
	Subtract(a, b E) E
	IsZero(a E) bool
}

// Share is the value of a polynomial at the coordinate Index+1.
type Share[E any] struct {
	Index int
	Value E
}

// ExtendShares takes the values f(1)...f(t) of a polynomial of degree below t,
// for t >= 1, and returns the secret f(0) and the next extraCount shares. It
// runs in constant time if the group's operations do.
func ExtendShares[E any](group Group[E], shares []E, extraCount int) (secret E, extraShares []E) {
	// After the pass for an order, differences[0] is the forward difference of
	// that order at 1, and differences[last-order] the backward difference at t.
	differences := slices.Clone(shares)
	last := len(differences) - 1
	secret = differences[0]
	for order := 1; order <= last; order++ {
		for index := 0; index <= last-order; index++ {
			differences[index] = group.Subtract(differences[index+1], differences[index])
		}
		if order%2 == 1 {
			secret = group.Subtract(secret, differences[0])
		} else {
			secret = group.Add(secret, differences[0])
		}
	}
	extraShares = make([]E, extraCount)
	for step := range extraShares {
		for index := 1; index <= last; index++ {
			differences[index] = group.Add(differences[index], differences[index-1])
		}
		extraShares[step] = differences[last]
	}
	return secret, extraShares
}

// ComputeCoefficients returns the Lagrange coefficients at zero as integers:
// denominator * f(0) is the sum of numerators[k] * f(indexes[k]+1). The indexes
// must be distinct. The denominator is positive.
func ComputeCoefficients(indexes []int) (numerators []*big.Int, denominator *big.Int) {
	coordinates := make([]int, len(indexes)+1) // The last one is 0.
	for position, index := range indexes {
		coordinates[position] = index + 1
	}
	weights := computeParityWeights(coordinates)
	numerators, denominator = weights[:len(indexes)], weights[len(indexes)]
	for _, numerator := range numerators {
		numerator.Neg(numerator)
	}
	return numerators, denominator
}

// ComputeCheckedCoefficients is ComputeCoefficients for threshold or more shares
// of a polynomial of degree below threshold. If the shares lie on no such
// polynomial, the weighted sum is a nonconstant polynomial in challenge, and so
// unpredictable. The check costs one term for each share beyond the threshold.
func ComputeCheckedCoefficients(
	indexes []int, threshold int, challenge *big.Int,
) (numerators []*big.Int, denominator *big.Int) {
	numerators, denominator = ComputeCoefficients(indexes)
	// Interpolate f(x) * (1 + challenge*x)^redundancy, which equals f at zero.
	redundancy, factor := big.NewInt(int64(len(indexes)-threshold)), new(big.Int)
	for position, numerator := range numerators {
		factor.SetInt64(int64(indexes[position] + 1))
		factor.Mul(factor, challenge).Add(factor, big.NewInt(1))
		numerator.Mul(numerator, factor.Exp(factor, redundancy, nil))
	}
	return numerators, denominator
}

func listCoordinates[E any](shares []Share[E]) []int {
	coordinates := make([]int, len(shares))
	for position, share := range shares {
		coordinates[position] = share.Index + 1
	}
	return coordinates
}

// computeParityWeights returns nonzero integers w such that the sum of
// w[k] * f(coordinates[k]) is zero for every f of degree below len(coordinates)-1.
//
// With n the largest coordinate, the n-th finite difference, the sum of
// (-1)^x * C(n, x) * g(x) over 0 <= x <= n, is zero for g of degree below n.
// Take g(x) = f(x) * product of (a - x) over the absent coordinates a.
func computeParityWeights(coordinates []int) []*big.Int {
	largest := slices.Max(coordinates)
	var absent []int
	for x := range largest {
		if !slices.Contains(coordinates, x) {
			absent = append(absent, x)
		}
	}
	weights := make([]*big.Int, len(coordinates))
	signedBinomial, factor := big.NewInt(1), new(big.Int)
	for x := 0; x <= largest; x++ {
		if position := slices.Index(coordinates, x); position >= 0 {
			weight := new(big.Int).Set(signedBinomial)
			for _, a := range absent {
				weight.Mul(weight, factor.SetInt64(int64(a-x)))
			}
			weights[position] = weight
		}
		signedBinomial.Mul(signedBinomial, factor.SetInt64(int64(x-largest)))
		signedBinomial.Quo(signedBinomial, factor.SetInt64(int64(x+1)))
	}
	return weights
}

// multiplyByInteger returns factor * value. Its running time depends on factor.
func multiplyByInteger[E any](group Group[E], value E, factor *big.Int) E {
	magnitude := new(big.Int).Abs(factor)
	product := group.Zero()
	for bit := magnitude.BitLen() - 1; bit >= 0; bit-- {
		product = group.Add(product, product)
		if magnitude.Bit(bit) == 1 {
			product = group.Add(product, value)
		}
	}
	if factor.Sign() < 0 {
		return group.Subtract(group.Zero(), product)
	}
	return product
}
