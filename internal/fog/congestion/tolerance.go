package congestion

// What a link that has never queued permits. See journal/fog-cpu.md and journal/slowest-totals.md.

import "time"

// granularity is the shortest pause that pacing makes. A fast link would otherwise get a wake-up for each datagram.
const granularity = time.Millisecond

func (w *Window[Owner]) hasSpareCapacity() bool { return !w.Rate.IsLimit() && !w.isQueueing(w.timing) }

// getBurstTime returns the part of the round trip whose datagrams may be sent at once. A queue that is nearly
// full takes only the first datagram of a burst.
func (w *Window[Owner]) getBurstTime() time.Duration {
	switch {
	case !w.isQueueing(w.timing):
		return max(w.Base/4, granularity)
	case !w.Rate.IsLimit(): // With jitter, the last answers to a burst look like a queue.
		return max(w.Base/16, granularity)
	}
	return granularity
}

// GetTolerance returns how late the caller may send, expire requests and read answers without losing
// throughput, once it has sent all that it can at now.
func (w *Window[Owner]) GetTolerance(now time.Duration) time.Duration {
	if w.Rate.IsLimit() {
		return granularity
	}
	tolerance := w.getBurstTime() * 4 / 5
	if w.hasSpareCapacity() && w.IsOpen(now) {
		// Nothing waits for the window. A late read lengthens the sample, which must stay below the target.
		return max(tolerance, min(getSlack(w.timing), w.getTarget(w.timing)-w.Smoothed)/2)
	}
	return tolerance
}

// DiscountUrgent returns the cost to charge for a request that a total waits for. Such a window reflects only
// the demand so far, and three of it queue for no longer than the target round trip. A small one may be that of a
// multi-hop mesh, where requests collide instead.
func (w *Window[Owner]) DiscountUrgent(cost float64) float64 {
	const minSize, factor = 32, 3
	if w.hasSpareCapacity() && w.Size >= minSize {
		return cost / factor
	}
	return cost
}
