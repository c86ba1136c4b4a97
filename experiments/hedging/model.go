package main

import (
	"math/rand/v2"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	committeeSize = 64
	threshold     = 43
	// maxDuration ends a recovery for which too few holders are alive.
	maxDuration = time.Hour
)

// radio describes the meter link, with the parameters of a scenario file.
type radio struct {
	name          string
	loss          float64
	delay, jitter time.Duration
	// darkFraction of the holders did not report. failedFraction of the others
	// have gone dark since they reported.
	darkFraction, failedFraction float64
}

// outcome is the cost of one recovery.
type outcome struct {
	duration                                time.Duration
	roundCount, requestCount, responseCount int
}

// simulateRecovery runs one recovery in virtual time. The first round asks spareCount
// holders beyond the threshold, and each later one all that have not answered.
func (r radio) simulateRecovery(random *rand.Rand, spareCount int) (result outcome) {
	isAlive, hasAnswered := make([]bool, committeeSize), make([]bool, committeeSize)
	reportedCount := 0
	for range committeeSize {
		if random.Float64() >= r.darkFraction {
			isAlive[reportedCount] = random.Float64() >= r.failedFraction
			reportedCount++
		}
	}
	drawDelay := func() time.Duration { return r.delay + time.Duration(random.Float64()*float64(r.jitter)) }
	timeout := 2*(r.delay+r.jitter) + deployment.DefaultTiming().RadioTimeout()/10
	var arrivals []time.Duration
	for askedCount := threshold + spareCount; result.duration < maxDuration; askedCount = committeeSize {
		result.roundCount++
		for holder := range askedCount {
			if hasAnswered[holder] {
				continue
			}
			if result.requestCount++; !isAlive[holder] || random.Float64() < r.loss {
				continue
			}
			if result.responseCount++; random.Float64() >= r.loss {
				arrivals, hasAnswered[holder] = append(arrivals, result.duration+drawDelay()+drawDelay()), true
			}
		}
		if slices.Sort(arrivals); len(arrivals) >= threshold {
			result.duration = arrivals[threshold-1]
			break
		}
		result.duration += timeout
	}
	return result
}
