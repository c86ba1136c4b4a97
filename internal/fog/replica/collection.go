package replica

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/deployment"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/scheme"
	"fogsum.example/fogsum/internal/slotset"
)

// collection tracks one closed, unsettled interval, and decides when waiting for
// its meters ends. Followers track it too, so that a new leader need not wait again.
//
// Its durations count time in service only, on the monotonic clock. An outage
// therefore delays a total, and never makes its meters look absent.
type collection struct {
	interval uint32
	// epoch is nil if the config no longer has the interval's epoch.
	epoch         *epoch
	enrolledCount int
	requiredCount int
	// reportCount is the number of stored reports at the last update.
	reportCount int
	arrivals    arrivalHistory

	// served is the time since the close.
	served time.Duration
	// sinceOutage is the part of served that follows the last outage.
	sinceOutage time.Duration
	// sinceReport is the time since the last new report in which meters were free
	// to send their backlog.
	sinceReport time.Duration
	// sinceBacklog is the time since a meter last sent an overdue report for this
	// interval or a later one. Meters send their backlog newest first.
	sinceBacklog time.Duration
	// backlogWindow is the part of sinceBacklog in which meters were free to send backlog.
	backlogWindow time.Duration
	// unavailableMask has the replicas that were not serving at any time in sinceBacklog.
	unavailableMask uint
	// sinceNewBacklog is like backlogWindow, but a report that may be a replay does not reset it.
	sinceNewBacklog time.Duration
	// dueAt is the time since which the leader has owed the outcome, or never.
	dueAt time.Duration

	// The leader's fields. aggregator has combined exactly the reports of included.
	aggregator scheme.Aggregator
	included   slotset.Set
	// examinedCount is the number of stored reports at the last aggregation.
	examinedCount int
	// sealed means that a freeze may have been committed, so that the interval's
	// reports are acked only from the frozen set.
	sealed bool
}

func (c *collection) setEpoch(e *epoch) {
	c.epoch, c.aggregator, c.included, c.examinedCount = e, nil, nil, 0
	if e != nil {
		c.enrolledCount = e.roster.Enrolled(c.interval).Count()
		c.requiredCount = e.roster.Limits.CountRequired(c.enrolledCount)
	}
}

func (g *group) searchCollections(interval uint32) (index int, found bool) {
	return slices.BinarySearchFunc(g.collections, interval, func(c *collection, interval uint32) int { return cmp.Compare(c.interval, interval) })
}

// findCollection returns the collection of interval, or nil.
func (g *group) findCollection(interval uint32) *collection {
	if index, found := g.searchCollections(interval); found {
		return g.collections[index]
	}
	return nil
}

func (g *group) getReports(c *collection) *store.Table {
	return g.records.Table(store.TableKey{Kind: store.KindReport, Epoch: c.epoch.roster.Epoch, Interval: c.interval})
}

// getAge returns the time since interval closed, by the wall clock.
func (n *Node) getAge(interval uint32) time.Duration { return n.wall.Sub(n.timing.CloseTime(interval)) }

// hasReachedAge reports whether interval closed at least age ago, and otherwise
// schedules a tick for that time.
func (n *Node) hasReachedAge(interval uint32, age time.Duration) bool {
	return n.isDue(n.now + age - n.getAge(interval))
}

func (g *group) updateCollections(elapsed time.Duration) {
	n := g.node
	g.collections = slices.DeleteFunc(g.collections, func(c *collection) bool { return c.epoch == nil || g.isSettled(c.interval) })
	oldest := max(g.state.SettledBefore, g.config.epochs[0].roster.FirstInterval, max(n.openInterval, deployment.RetainedIntervals)-deployment.RetainedIntervals)
	for interval := oldest; interval < n.openInterval; interval++ {
		if index, found := g.searchCollections(interval); !found && !g.isSettled(interval) {
			c := &collection{interval: interval, dueAt: never}
			c.setEpoch(g.config.findEpochInForce(interval))
			g.collections = slices.Insert(g.collections, index, c)
		}
	}
	if len(g.collections) == 0 {
		return
	}
	inService := g.isInService()
	if g.outageDuration += elapsed; inService {
		g.outageDuration = 0
	}
	for _, c := range g.collections {
		age := max(n.getAge(c.interval)-n.center.clockLead, 0)
		if inService {
			if c.sinceBacklog == 0 {
				c.unavailableMask = 0
			}
			c.unavailableMask |= g.getUnavailableMask()
			c.addService(n, min(elapsed, age))
		} else if g.outageDuration > n.tuning.failureTimeout {
			// An outage may have dropped any meter's one attempt, so short periods of
			// service between outages must not add up to a window.
			c.sinceBacklog, c.sinceOutage = 0, 0
		}
		// Followers see no replays and keep taking over, so a short outage must not reset this.
		if g.outageDuration > n.timing.Deadline {
			c.sinceNewBacklog = 0
		}
		// Service that preceded the close, under a clock that was ahead, does not count.
		c.served, c.sinceBacklog = min(c.served, age), min(c.sinceBacklog, age)
		reportCount, frozen := g.getReports(c).Count(), g.isFrozen(c.interval)
		if g.leader == nil && reportCount > c.reportCount {
			// A follower sees the backlog advance only through replication.
			c.sinceReport = 0
			g.recordBacklogProgress(c.interval, true)
		}
		c.arrivals.recordReports(n.timing, n.getAge(c.interval), reportCount-c.reportCount)
		c.reportCount = reportCount
		if !frozen && reportCount < c.requiredCount {
			n.activity.belowFloor = true
		}
		isStalled := n.getAge(c.interval) > n.timing.Deadline && (!inService || g.isAbandoned(c))
		if g.isInDoubt(c.interval) || !frozen && !isStalled && !c.isComplete(n, reportCount) {
			c.dueAt = never
		} else {
			c.dueAt = min(c.dueAt, n.now)
		}
	}
}

