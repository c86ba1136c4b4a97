package collection

// When meters send unasked. Nothing slows those datagrams, and a mesh that gets more of them than it
// can carry delivers a tenth of that. See journal/unasked-reports.md.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// headroom is the factor by which a link must exceed the mean rate of unasked reports.
const headroom = 3

// GetRoundTime returns the time that the link needs for one report of each meter. While the link has
// never been congested, that is unknown, and assumed to fit the burst.
func (c *Collector) GetRoundTime() time.Duration {
	limit, rate := c.mesh.Timing.Burst()/headroom, c.GetRate()
	if rate == 0 {
		return limit
	}
	if c.HasQueued() {
		limit = max(c.mesh.Timing.Interval/2, c.mesh.Timing.Deadline)
	}
	return min(time.Duration(float64(c.MeterCount)/rate*float64(time.Second)), limit)
}

// getSpread returns the period after the close in which the meters send unasked. If the link cannot
// carry their reports within the burst with headroom, it is 0: they send at once or are deferred, and
// requests take over. Behind a NAT nothing can take over, and the spread leaves time for retries
// whatever the rate: one that missed the deadline could not show that the capacity has returned.
func (c *Collector) getSpread() time.Duration {
	burst, roundTime := c.mesh.Timing.Burst(), c.GetRoundTime()
	switch {
	case headroom*roundTime <= burst:
		return headroom * roundTime
	case c.mesh.HasNAT:
		return max(burst, min(headroom*roundTime, c.mesh.Timing.RetryLimit()*3/4))
	}
	return 0
}

// GetSchedule returns the fields of an ack that tell the meter when to send.
func (meter *Meter) GetSchedule() (roundTime, sendDelay time.Duration) {
	c := meter.collector
	if c == nil {
		return 0, 0
	}
	if spread := c.getSpread(); c.mesh.HasNAT {
		sendDelay = max(meter.computeNATSendDelay(spread), c.mesh.Timing.Tick())
	} else if spread > 0 { // A delay within the burst says that the link has spare capacity.
		sendDelay = spread * time.Duration(meter.rank) / time.Duration(max(c.MeterCount, int(meter.rank)+1))
		sendDelay = max(sendDelay, c.mesh.Timing.Tick())
	} else if deferral := meter.computeDeferral(c.GetRate()); deferral > 0 {
		sendDelay = c.mesh.Timing.Burst() + deferral
	}
	return max(c.GetRoundTime(), deployment.TimeoutsPerRound*c.GetTimeout()), sendDelay
}

// computeNATSendDelay returns the meter's time within spread. See journal/bug-nat-mesh-collapses.md.
func (meter *Meter) computeNATSendDelay(spread time.Duration) time.Duration {
	// A NAT can hide several border routers, each with a range of ranks. In the order of rank, each would get the rate
	// of all in turn. Multiples of the golden ratio distribute every range evenly.
	const goldenRatio = 0x9e3779b9
	fraction, burst := float64(meter.rank*goldenRatio)/(1<<32), float64(meter.Epoch.mesh.Timing.Burst())
	if float64(spread) <= burst {
		return time.Duration(fraction * float64(spread))
	}
	// A meter whose reading is later than its delay sends with the reading, so uniform delays would double the rate at
	// the end of the burst. Thinning them in its second half keeps the rate level, wherever in it the readings are.
	switch uniform := fraction * (float64(spread) - burst/4); {
	case uniform <= burst/2:
		return time.Duration(uniform)
	case uniform <= burst*3/4:
		return time.Duration(burst * burst / 4 / (burst - uniform))
	default:
		return time.Duration(uniform + burst/4)
	}
}

// GetBacklogStartTime returns the time from which backlog totals may ask for shares. Behind a NAT the window does not
// slow the current reports, so on a link near its capacity those requests, and the holders' polls, would collapse it.
func (m *Mesh) GetBacklogStartTime() time.Duration {
	if !m.defersBacklog() || !m.isCollecting() {
		return minTime
	}
	return m.GetCloseTime(m.closedInterval) + min(m.Timing.RetryLimit(), m.Timing.Interval/2)
}

func (m *Mesh) defersBacklog() bool {
	return m.HasNAT &&
		slices.ContainsFunc(m.collectors, func(c *Collector) bool { return c.GetRoundTime() > m.Timing.Burst()/2 })
}

// getSpreadEnd returns the time after the close by which every meter has sent once.
func (m *Mesh) getSpreadEnd() time.Duration {
	end := m.Timing.Burst()
	for _, c := range m.collectors {
		end = max(end, c.getSpread())
	}
	return end
}
