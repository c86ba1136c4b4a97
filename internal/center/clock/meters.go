package clock

// The meters' time has no vote, because a total must not close on the meters' clocks alone. It shows whether a change
// that depends on the center's time may be made.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// GetMetersTime returns the median of the meters' times that fog leaders have stated, weighted by meterCounts, which is
// indexed by fog node. Without a recent one it uses the old ones, because a mesh that has lost the center still has
// meters with that time.
func (c *Clock) GetMetersTime(meterCounts map[uint32]int) (_ time.Time, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, maxAge := range []time.Duration{maxFogReadingAge, math.MaxInt64} {
		if values := selectRecent(c.meterReadings, c.readMonotonic(), maxAge); len(values) > 0 {
			return time.UnixMilli(findWeightedMedian(values, meterCounts)), true
		}
	}
	return time.Time{}, false
}

// findWeightedMedian returns the lower of two middle values. Each has a weight of at least 1.
func findWeightedMedian(values map[uint32]int64, weights map[uint32]int) int64 {
	nodes := slices.SortedFunc(maps.Keys(values), func(a, b uint32) int { return cmp.Compare(values[a], values[b]) })
	cumulativeWeights, totalWeight := make([]int, len(nodes)), 0
	for index, node := range nodes {
		totalWeight += max(weights[node], 1)
		cumulativeWeights[index] = totalWeight
	}
	index, _ := slices.BinarySearch(cumulativeWeights, (totalWeight+1)/2)
	return values[nodes[index]]
}

// storeForwardedReading stores forwarded for node, unless readings has a later one.
func storeForwardedReading(readings map[uint32]reading, node uint32, forwarded reading) {
	if known, found := readings[node]; !found || known.takenAt < forwarded.takenAt {
		readings[node] = forwarded
	}
}
