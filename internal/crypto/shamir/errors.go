package shamir

// Shares form a Reed-Solomon codeword. Its syndromes S[k] are the sums of
// w * x^k * error over the wrong shares, so replacing S[k] by S[k+1] - x*S[k]
// removes the error at coordinate x. Berlekamp-Massey would need to multiply
// syndromes by each other, which is impossible for curve points, so the wrong
// coordinates are found by search, at one subtraction per candidate set.

import (
	"math/big"
	"slices"
)

// MaxErrorCount is the largest number of wrong shares that LocateErrors finds.
// The search examines C(len(shares), MaxErrorCount) candidates at worst.
const MaxErrorCount = 3

// LocateErrors returns, in ascending order, the indexes of the fewest shares
// without which the rest lie on a polynomial of degree below threshold. Locating
// e errors takes threshold+2e shares. ok is false if there are more errors than
// that or than MaxErrorCount. The indexes must be distinct.
func LocateErrors[E any](group Group[E], shares []Share[E], threshold int) (indexes []int, ok bool) {
	redundancy := len(shares) - threshold
	if redundancy <= 0 {
		return nil, true
	}
	search := errorSearch[E]{group: group, syndromes: computeSyndromes(group, shares, redundancy)}
	search.isPresent = make([]bool, slices.Max(listCoordinates(shares)))
	for _, share := range shares {
		search.isPresent[share.Index] = true
	}
	for errorCount := range min(redundancy/2, MaxErrorCount) + 1 {
		indexes = make([]int, errorCount)
		if search.fillCandidate(indexes, search.syndromes[:errorCount+1], len(search.isPresent)) {
			return indexes, true
		}
	}
	return nil, false
}

func computeSyndromes[E any](group Group[E], shares []Share[E], count int) []E {
	syndromes := slices.Repeat([]E{group.Zero()}, count)
	weights := computeParityWeights(listCoordinates(shares))
	for position, share := range shares {
		term := multiplyByInteger(group, share.Value, weights[position])
		coordinate := big.NewInt(int64(share.Index + 1))
		for power := range syndromes {
			syndromes[power] = group.Add(syndromes[power], term)
			term = multiplyByInteger(group, term, coordinate)
		}
	}
	return syndromes
}

type errorSearch[E any] struct {
	group     Group[E]
	syndromes []E
	isPresent []bool // by share index
}

// fillCandidate chooses the first len(prefix)-1 entries of candidate among the
// indexes below limit, and reports whether it found a set that explains every
// syndrome. prefix holds the first syndromes without the later entries' errors.
func (s *errorSearch[E]) fillCandidate(candidate []int, prefix []E, limit int) bool {
	if len(prefix) == 1 {
		return s.group.IsZero(prefix[0]) && s.explainsSyndromes(candidate)
	}
	reduced := slices.Clone(prefix[1:])
	for index := range limit {
		for power := range reduced {
			reduced[power] = s.group.Subtract(reduced[power], prefix[power])
		}
		candidate[len(reduced)-1] = index
		if s.isPresent[index] && s.fillCandidate(candidate, reduced, index) {
			return true
		}
	}
	return false
}

func (s *errorSearch[E]) explainsSyndromes(candidate []int) bool {
	reduced := slices.Clone(s.syndromes)
	for _, index := range candidate {
		coordinate := big.NewInt(int64(index + 1))
		for power := range len(reduced) - 1 {
			reduced[power] = s.group.Subtract(reduced[power+1], multiplyByInteger(s.group, reduced[power], coordinate))
		}
		reduced = reduced[:len(reduced)-1]
	}
	return !slices.ContainsFunc(reduced, func(syndrome E) bool { return !s.group.IsZero(syndrome) })
}
