// Package settlement takes the totals of a leader to their outcomes. It opens and closes them, gives them their reports
// and shares, and sends the center the operations that they ask for. It holds no state of a single total, and makes no
// decision about one: those belong to package total. It does no I/O.
package settlement

import (
	"time"

	"fogsum.example/fogsum/internal/fog/ack"
	"fogsum.example/fogsum/internal/fog/quarantine"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/total"
)

const (
	// maxBacklogTotals is the number of overdue totals of a neighborhood that are frozen and recovered at once.
	maxBacklogTotals = 32
	// maxMeshBacklogTotals bounds their sum over a mesh, because current totals share the queue to the center with
	// them. Each neighborhood still gets one.
	maxMeshBacklogTotals = 4 * maxBacklogTotals
	// Each total beyond maxStepTotals adds scanDelayPerTotal to the time between two scans of its list. That is
	// over ten times the cost of its visit.
	maxStepTotals, scanDelayPerTotal = 256, 30 * time.Microsecond
)

// SealCounts counts seals by their reason.
type SealCounts [total.ReasonCount]uint64

// Config connects a Settler to the other components of its leader.
type Config struct {
	Mesh       *served.Mesh
	Assignment *replica.Assignment
	Quarantine *quarantine.Set
	Acks       *ack.Sender
	Seals      *SealCounts
}

// Settler drives the totals of one leader.
type Settler struct {
	mesh       *served.Mesh
	assignment *replica.Assignment
	quarantine *quarantine.Set
	acks       *ack.Sender
	seals      *SealCounts
	// These are the times at which the current totals and the backlog were last advanced.
	currentScannedAt, backlogScannedAt time.Duration
}

// NewSettler returns the settler of a new leader.
func NewSettler(c Config) *Settler {
	return &Settler{mesh: c.Mesh, assignment: c.Assignment, quarantine: c.Quarantine, acks: c.Acks, seals: c.Seals}
}

// Advance moves the totals toward their outcomes, without using airtime.
func (s *Settler) Advance() {
	if s.startScan(&s.currentScannedAt, len(s.mesh.Totals.GetCurrent())) {
		for _, t := range s.mesh.Totals.GetCurrent() {
			s.advanceTotal(t)
		}
	}
	if backlog := s.mesh.Totals.GetBacklog(); s.startScan(&s.backlogScannedAt, len(backlog)) {
		s.advanceBacklog(backlog)
	}
	s.mesh.Totals.DeleteSuspended()
	s.mesh.Totals.CountCurrent()
}

// startScan reports whether to advance totalCount totals in this step, and then sets scannedAt. If each step
// visited a long list, a backlog would slow the steps that drain it.
func (s *Settler) startScan(scannedAt *time.Duration, totalCount int) bool {
	if dueAt := *scannedAt + time.Duration(totalCount-maxStepTotals)*scanDelayPerTotal; s.mesh.Timer.Now < dueAt {
		s.mesh.Timer.WakeBy(dueAt)
		return false
	}
	*scannedAt = s.mesh.Timer.Now
	return true
}

func (s *Settler) advanceTotal(t *total.Total) {
	n := t.Neighborhood
	t.LoadStoredReports()
	if s.mesh.Collection.IsOverdue(t.Interval) {
		// The center may settle t without this node, as expired or from another replica's result.
		n.RefreshState(s.mesh.Timing.MaxBackoff())
		if !s.mesh.Collection.IsOverdue(t.Interval+1) && t.MarkDelayAnnounced() {
			s.acks.Announce(s.mesh.GetEpoch(t.Epoch), t.Interval, t.GetReported())
		}
	}
	s.applyResult(t, t.Advance(total.Prerequisites{MergeAt: n.GetMergeTime(), HasCurrentConfig: n.HasCurrentConfig()}))
}
