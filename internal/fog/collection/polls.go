package collection

// Behind a NAT no window limits what meters send. Their timeouts, their backoff and their keepalives follow the round
// time in an ack, so that must reflect all of their traffic. See journal/bug-nat-polls-after-outage.md.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// getPollTime returns the time that the link needs for the holders' polls of one deadline. It is 0 unless its
// capacity is known, and the neighborhoods are so small that those polls outnumber the reports.
func (c *Collector) getPollTime() time.Duration {
	m, rate, holderCount := c.mesh, c.GetRate(), 0
	if !m.HasNAT || !c.HasQueued() || rate == 0 {
		return 0
	}
	for _, e := range m.epochs {
		if e.isInForce {
			holderCount += len(e.Committee)
		}
	}
	pollCount := holderCount * m.countPollsPerDeadline()
	if pollCount <= c.MeterCount {
		return 0
	}
	// After a stall of the host, the rate of a fast link is only its demand. Its round trip shows that.
	exchangeTime := min(time.Duration(float64(time.Second)/rate), 2*c.GetRoundTrip())
	return min(time.Duration(pollCount)*exchangeTime, m.Timing.Deadline)
}

func (m *Mesh) countPollsPerDeadline() int {
	return int(m.Timing.Deadline / m.Timing.KeepalivePeriod())
}

// getPollPeriod returns the least time between a holder's polls, which may take a third of the link. Beyond
// KeepalivePeriod its binding expires, and it is asked for its share when it polls.
func (c *Collector) getPollPeriod() time.Duration {
	m := c.mesh
	return max(m.Timing.KeepalivePeriod(), headroom*c.getPollTime()/time.Duration(m.countPollsPerDeadline()))
}

// getMaxPollDelay returns the longest time between the polls of a holder while a late total needs it.
func (c *Collector) getMaxPollDelay() time.Duration {
	if c.HasQueued() {
		return max(c.getPollPeriod(), c.GetRoundTime())
	}
	return c.getPollPeriod()
}

// isExpected reports whether a holder is reachable, or will be at its next poll. On a slow link the polls are further
// apart than Timing.BindingTime, so a total that waited for enough reachable holders would never be sealed.
func (meter *Meter) isExpected() bool {
	c := meter.collector
	return meter.IsReachable() || c != nil && c.mesh.now-meter.liveness.GetLastReceiveTime() < c.getMaxPollDelay()*5/4
}

// GetMinRoundTime returns the least round time for an ack behind a NAT. storageTime is the time that a report spends
// between the replicas and on their disks before its receipt. A meter retries early only if receipts are prompt.
func (meter *Meter) GetMinRoundTime(storageTime time.Duration) time.Duration {
	c := meter.collector
	if c == nil {
		return 0
	}
	receiptTime := min(c.GetTimeout()+storageTime, c.mesh.Timing.RadioTimeout())
	return max(c.getPollTime(), deployment.TimeoutsPerRound*receiptTime)
}
