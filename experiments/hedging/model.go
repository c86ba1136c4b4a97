package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/recovery"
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

type arrival struct {
	at     time.Duration
	holder int
}

// simulateRecovery drives the fog node's real recovery.Session in virtual time.
// Only the number of holders in the first round is overridden.
func (r radio) simulateRecovery(random *rand.Rand, spareCount int) (result outcome) {
	holders, isAlive := make([]int, committeeSize), make([]bool, committeeSize)
	reportedCount := 0
	for holder := range holders {
		holders[holder] = holder
		if random.Float64() >= r.darkFraction {
			isAlive[reportedCount] = random.Float64() >= r.failedFraction
			reportedCount++
		}
	}
	session := recovery.NewSession(recovery.Config{
		Timing: deployment.DefaultTiming(), Threshold: threshold, Holders: holders,
	})
	drawDelay := func() time.Duration { return r.delay + time.Duration(random.Float64()*float64(r.jitter)) }
	var arrivals []arrival
	for result.duration < maxDuration {
		if len(arrivals) > 0 && arrivals[0].at <= session.NextRoundAt() {
			if result.duration = arrivals[0].at; session.AddResponse(result.duration, arrivals[0].holder, nil) {
				break
			}
			arrivals = arrivals[1:]
			continue
		}
		result.duration = session.NextRoundAt()
		asked, round := session.StartRound(result.duration)
		if round == 0 {
			asked = holders[:threshold+spareCount]
		}
		result.roundCount++
		result.requestCount += len(asked)
		for _, holder := range asked {
			if !isAlive[holder] || random.Float64() < r.loss {
				continue
			}
			result.responseCount++
			if random.Float64() >= r.loss {
				arrivals = append(arrivals, arrival{at: result.duration + drawDelay() + drawDelay(), holder: holder})
			}
		}
		slices.SortFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	}
	return result
}
