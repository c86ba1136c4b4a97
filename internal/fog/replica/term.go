package replica

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Term is the time in which this node leads a mesh with one configuration. The neighborhoods record their events in
// it, and the leader clears them when it has applied them.
type Term struct {
	Fence     uint64
	StartedAt time.Duration
	// IsStale means that the epochs and totals must be listed again, as after a merge, a new config or a close.
	IsStale bool
	// Changed lists the neighborhoods whose State has changed.
	Changed []*Neighborhood
	// MeterClock is the leader's sample of the meters' time.
	MeterClock *link.MeterClock
}

// HasOldState reports whether n.State was read before the term began, so that it may lack a predecessor's freeze.
func (t *Term) HasOldState(n *Neighborhood) bool { return n.StateReadAt < t.StartedAt }

// StartTerm makes this node replicate the records of all neighborhoods.
func (m *Mesh) StartTerm() *Term {
	m.term = &Term{Fence: m.State.Fence, StartedAt: m.Timer.Now, IsStale: true}
	for _, n := range m.Neighborhoods {
		n.Lead(m.term.Fence, m.Replicas)
	}
	return m.term
}

// EndTerm ends the replication of all neighborhoods but retained. status is the leader's last.
func (m *Mesh) EndTerm(status *rpc.LeaderStatus, retained []*Neighborhood) {
	m.LeaderStatus, m.LeaderStatusAt, m.term = status, m.Timer.Now, nil
	for _, n := range m.Neighborhoods {
		if !slices.Contains(retained, n) {
			n.Resign()
		}
	}
}

// GetTerm returns nil unless this node leads.
func (m *Mesh) GetTerm() *Term { return m.term }

// IsLeading reports whether this node has a term.
func (m *Mesh) IsLeading() bool { return m.term != nil }
