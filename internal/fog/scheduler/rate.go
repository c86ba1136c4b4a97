package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	noDelay = time.Duration(math.MaxInt64)
	// minWindowSampleCount makes it unlikely that jitter alone delays a whole window.
	minWindowSampleCount = 16
	maxWindowSampleCount = 256
	rateIncrease         = 1.05
	maxRateReduction     = 16
)

// rateEstimator lowers the rate when the mesh has a standing queue: two windows in a row in
// which even the quick answers were late. The channel was then full, so the traffic of those
// windows is its capacity.
//
// Missing answers are no signal: a storm causes them too, and a lower rate would not
// bring them back.
type rateEstimator struct {
	nominal, bitsPerSecond float64
	windowLength           time.Duration
	maxQueueDelay          time.Duration
	// baseDelay is the lowest delay of any window.
	baseDelay time.Duration
	// queuedRate is the traffic of the previous window, or 0 if that had no queue.
	queuedRate float64

	// The current window.
	start, end time.Duration
	delays     []time.Duration
	cost       int
}

func newRateEstimator(config Config, ratePermille int) rateEstimator {
	e := rateEstimator{
		nominal: float64(config.BitsPerSecond), baseDelay: noDelay,
		windowLength: config.RadioTimeout / 2, maxQueueDelay: config.RadioTimeout / 7,
	}
	e.setRate(e.nominal * float64(cmp.Or(ratePermille, 1000)) / 1000)
	return e
}

func (e *rateEstimator) setRate(bitsPerSecond float64) {
	e.bitsPerSecond = min(max(bitsPerSecond, e.nominal/maxRateReduction), e.nominal)
}

func (e *rateEstimator) addDelay(now, delay time.Duration) {
	if now-e.end > e.windowLength {
		e.delays, e.queuedRate = e.delays[:0], 0
	}
	if len(e.delays) == 0 {
		e.start, e.cost = now, 0
	}
	if e.end = now; len(e.delays) < maxWindowSampleCount {
		e.delays = append(e.delays, delay)
	}
	if len(e.delays) >= minWindowSampleCount && now-e.start >= e.windowLength {
		e.endWindow()
	}
}

func (e *rateEstimator) endWindow() {
	// The minimum would not do: an answer to an earlier leader's request can seem to take no time.
	slices.Sort(e.delays)
	delay, rate := e.delays[len(e.delays)/6], 8*float64(e.cost)/(e.end-e.start).Seconds()
	e.delays, e.baseDelay = e.delays[:0], min(e.baseDelay, delay)
	switch queueDelay := delay - e.baseDelay; {
	case queueDelay < e.maxQueueDelay*2/3:
		e.setRate(e.bitsPerSecond * rateIncrease)
		e.queuedRate = 0
	case queueDelay < e.maxQueueDelay:
		e.queuedRate = 0
	case e.queuedRate == 0:
		e.queuedRate = rate
	default:
		e.setRate(min(max(rate, e.queuedRate), e.bitsPerSecond))
		e.queuedRate = rate
	}
}
