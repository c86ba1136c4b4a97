// Package congestion is the feedback loop of one collector: its round trip, its window and
// its rate. It has no settings, does no I/O, and its times are monotonic.
package congestion

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// minSlack is the scheduling noise of a busy host, which no shorter timing removes.
const minSlack = 25 * time.Millisecond

// minSampleCount samples replace what earlier intervals have shown.
const minSampleCount = 32

// RoundTrip holds the statistics of the time from a request until its answer.
type RoundTrip struct {
	// Base is the round trip without queues. All three are 0 before the first sample.
	Base, Smoothed, Deviation time.Duration
	Jitter                    Jitter
	// MeterCount is the number of meters on the link. The caller sets it.
	MeterCount int

	// least is the lowest of the sampleCount samples of this interval.
	least       time.Duration
	sampleCount int
	latest      time.Duration
}

func (r *RoundTrip) addSample(sample time.Duration, timing deployment.Timing) {
	if sample = max(sample, 1); r.Smoothed == 0 {
		r.restart(min(sample, timing.RadioTimeout())) // One from a collapsed mesh would make a timeout of minutes.
	}
	if r.sampleCount++; r.sampleCount == 1 || sample < r.least {
		r.least = sample
	}
	r.Base, r.latest = min(r.Base, sample), sample
	sample = min(sample, 3*r.getLimit(timing)) // the backlog of a collapsed mesh says nothing of the next request
	r.Deviation += ((sample - r.Smoothed).Abs() - r.Deviation) / 8
	r.Smoothed += (sample - r.Smoothed) / 8
}

func (r *RoundTrip) restart(sample time.Duration) {
	r.Base, r.Smoothed, r.Deviation, r.sampleCount = sample, sample, sample/2, 0
}

// startInterval forgets a base that the last interval has not confirmed.
func (r *RoundTrip) startInterval() {
	if r.sampleCount >= minSampleCount {
		r.Base = r.least
	}
	r.sampleCount = 0
	r.Jitter.startInterval()
}

func getSlack(timing deployment.Timing) time.Duration {
	return max(timing.Tick()/4, minSlack)
}

// getTarget returns the round trip at which the window holds the link.
func (r *RoundTrip) getTarget(timing deployment.Timing) time.Duration {
	if r.hasWideJitter(timing) {
		return 2 * r.Jitter.GetIdleMean()
	}
	return r.getBaseTarget(timing)
}

// getBaseTarget returns the target that follows from the lowest round trip. The factor allows for jitter. The base is
// that of the nearest meter, and the more meters a mesh has, the more hops away are the others.
func (r *RoundTrip) getBaseTarget(timing deployment.Timing) time.Duration {
	const metersPerTick, maxCount = 4000, 2200
	pathTime := timing.Tick() * time.Duration(min(r.MeterCount, maxCount)) / metersPerTick
	return max(3*r.Base+max(timing.Tick()/10, minSlack), pathTime)
}

// getLimit returns a round trip that few answers exceed at the target.
func (r *RoundTrip) getLimit(timing deployment.Timing) time.Duration {
	return max(r.getTarget(timing), 3*r.Base+getSlack(timing))
}

// isQueueing reports whether the round trip is near or above its target.
func (r *RoundTrip) isQueueing(timing deployment.Timing) bool {
	return r.Smoothed > r.getTarget(timing)*3/4
}

// IsTimeoutStale reports whether the latest sample is that of a fast, idle link, and earlier ones still double
// the timeout, as after a stall of the host.
func (r *RoundTrip) IsTimeoutStale(timing deployment.Timing) bool {
	return r.latest > 0 && r.latest < getSlack(timing)/4 && r.getTimeout(timing) > 2*getSlack(timing)
}

// NeedsSamples reports whether the timeout is longer than an idle link needs, and is still that of an earlier interval.
func (r *RoundTrip) NeedsSamples(timing deployment.Timing) bool {
	return r.sampleCount < minSampleCount && r.Smoothed+4*r.Deviation > r.getTarget(timing)
}

// getTimeout returns the time after which a request counts as unanswered.
func (r *RoundTrip) getTimeout(timing deployment.Timing) time.Duration {
	if r.Smoothed == 0 {
		return timing.RadioTimeout()
	}
	return min(r.Smoothed+4*r.Deviation, 2*r.getLimit(timing)) + getSlack(timing)
}
