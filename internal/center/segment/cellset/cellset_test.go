package cellset_test

import (
	"math/rand/v2"
	"testing"

	"fogsum.example/fogsum/internal/center/segment/cellset"
)

func TestSetsAgreeWithAMap(t *testing.T) {
	const from, to, neighborhoodCount = 8, 20, 5
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		builders := [2]*cellset.Builder{cellset.NewBuilder(from, to), cellset.NewBuilder(from, to)}
		expected, choiceCount := map[[2]uint32]bool{}, 1+random.IntN(4)
		for interval := uint32(from); interval < to; interval++ {
			for neighborhood := range uint32(neighborhoodCount) {
				if choice := random.IntN(choiceCount); choice < len(builders) {
					builders[choice].AddCell(neighborhood, interval)
					expected[[2]uint32{neighborhood, interval}] = true
				}
			}
		}
		encoded := builders[0].Build().Encode()
		if choiceCount == 1 && len(encoded) != 2 {
			t.Fatalf("a full set is encoded as %v, expected one run", encoded)
		}
		set := cellset.Decode(from, to, encoded).Union(builders[1].Build())
		if set.Count() != uint64(len(expected)) {
			t.Fatalf("seed %d: Count is %d, expected %d", seed, set.Count(), len(expected))
		}
		for neighborhood := range uint32(neighborhoodCount + 1) {
			first, end, isInGap := from+random.Uint32N(6), to-random.Uint32N(6), map[uint32]bool{}
			for gapFrom, gapTo := range set.Gaps(neighborhood, first, end) {
				for interval := gapFrom; interval < gapTo; interval++ {
					isInGap[interval] = true
				}
			}
			for interval := range uint32(to + 2) {
				isMember := expected[[2]uint32{neighborhood, interval}]
				if set.Contains(neighborhood, interval) != isMember ||
					isInGap[interval] != (!isMember && first <= interval && interval < end) {
					t.Fatalf("seed %d: Contains or Gaps is wrong for cell %d, %d", seed, neighborhood, interval)
				}
			}
		}
	}
}
