// Package monitor tells an installer why a meter delivers nothing. Its state is volatile, and influences only events.
package monitor

import (
	"cmp"
	"fmt"
	"time"

	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/rosterclient"
	"fogsum.example/fogsum/meter/internal/step"
)

// Monitor adds an event when a problem begins.
type Monitor struct {
	rosters *rosterclient.Client
	// reported is the current problem: 0, step.EventUnreachable or step.EventNotEnrolled. Only Update changes it.
	reported step.EventKind
	// unansweredAt is the time from which the link has tried all replicas without a reply, or 0.
	unansweredAt time.Duration
	// unenrolledAt is the time from which the fog nodes have answered without a roster that lists the meter, or 0.
	unenrolledAt time.Duration
}

// New returns a monitor of the link and the directory of rosters.
func New(rosters *rosterclient.Client) *Monitor { return &Monitor{rosters: rosters} }

// Update follows every step.
func (m *Monitor) Update(now step.Time, out *step.Output) {
	problem := m.findProblem(now)
	if problem != step.EventNotEnrolled {
		m.unenrolledAt = 0
	} else if m.unenrolledAt = cmp.Or(m.unenrolledAt, now.Monotonic); m.rosters.MayBringRoster(now) &&
		now.Monotonic < m.unenrolledAt+m.rosters.Deployment.Timing.Deadline {
		return
	}
	neighborhoods := m.rosters.Directory.Neighborhoods
	if problem != m.reported && problem != 0 && len(neighborhoods) > 0 {
		out.AddEvent(problem, 0, describeProblem(problem, neighborhoods[len(neighborhoods)-1]))
	}
	m.reported = problem
}

func (m *Monitor) findProblem(now step.Time) step.EventKind {
	if m.unansweredAt = cmp.Or(m.unansweredAt, now.Monotonic); !m.rosters.Link.HasTriedAllReplicas() {
		m.unansweredAt = 0
	}
	directory, interval := m.rosters.Directory, m.rosters.GetOpenInterval(now)
	switch {
	case m.unansweredAt != 0 && now.Monotonic-m.unansweredAt >= m.rosters.Deployment.Timing.Cutoff:
		return step.EventUnreachable
	case m.rosters.HasSynced() && directory.FindEpoch(interval) == nil && !directory.IsBeforeEnrollment(interval):
		return step.EventNotEnrolled
	}
	return 0
}

func describeProblem(problem step.EventKind, n *membership.Neighborhood) error {
	if problem == step.EventNotEnrolled {
		return fmt.Errorf("the fog nodes answer, but no valid roster of neighborhood number %d lists this meter; "+
			"check its route file, and look it up with fogsum meter show", n.Route.Neighborhood)
	}
	var addresses []fmt.Stringer
	for _, replica := range n.Route.Replicas {
		addresses = append(addresses, replica.Address)
	}
	return fmt.Errorf("no fog node answers at %v; check the link, and that the route file is current", addresses)
}
