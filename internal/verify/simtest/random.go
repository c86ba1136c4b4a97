package simtest

import (
	"math/bits"
	"math/rand/v2"
	"time"
)

func drawChance(random *rand.Rand, percent int) bool {
	return percent > 0 && random.IntN(100) < percent
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawSubset keeps each element with the given probability.
func drawSubset[T any](random *rand.Rand, percent int, elements []T) (subset []T) {
	for _, element := range elements {
		if drawChance(random, percent) {
			subset = append(subset, element)
		}
	}
	return subset
}

// drawDuration returns a uniform duration in [0, limit].
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}

// drawSignedDuration returns a uniform duration in [-limit, limit].
func drawSignedDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return drawDuration(random, 2*limit) - limit
}

// drawLogDuration returns a duration in [minimum, maximum] in which each binary
// order of magnitude is equally likely. It avoids floating point, whose rounding
// differs between architectures.
func drawLogDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	lower := minimum << random.IntN(bits.Len64(uint64(maximum/minimum)))
	return lower + drawDuration(random, min(lower, maximum-lower))
}
