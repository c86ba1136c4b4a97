package main

import (
	"math/rand/v2"
	"slices"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	meterCount       = 500
	maxMissingCount  = meterCount / 10
	maxIntervalCount = 672
)

// conditions describes one neighborhood. The faulty meters always report.
type conditions struct {
	faultyCount, missingCount int
	// isRedrawn means that other meters are missing in each interval.
	isRedrawn bool
}

// search returns the number of totals that are lost before the next is published, and the number of
// intervals until one candidate is left. Both count the first failure, and end at maxIntervalCount.
func search(random *rand.Rand, c conditions) (lostCount, intervalCount int) {
	slots := random.Perm(meterCount)
	faulty, healthy := slotset.New(slots[:c.faultyCount]...), slots[c.faultyCount:]
	missing := slotset.New(healthy[:c.missingCount]...)
	candidates, hasResumed := slotset.NewFull(meterCount).Subtract(missing), false
	for lostCount, intervalCount = 1, 1; intervalCount < maxIntervalCount; intervalCount++ {
		if hasResumed && candidates.Count() == 1 {
			break
		} else if len(candidates) == 0 { // Several faulty meters were in different blocks.
			candidates = slotset.NewFull(meterCount)
		}
		if c.isRedrawn {
			missing = slotset.New(drawSlots(random, healthy, c.missingCount)...)
		}
		blockSize := maxMissingCount - c.missingCount
		if hasResumed {
			blockSize = min(blockSize, candidates.Count()/2)
		}
		block := drawSlots(random, slices.Collect(candidates.Subtract(missing).All()), blockSize)
		excluded := slotset.Unite(missing, slotset.New(block...))
		if len(faulty.Subtract(excluded)) == 0 {
			candidates, hasResumed = candidates.Intersect(excluded), true
		} else if candidates = candidates.Subtract(excluded); !hasResumed {
			lostCount++
		}
	}
	return lostCount, intervalCount
}

func drawSlots(random *rand.Rand, slots []int, count int) []int {
	random.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	return slots[:min(count, len(slots))]
}
