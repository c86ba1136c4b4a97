package replica

import (
	"math/bits"
	"time"
)

// This file decides when waiting for an interval's missing meters ends.

// isComplete reports whether reportCount reports meet the privacy floor, and
// waiting for more is over.
func (c *collection) isComplete(n *Node, reportCount int) bool {
	timing := n.timing
	switch {
	case reportCount < c.requiredCount:
		return false
	case reportCount >= c.enrolledCount:
		return true
	case !n.hasReachedAge(c.interval, timing.Cutoff):
		return false
	case n.getAge(c.interval) > timing.Deadline:
		return c.service.sinceNewReport.backlogDuration >= timing.MaxBackoff()
	}
	// After an outage the remaining meters get time for another attempt, as the
	// deadline allows. A backoff is never longer than the retries before it.
	return c.service.sinceClose.duration >= timing.Cutoff*requiredServicePercent/100 ||
		c.service.sinceOutage.duration >= n.getAge(c.interval)/2 ||
		n.hasReachedAge(c.interval, (timing.Cutoff+timing.Deadline)/2)
}

// isAbandoned reports whether the missing meters have had a full window in which
// to report, so that an interval below the privacy floor must be withheld.
func (g *group) isAbandoned(c *collection) bool {
	n := g.node
	window := n.timing.WithholdDelay()
	switch {
	case !n.hasReachedAge(c.interval, window):
		return false
	case c.requiredCount > c.enrolledCount:
		return true
	case c.isDelayedByCongestion(n):
		return false
	case n.getAge(c.interval) > n.timing.Deadline:
		// Meters resume their backlog with a jitter of up to MaxBackoff/2.
		quiet := c.service.sinceBacklog
		return g.isInService() && quiet.duration >= window &&
			quiet.backlogDuration >= n.getRetryCycle(quiet.unavailableMask)+n.timing.MaxBackoff()/2
	}
	hasRetryCycle := func(w serviceWindow) bool { return w.duration >= n.getRetryCycle(w.unavailableMask) }
	return g.isInService() && c.service.sinceClose.duration >= window*requiredServicePercent/100 &&
		(hasRetryCycle(c.service.sinceOutage) || hasRetryCycle(c.service.sinceReplicaReturn))
}

// getRetryCycle returns the time that a meter at its longest backoff needs to get
// past the replicas in unavailableMask.
func (n *Node) getRetryCycle(unavailableMask uint) time.Duration {
	return time.Duration(1+bits.OnesCount(unavailableMask))*n.timing.MaxBackoff() + n.timing.RadioTimeout()
}
