package congestion

// Three times the lowest round trip can be less than the mean of an idle link. A smaller window then lowers no
// delay, so the target follows the mean instead. See journal/bugs/collection/jitter-collapses-window.md.

import (
	"cmp"
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

const batchSize, minScore, maxScore = 16, 2, 4

// Jitter estimates the mean round trip without queues, from batches of consecutive requests.
type Jitter struct {
	// leastMean is the lowest mean of a batch, and intervalMean that of the batchCount batches of this interval.
	leastMean, intervalMean time.Duration
	batchCount              int
	// score rises with each batch that looks like jitter, and falls with any other.
	score int
	batch batch
}

type batch struct {
	count      int
	least, sum time.Duration
	// squareSum is in square seconds.
	squareSum float64
}

// isJitter reports whether the samples vary more than those behind a queue, and less than those of a congested
// multi-hop mesh, whose standard deviation is near their mean.
func (b batch) isJitter() bool {
	mean := b.sum.Seconds() / batchSize
	deviation := math.Sqrt(max(b.squareSum/batchSize-mean*mean, 0))
	return b.least.Seconds() <= mean*2/3 && deviation <= mean/2
}

// NewJitter continues from a result of GetIdleMean.
func NewJitter(idleMean time.Duration) Jitter {
	if idleMean == 0 {
		return Jitter{}
	}
	return Jitter{leastMean: idleMean, score: maxScore}
}

// GetIdleMean returns the mean round trip without queues, or 0 if it is unknown.
func (j *Jitter) GetIdleMean() time.Duration {
	if j.score < minScore {
		return 0
	}
	return j.leastMean
}

// addSample ignores a batch without a sample of at most queueLimit, because it has met a standing queue.
func (j *Jitter) addSample(sample, queueLimit time.Duration) {
	b := batch{
		count: j.batch.count + 1, least: min(cmp.Or(j.batch.least, never), sample), sum: j.batch.sum + sample,
		squareSum: j.batch.squareSum + sample.Seconds()*sample.Seconds(),
	}
	if j.batch = b; b.count < batchSize {
		return
	}
	if j.batch = (batch{}); b.least > queueLimit {
		return
	}
	mean := b.sum / batchSize
	j.leastMean, j.intervalMean = min(cmp.Or(j.leastMean, never), mean), min(cmp.Or(j.intervalMean, never), mean)
	j.batchCount++
	if b.isJitter() {
		j.score = min(j.score+1, maxScore)
	} else {
		j.score = max(j.score-1, -maxScore)
	}
}

// startInterval forgets a mean that the last interval has not confirmed.
func (j *Jitter) startInterval() {
	const minBatchCount = 2
	if j.batchCount >= minBatchCount {
		j.leastMean, j.intervalMean, j.batchCount = j.intervalMean, 0, 0
	}
}

// hasWideJitter reports whether the idle link would count as queueing by its lowest round trip. The factor
// is below that of isQueueing, because the lowest mean of a batch is below the true one.
func (r *RoundTrip) hasWideJitter(timing deployment.Timing) bool {
	return r.Jitter.GetIdleMean() > r.getBaseTarget(timing)*2/3
}

// measureJitter takes the samples in the order of their requests. In the order of arrival, the first answers
// to a burst would form a batch of the lowest ones. A sample of 0 is that of a canceled request.
func (w *Window[Owner]) measureJitter(sample time.Duration) {
	if sample <= 0 {
		return
	}
	hadWideJitter := w.hasWideJitter(w.timing)
	if w.Jitter.addSample(sample, w.getBaseTarget(w.timing)); !hadWideJitter && w.hasWideJitter(w.timing) {
		w.Rate.forgetCongestion()
	}
}
