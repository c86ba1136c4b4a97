package congestion

// A queue that is shorter than twice the base round trip overflows before any answer exceeds the target, and a timeout
// may be that of a dark meter. Such a queue shows in that no answer is fast any more, which jitter does not cause.
// See journal/bugs/collection/short-queue-hides-congestion.md.

import "time"

const (
	// minStandingCount is the number of consecutive delayed answers that shows a queue.
	minStandingCount = 16
	// overflowFactor exceeds the ratio of the size to the delivered cost that a random loss of a quarter causes.
	overflowFactor  = 2
	variationWeight = 32
)

// standingQueue holds the present run of delayed answers.
type standingQueue struct {
	// variation is the mean difference of consecutive samples. Unlike Deviation it does not rise with a growing queue.
	variation, previous time.Duration
	count               int
	// startedAt and answeredAt are the times of the run's first answer, and of the latest answer.
	startedAt, answeredAt time.Duration
	// carriedCost is the traffic since startedAt.
	carriedCost float64
	// hasOverflowed means that the window has been far larger than what the link held during such a run.
	hasOverflowed bool
}

// detectStandingQueue limits the size to what the link holds, once all answers of a round trip have been delayed. The
// answers that a stall of the host delays arrive at once, and so do not count.
func (w *Window[Owner]) detectStandingQueue(now, sample time.Duration) {
	q, tick := &w.standing, w.timing.Tick()
	if q.previous == 0 {
		q.variation, q.previous = w.Deviation, sample
	}
	q.variation, q.previous = q.variation+((sample-q.previous).Abs()-q.variation)/variationWeight, sample
	// A queue does not outlast an idle link, and the idle time would make its capacity seem tiny.
	if sentAt := now - sample; sentAt > q.answeredAt+w.GetTimeout() {
		q.count = 0
	}
	q.answeredAt = now
	// Above the target, each answer shrinks the window anyway.
	if sample <= w.Base+max(tick/2, minSlack, 3*q.variation) || w.Smoothed > w.getTarget(w.timing) {
		q.count = 0
		return
	}
	if q.count++; q.count == 1 {
		q.startedAt, q.carriedCost = now, 0
	}
	duration := now - q.startedAt
	if q.count < minStandingCount || duration < max(sample, 2*tick) {
		return
	}
	q.count = 0
	w.Rate.setCapacity(q.carriedCost / duration.Seconds())
	w.limitToHeldCost()
}

// HandleLossUnderLoad records that a live meter has not answered although the link carried other datagrams. A full
// queue can drop nearly all of the answers that would show its delay. Random loss below a half does not raise lossScore
// for long.
func (w *Window[Owner]) HandleLossUnderLoad(now time.Duration) {
	const maxLossScore = 6
	if w.excuseRequest(now, now-w.GetTimeout()) {
		return
	}
	if w.Rate.lossScore++; w.Rate.lossScore >= maxLossScore {
		w.Rate.setCapacity(0)
		w.limitToHeldCost()
	}
}

// limitToHeldCost follows evidence that the link is full.
func (w *Window[Owner]) limitToHeldCost() {
	q := &w.standing
	heldCost := max(w.Rate.Peak*w.Smoothed.Seconds(), minSize)
	if q.hasOverflowed = q.hasOverflowed || w.Size > overflowFactor*heldCost; q.hasOverflowed {
		w.Size = min(w.Size, heldCost)
	}
}

// mayOverflow reports whether the link's queue has overflowed, and the size exceeds what the link holds without it.
// Doubling the size would then lose half of the next round trip's requests.
func (w *Window[Owner]) mayOverflow() bool {
	return w.standing.hasOverflowed && w.Size >= w.Rate.Get()*max(w.Base, w.Jitter.GetIdleMean()).Seconds()
}
