package shamir

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// testOrder is a prime small enough that a product with a coordinate fits int64.
const testOrder = 1<<55 - 55

type testGroup struct{}

func (testGroup) Zero() int64               { return 0 }
func (testGroup) Add(a, b int64) int64      { return (a + b) % testOrder }
func (testGroup) Subtract(a, b int64) int64 { return (a - b + testOrder) % testOrder }
func (testGroup) IsZero(a int64) bool       { return a == 0 }

// drawPolynomial returns the values at 0...size of a random polynomial, by Horner's rule.
func drawPolynomial(random *rand.Rand, threshold, size int) []int64 {
	values := make([]int64, size+1)
	for range threshold {
		coefficient := random.Int64N(testOrder)
		for x := range values {
			values[x] = (values[x]*int64(x) + coefficient) % testOrder
		}
	}
	return values
}

func drawShares(random *rand.Rand, values []int64, count int) (shares []Share[int64]) {
	for _, index := range random.Perm(len(values) - 1)[:count] {
		shares = append(shares, Share[int64]{Index: index, Value: values[index+1]})
	}
	return shares
}

func TestSharingAndInterpolationMatchThePolynomial(t *testing.T) {
	random, group := rand.New(rand.NewPCG(1, 1)), testGroup{}
	for size := 1; size <= 64; size++ {
		for threshold := 1; threshold <= size; threshold++ {
			values := drawPolynomial(random, threshold, size)
			secret, extraShares := ExtendShares(group, values[1:threshold+1], size-threshold)
			if secret != values[0] || !slices.Equal(extraShares, values[threshold+1:]) {
				t.Fatalf("%d of %d: ExtendShares differs from the polynomial", threshold, size)
			}
			indexes := random.Perm(size)[:threshold]
			numerators, denominator := ComputeCoefficients(indexes)
			var sum int64
			for position, index := range indexes {
				sum = group.Add(sum, multiplyByInteger(group, values[index+1], numerators[position]))
			}
			if denominator.Sign() <= 0 || sum != multiplyByInteger(group, secret, denominator) {
				t.Fatalf("%d of %d: coefficients do not interpolate the secret", threshold, size)
			}
		}
	}
}

func TestLocateErrorsFindsExactlyTheWrongShares(t *testing.T) {
	random, group := rand.New(rand.NewPCG(2, 2)), testGroup{}
	for trial := range 1000 {
		threshold, redundancy := 1+random.IntN(43), 1+random.IntN(10)
		shares := drawShares(random, drawPolynomial(random, threshold, 64), threshold+redundancy)
		var expected []int
		for position := range min(random.IntN(5), len(shares)) {
			shares[position].Value = random.Int64N(testOrder)
			expected = append(expected, shares[position].Index)
		}
		slices.Sort(expected)
		isLocatable := len(expected) <= min(redundancy/2, MaxErrorCount)
		if indexes, ok := LocateErrors(group, shares, threshold); ok != isLocatable ||
			ok && !slices.Equal(indexes, expected) {
			t.Fatalf("trial %d: LocateErrors = %v, %t with redundancy %d and errors at %v",
				trial, indexes, ok, redundancy, expected)
		}
	}
}

// Colluding holders can choose errors whose first syndrome cancels.
func TestLocateErrorsChecksEverySyndrome(t *testing.T) {
	random, group := rand.New(rand.NewPCG(3, 3)), testGroup{}
	shares := drawShares(random, drawPolynomial(random, 43, 64), 47)
	weights := computeParityWeights(listCoordinates(shares))
	shares[0].Value = group.Add(shares[0].Value, multiplyByInteger(group, 1, weights[1]))
	shares[1].Value = group.Subtract(shares[1].Value, multiplyByInteger(group, 1, weights[0]))
	expected := slices.Sorted(slices.Values([]int{shares[0].Index, shares[1].Index}))
	if indexes, ok := LocateErrors(group, shares, 43); !ok || !slices.Equal(indexes, expected) {
		t.Errorf("LocateErrors = %v, %t, expected %v", indexes, ok, expected)
	}
}
