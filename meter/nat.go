package meter

// Behind a NAT the fog cannot ask for what is lost, so the meter's own attempts must get past failed replicas.

import (
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// expediteFirstRetry lowers the timeout of a first attempt behind a NAT, as far as the round time allows. No replica
// can ask for a report that went to a failed leader, and a failover may add at most RadioTimeout to its total.
func (m *Meter) expediteFirstRetry(now Time) {
	if !m.getLink().HasNAT || m.link.roundTime == 0 {
		return
	}
	timer := &m.link.retries
	timeout := max(m.getTiming().RadioTimeout()*2/3, m.link.roundTime/deployment.TimeoutsPerRound)
	timer.due = min(timer.due, now.Monotonic+timeout*5/4)
	m.scheduleWakeup(timer.due)
}

// listDestinations returns the route indexes for the attempt that timer has just counted, which has selected
// replica. The followers may be unable to pass it on, so two retries before the deadline of interval also go
// to the preferred replica, unless the link is slow or near its capacity.
func (m *Meter) listDestinations(now Time, n *neighborhood, timer retryTimer, replica int, interval uint32) []int {
	isCopied := timer.attemptCount == fastAttemptCount || timer.attemptCount == fastAttemptCount+1
	if isCopied && n.route.Link.HasNAT && replica != int(n.leader) && m.isUrgent(now, interval) &&
		m.getRetryTimeout() == m.getTiming().RadioTimeout() {
		return []int{replica, int(n.leader)}
	}
	return []int{replica}
}
