package replica

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// collection tracks one closed, unsettled interval. Followers track it too, so that
// a new leader need not wait for its meters again.
type collection struct {
	interval uint32
	// epoch is nil if the config no longer has the interval's epoch.
	epoch         *epoch
	enrolledCount int
	requiredCount int
	// reportCount is the number of stored reports at the last update.
	reportCount int
	arrivals    arrivalHistory
	service     serviceWindows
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
	return slices.BinarySearchFunc(g.collections, interval, func(c *collection, interval uint32) int {
		return cmp.Compare(c.interval, interval)
	})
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
	g.collections = slices.DeleteFunc(g.collections, func(c *collection) bool {
		return c.epoch == nil || g.isSettled(c.interval)
	})
	oldest := max(g.state.SettledBefore, g.config.epochs[0].roster.FirstInterval,
		max(n.openInterval, deployment.RetainedIntervals)-deployment.RetainedIntervals)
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
	g.updateServiceWindows(inService, elapsed)
	for _, c := range g.collections {
		reportCount, frozen := g.getReports(c).Count(), g.isFrozen(c.interval)
		if g.leader == nil && reportCount > c.reportCount {
			// A follower sees the backlog advance only through replication.
			g.recordNewReport(c)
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
