package replica

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Invariant: a window grows only while the group is in service, by the monotonic
// clock. An outage therefore delays a total, and never makes its meters look absent.

// serviceWindow is the service that meters have had since some event.
type serviceWindow struct {
	duration time.Duration
	// backlogDuration is the part of duration in which meters were free to send their backlog.
	backlogDuration time.Duration
	// unavailableMask has the replicas that were not serving at any time in the window.
	unavailableMask uint
}

func (w *serviceWindow) extend(period serviceWindow) {
	w.duration += period.duration
	w.backlogDuration += period.backlogDuration
	w.unavailableMask |= period.unavailableMask
}

// truncate shortens w to at most limit, which may be negative.
func (w *serviceWindow) truncate(limit time.Duration) {
	if limit <= 0 {
		*w = serviceWindow{}
	} else {
		w.duration, w.backlogDuration = min(w.duration, limit), min(w.backlogDuration, limit)
	}
}

// serviceWindows holds the windows of one collection.
type serviceWindows struct {
	sinceClose, sinceOutage, sinceNewReport serviceWindow
	// sinceReplicaReturn is the part of sinceOutage after a replica last resumed serving.
	sinceReplicaReturn serviceWindow
	// sinceBacklog began when a meter last sent an overdue report for this interval
	// or a later one. Meters send their backlog newest first.
	sinceBacklog serviceWindow
	// sinceNewBacklog is like sinceBacklog, but a report that may be a replay does not restart it.
	sinceNewBacklog serviceWindow
}

// discount removes duration, which was counted as service and may not have been.
func (w *serviceWindows) discount(duration time.Duration) {
	w.sinceClose.truncate(w.sinceClose.duration - duration)
	w.sinceBacklog.truncate(w.sinceBacklog.duration - duration)
	w.sinceNewBacklog = serviceWindow{}
}

func (g *group) updateServiceWindows(inService bool, elapsed time.Duration) {
	n := g.node
	var period serviceWindow
	if g.outageDuration += elapsed; inService {
		g.outageDuration, period = 0, serviceWindow{duration: elapsed, unavailableMask: g.getUnavailableMask()}
		// If this node's clock and the center's differ, either may be the meters'.
		if n.canMetersSendBacklog(n.wall) && n.canMetersSendBacklog(n.wall.Add(-n.center.clockLead)) {
			period.backlogDuration = elapsed
		}
	}
	for _, c := range g.collections {
		// Service that preceded the close, under a clock that was ahead, does not count.
		w, served, age := &c.service, period, n.getAge(c.interval)-max(n.center.clockLead-n.timing.Cutoff/4, 0)
		served.truncate(age)
		if inService && w.sinceReplicaReturn.unavailableMask&^period.unavailableMask != 0 {
			w.sinceReplicaReturn = serviceWindow{}
		}
		for _, window := range []*serviceWindow{
			&w.sinceClose, &w.sinceOutage, &w.sinceReplicaReturn, &w.sinceNewReport, &w.sinceBacklog,
			&w.sinceNewBacklog,
		} {
			window.extend(served)
			window.truncate(age)
		}
		// An outage may have dropped any meter's one attempt, so short periods of
		// service between outages must not add up to a window.
		if g.outageDuration > n.tuning.failureTimeout {
			w.sinceOutage, w.sinceReplicaReturn, w.sinceBacklog = serviceWindow{}, serviceWindow{}, serviceWindow{}
		}
		// Followers see no replays and keep taking over, so a short outage must not restart this.
		if g.outageDuration > n.timing.Deadline {
			w.sinceNewBacklog = serviceWindow{}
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
	if g.leader == nil && (!n.findPeer(g.adoptedLeader).canLead() ||
		n.now-g.election.relayedAt > n.tuning.stallTimeout) {
		return false
	}
	return g.hasMajority(n.isServingMeters)
}

// isServingMeters reports whether node can receive and store reports.
func (n *Node) isServingMeters(node uint32) bool {
	if node == n.Node {
		return !n.isLosingDatagrams() && !n.isDiskStalled()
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

// canMetersSendBacklog is false around each close, when meters suspend their
// backlog for the current report.
func (n *Node) canMetersSendBacklog(wall time.Time) bool {
	radioTimeout, phase := n.timing.RadioTimeout(), wall.Sub(n.timing.StartTime(n.timing.IntervalAt(wall)))
	return phase > min(n.timing.Cutoff+2*radioTimeout, n.timing.Interval/2) && phase < n.timing.Interval-radioTimeout
}

func (g *group) recordNewReport(c *collection) {
	c.service.sinceNewReport = serviceWindow{}
	g.recordBacklogProgress(c.interval, true)
}

// recordBacklogProgress notes that a meter has sent its report for interval, and
// so may be about to send older ones. Unless isNew, the report may be a replay.
// Such reports count only for as long as a full backlog takes at the longest backoff.
func (g *group) recordBacklogProgress(interval uint32, isNew bool) {
	if g.node.getAge(interval) <= g.node.timing.Deadline {
		return
	}
	for _, c := range g.collections {
		switch w := &c.service; {
		case c.interval > interval:
		case isNew:
			w.sinceBacklog, w.sinceNewBacklog = serviceWindow{}, serviceWindow{}
		case c.interval == interval && c.sealed:
			// The meter repeats this report until c has an outcome, so it must not postpone it.
		case w.sinceNewBacklog.backlogDuration < deployment.RetainedIntervals*g.node.timing.MaxBackoff():
			w.sinceBacklog = serviceWindow{}
		}
	}
}
