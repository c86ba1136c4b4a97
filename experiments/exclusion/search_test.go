package main

import (
	"math/rand/v2"
	"testing"
)

// The worst case is the first failure, and one more for each block but the last.
func TestWorstCaseIsTheNumberOfBlocks(t *testing.T) {
	for missingCount, expected := range map[int]int{0: 10, 25: 19} {
		worstCount := 0
		for seed := range uint64(200) {
			lostCount, _ := search(rand.New(rand.NewPCG(seed, 0)), conditions{1, missingCount, false})
			worstCount = max(worstCount, lostCount)
		}
		if worstCount != expected {
			t.Errorf("%d missing: at most %d totals are lost, expected %d", missingCount, worstCount, expected)
		}
	}
}
