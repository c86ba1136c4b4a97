package node

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/fog/total"
)

// producer sends the share and diagnosis requests of one step. It implements scheduler.Producer.
type producer struct {
	*leader
	// stalled holds the backlog totals whose holders ClassBacklogShares has left to ClassStalledShares.
	stalled []*total.Total
}

// IsRecovering implements scheduler.Producer.
func (p *producer) IsRecovering() bool {
	return slices.ContainsFunc(p.mesh.Totals.GetCurrent(), (*total.Total).IsRecovering)
}

// SendRequests implements scheduler.Producer.
func (p *producer) SendRequests(class scheduler.Class) {
	switch m := p.mesh; class {
	case scheduler.ClassCurrentShares:
		p.shares.Request(m.Totals.GetCurrent())
	case scheduler.ClassBacklogShares:
		backlog := m.Totals.GetBacklog()
		if len(backlog) > 0 && !m.Timer.WaitUntil(m.Collection.GetBacklogStartTime()) {
			p.stalled = p.shares.Request(backlog)
		}
	case scheduler.ClassStalledShares:
		p.shares.RequestStalled(p.stalled)
	case scheduler.ClassUrgentDiagnosis, scheduler.ClassDiagnosis:
		p.quarantine.SendRequests(class == scheduler.ClassUrgentDiagnosis)
	default: // The scheduler holds the queues of the other classes.
	}
}
