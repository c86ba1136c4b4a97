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
	"fogsum.example/fogsum/internal/fog/wakeup"
)

const (
	// maxBacklogTotals is the number of overdue totals of a neighborhood that are frozen and recovered at once.
	maxBacklogTotals = 32
	// maxMeshBacklogTotals bounds their sum over a mesh, because current totals share the queue to the center with
	// them. Each neighborhood still gets one.
	maxMeshBacklogTotals = 4 * maxBacklogTotals
	// Each total beyond maxStepTotals adds passDelayPerTotal to the time between two passes over its list. That is
	// over ten times the cost of its Advance.
	maxStepTotals, passDelayPerTotal = 256, 30 * time.Microsecond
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

	inputs           inputMonitor
	current, backlog pass
	// dueBuffer is reused by each Advance.
	dueBuffer []*total.Total
}

// NewSettler returns the settler of a new leader.
func NewSettler(c Config) *Settler {
	return &Settler{mesh: c.Mesh, assignment: c.Assignment, quarantine: c.Quarantine, acks: c.Acks, seals: c.Seals}
}

// Advance advances the totals that are due, without using airtime.
func (s *Settler) Advance() {
	totals := &s.mesh.Totals
	totals.CountCurrent()
	changed := s.inputs.takeChanges(s.mesh, s.quarantine)
	current, backlog, now := totals.GetCurrent(), totals.GetBacklog(), s.mesh.Timer.Now
	if inputs, isDue := s.current.takeChanges(now, len(current), changed); isDue {
		totals.Notify(current, inputs)
	}
	if inputs, isDue := s.backlog.takeChanges(now, len(backlog), changed); isDue {
		s.admitBacklog(backlog)
		totals.Notify(backlog, inputs)
	}
	s.dueBuffer = totals.TakeDue(now, s.dueBuffer[:0])
	for _, t := range s.dueBuffer {
		s.advanceTotal(t)
	}
	clear(s.dueBuffer)
	s.mesh.Timer.WakeBy(min(totals.GetDueTime(), s.current.getDueTime(len(totals.GetCurrent())),
		s.backlog.getDueTime(len(totals.GetBacklog()))))
}

// HandleLinkActivity follows a datagram from a meter, or a deadline of the collection.
func (s *Settler) HandleLinkActivity() { s.inputs.hasLinkActivity = true }

func (s *Settler) advanceTotal(t *total.Total) {
	result := total.Result{WakeAt: wakeup.Never}
	switch {
	case t.IsAdmitted || !t.IsSealed() || !s.mesh.Collection.IsBacklog(t.Interval):
		result = s.advanceAdmitted(t)
	case t.IsRecovering() && t.GetRecovery().IsExhausted():
		result = t.AdvanceAttempt() // The confirmations of its diagnosis have their own backoff.
	default:
		s.backlog.isPending = true // It may have been sealed, or become backlog, since the last pass.
	}
	if s.applyResult(t, result); t.IsSuspended() {
		s.mesh.Totals.Delete(t)
	} else {
		s.mesh.Totals.Schedule(t, result.WakeAt, result.Awaited)
	}
}

func (s *Settler) advanceAdmitted(t *total.Total) total.Result {
	n, c := t.Neighborhood, s.mesh.Collection
	t.LoadStoredReports()
	isOverdue := c.IsOverdue(t.Interval)
	if isOverdue {
		// The center may settle t without this node, as expired or from another replica's result.
		n.RefreshState(s.mesh.Timing.MaxBackoff())
		if !c.IsOverdue(t.Interval+1) && t.MarkDelayAnnounced() {
			s.acks.Announce(s.mesh.GetEpoch(t.Epoch), t.Interval, t.GetReported())
		}
	}
	result := t.Advance(total.Prerequisites{
		MergeAt: n.GetMergeTime(), HasCurrentConfig: n.HasCurrentConfig(),
		NeedsOtherDecryption: func() bool { return s.needsOtherDecryption(t) },
	})
	if refreshAt := n.StateReadAt + s.mesh.Timing.MaxBackoff(); isOverdue && refreshAt > s.mesh.Timer.Now {
		result.WakeAt = min(result.WakeAt, refreshAt)
	} else if isOverdue {
		result.Awaited |= total.InputCenter
	}
	return result
}
