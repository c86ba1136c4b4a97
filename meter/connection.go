package meter

// This file tells an installer why a meter delivers nothing.

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// maxUnansweredCount is enough datagrams to have tried each of three replicas twice.
const maxUnansweredCount = 6

// connection is volatile, and influences nothing but events and handleRouteNotice.
type connection struct {
	// unansweredCount counts the datagrams sent since the last authentic one arrived.
	unansweredCount uint8
	// hasSynced is true once a sync has completed.
	hasSynced bool
	// reported is the kind of the current problem's event, or 0.
	reported EventKind
	// limitReachedAt is the time at which unansweredCount reached its maximum, or 0.
	limitReachedAt time.Duration
	// unenrolledAt is the time from which the fog nodes have answered without a roster that lists the meter, or 0.
	unenrolledAt time.Duration
}

func (c *connection) countSent() { c.unansweredCount = min(c.unansweredCount+1, maxUnansweredCount) }

// isEnrolledFrom reports whether a known roster enrolls the meter for interval or later.
func (m *Meter) isEnrolledFrom(interval uint32) bool {
	return m.findEpoch(interval) != nil || m.isBeforeEnrollment(interval)
}

// awaitsEnrollment reports whether a sync that has had less than a deadline may still bring the meter's roster.
func (m *Meter) awaitsEnrollment(now Time) bool {
	return now.Monotonic < m.connection.unenrolledAt+m.deployment.Timing.Deadline &&
		slices.ContainsFunc(m.neighborhoods, func(n *neighborhood) bool {
			return n.sync != nil && (n.sync.manifest != nil || n.syncedThrough < m.getOpenInterval(now))
		})
}

// reportConnection adds an event when a problem begins.
func (m *Meter) reportConnection(now Time, out *Output) {
	c, problem := &m.connection, EventKind(0)
	if c.unansweredCount < maxUnansweredCount {
		c.limitReachedAt = 0
	} else if c.limitReachedAt == 0 {
		c.limitReachedAt = now.Monotonic
	}
	if c.limitReachedAt != 0 && now.Monotonic-c.limitReachedAt >= m.deployment.Timing.Cutoff {
		problem = EventUnreachable
	} else if c.hasSynced && !m.isEnrolledFrom(m.deployment.Timing.IntervalAt(now.Wall)) {
		problem = EventNotEnrolled
	}
	if problem != EventNotEnrolled {
		c.unenrolledAt = 0
	} else if c.unenrolledAt = cmp.Or(c.unenrolledAt, now.Monotonic); m.awaitsEnrollment(now) {
		return
	}
	if problem != c.reported && problem != 0 && len(m.neighborhoods) > 0 {
		out.addEvent(problem, 0, describeProblem(problem, m.neighborhoods[len(m.neighborhoods)-1]))
	}
	c.reported = problem
}

func describeProblem(problem EventKind, n *neighborhood) error {
	if problem == EventNotEnrolled {
		return fmt.Errorf("the fog nodes answer, but no valid roster of neighborhood number %d lists this meter; "+
			"check its route file, and look it up with fogsum meter show", n.route.Neighborhood)
	}
	var addresses []fmt.Stringer
	for _, replica := range n.route.Replicas {
		addresses = append(addresses, replica.Address)
	}
	return fmt.Errorf("no fog node answers at %v; check the link, and that the route file is current", addresses)
}
