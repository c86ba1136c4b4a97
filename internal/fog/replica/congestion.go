package replica

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// A congested meter link must delay a total, and a dropout must withhold it by the
// deadline. They differ after the cutoff: a congested link delivers new reports at
// a steady rate, stragglers are few, and meters that return arrive in one burst.
// Only stored reports count, so a replay has no effect. See journal/fault-scenarios.md.

// minCongestedPercent is the part of the enrolled meters that a congested link must
// deliver in each half of the time between the cutoff and the deadline.
const minCongestedPercent = 3

// arrivalHistory summarizes the new reports between the cutoff and WithholdDelay.
type arrivalHistory struct {
	firstHalfCount, secondHalfCount int
	// lastArrival is the time from the cutoff to the last new report.
	lastArrival time.Duration
	// longestGap is the longest time without a new report before lastArrival.
	longestGap time.Duration
}

// recordReports records count new reports at age after the close.
func (h *arrivalHistory) recordReports(timing deployment.Timing, age time.Duration, count int) {
	if count <= 0 || age <= timing.Cutoff || age > timing.WithholdDelay() {
		return
	}
	arrival := age - timing.Cutoff
	h.longestGap, h.lastArrival = max(h.longestGap, arrival-h.lastArrival), arrival
	if age <= (timing.Cutoff+timing.Deadline)/2 {
		h.firstHalfCount += count
	} else {
		h.secondHalfCount += count
	}
}

// isDelayedByCongestion reports whether new reports kept arriving until WithholdDelay,
// and c has not yet been overdue for a full window. From then on, sinceBacklog shows
// whether they still arrive.
func (c *collection) isDelayedByCongestion(n *Node) bool {
	timing, h := n.timing, &c.arrivals
	finalGap := timing.WithholdDelay() - timing.Cutoff - h.lastArrival
	return max(h.longestGap, finalGap) < timing.MaxBackoff()/2 &&
		100*min(h.firstHalfCount, h.secondHalfCount) >= minCongestedPercent*c.enrolledCount &&
		!n.hasReachedAge(c.interval, timing.Deadline+timing.WithholdDelay())
}