// isInService reports whether a meter that sends its report now gets an ack.
// Storing the report is not enough: a meter sends no older report until then.
func (g *group) isInService() bool {
	n := g.node
	if !g.isViewActive() || !n.isRunning(g.state.View.Members[0]) || n.isStoreFull() || n.isCenterUnreachable() ||
		!g.isRosterKnown(n.openInterval-1) {
		return false
	}
	// A leader can look healthy and still drop reports, as when its clock is behind.
	if g.leader == nil && (!n.findPeer(g.adoptedLeader).canLead() || n.now-g.election.relayedAt > n.tuning.stallTimeout) {
		return false
	}
	return g.hasMajority(n.isServingMeters)
}

// isServingMeters reports whether node can receive and store reports.
func (n *Node) isServingMeters(node uint32) bool {
	if node == n.Node {
		return !n.isLinkDown() && !n.isDiskStalled()
	}
	p := n.findPeer(node)
	return p.isReachable() && !p.heartbeat.MeterLinkDown && !p.heartbeat.DiskStalled
}

// getUnavailableMask returns one bit, by route index, for each replica that is not
// serving meters.
func (g *group) getUnavailableMask() (mask uint) {
	for index, node := range g.state.Replicas {
		if !g.node.isServingMeters(node) {
			mask |= 1 << index
		}
	}
	return mask
}

// getRetryCycle returns the time that a meter at its longest backoff needs to get
// past the replicas in unavailableMask.
func (n *Node) getRetryCycle(unavailableMask uint) time.Duration {
	return time.Duration(1+bits.OnesCount(unavailableMask))*n.timing.MaxBackoff() + n.timing.RadioTimeout()
}

func (c *collection) addService(n *Node, elapsed time.Duration) {
	c.served += elapsed
	c.sinceOutage += elapsed
	c.backlogWindow = min(c.backlogWindow, c.sinceBacklog)
	c.sinceBacklog += elapsed
	// Around each close, meters suspend their backlog for the current report.
	radioTimeout, phase := n.timing.RadioTimeout(), n.getAge(n.openInterval-1)
	if phase > min(n.timing.Cutoff+2*radioTimeout, n.timing.Interval/2) && phase < n.timing.Interval-radioTimeout {
		c.sinceReport += elapsed
		c.backlogWindow += elapsed
		c.sinceNewBacklog += elapsed
	}
}

// recordBacklogProgress notes that a meter has sent its report for interval, and
// so may be about to send older ones. Unless isNew, the report may be a replay.
// Such reports count only for as long as a full backlog takes at the longest backoff.
func (g *group) recordBacklogProgress(interval uint32, isNew bool) {
	if g.node.getAge(interval) <= g.node.timing.Deadline {
		return
	}
	for _, c := range g.collections {
		switch {
		case c.interval > interval:
		case isNew:
			c.sinceBacklog, c.sinceNewBacklog = 0, 0
		case c.interval == interval && c.sealed:
			// The meter repeats this report until c has an outcome, so it must not postpone it.
		case c.sinceNewBacklog < deployment.RetainedIntervals*g.node.timing.MaxBackoff():
			c.sinceBacklog = 0
		}
	}
}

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
		return c.sinceReport >= timing.MaxBackoff()
	}
	// After an outage the remaining meters get time for another attempt, as the
	// deadline allows. A backoff is never longer than the retries before it.
	return c.served >= timing.Cutoff*requiredServicePercent/100 || c.sinceOutage >= n.getAge(c.interval)/2 ||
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
		return g.isInService() && c.sinceBacklog >= window && c.backlogWindow >= n.getRetryCycle(c.unavailableMask)+n.timing.MaxBackoff()/2
	}
	return g.isInService() && c.served >= window*requiredServicePercent/100 && c.sinceOutage >= n.getRetryCycle(g.getUnavailableMask())
}
