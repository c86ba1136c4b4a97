package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/ack"
	"fogsum.example/fogsum/internal/fog/address"
	"fogsum.example/fogsum/internal/fog/leadership"
	"fogsum.example/fogsum/internal/fog/metersync"
	"fogsum.example/fogsum/internal/fog/quarantine"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/settlement"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// leader connects the components that serve a mesh during one term of this node, and runs them in order.
type leader struct {
	mesh       *served.Mesh
	incumbent  *leadership.Incumbent
	router     *address.Router
	quarantine *quarantine.Set
	acks       *ack.Sender
	syncs      *metersync.Queue
	settler    *settlement.Settler
	shares     *settlement.Shares
	reporter   served.MeasurementReporter
	stats      *Stats

	// predecessor is the previous leader's last status, until the totals have taken it over.
	predecessor   *rpc.LeaderStatus
	predecessorAt time.Duration
	producer      producer
}

func (n *Node) newLeader(m *mesh) *leader {
	l := &leader{stats: &n.stats, predecessor: m.LeaderStatus, predecessorAt: m.LeaderStatusAt}
	l.mesh = served.StartTerm(m.Mesh, served.Config{MaxReportSize: n.MaxReportSize, NewSource: l.newSource})
	l.incumbent = leadership.NewIncumbent(m.Mesh, l.mesh.ListShortfalls, m.follower)
	l.router = address.NewRouter(l.mesh, n.gateway, &m.keepalives)
	l.quarantine = quarantine.NewSet(l.mesh, l.router)
	l.acks = ack.NewSender(l.mesh, l.router, l.quarantine, n.assignment)
	l.syncs = metersync.NewQueue(l.mesh, l.router)
	l.settler = settlement.NewSettler(settlement.Config{
		Mesh: l.mesh, Assignment: n.assignment, Quarantine: l.quarantine, Acks: l.acks, Seals: &n.stats.Seals,
	})
	l.shares = settlement.NewShares(l.mesh, l.router, l.quarantine, l.syncs)
	l.updateTime()
	l.mesh.Collection.Inherit(l.predecessor, l.predecessorAt)
	return l
}

// advance does whatever is due. It first applies the inputs, then lets each component decide, and then sends.
func (l *leader) advance() {
	m := l.mesh
	l.updateTime()
	l.incumbent.Advance()
	l.applyTermEvents()
	if l.incumbent.IsReplaced() {
		return
	}
	if m.Timer.Now >= m.Collection.Scheduler.GetWakeTime() {
		l.settler.HandleLinkActivity()
	}
	m.Collection.Advance(len(m.Totals.GetCurrent()))

	l.quarantine.Advance()
	l.settler.Advance()
	l.acks.Advance()
	l.syncs.Advance()

	l.acks.SendPrematureReplies()
	m.CheckLink(!l.quarantine.IsEmpty()) // An echo that is due takes the place of a request.
	l.producer = producer{leader: l}
	m.Collection.Scheduler.SendDue(&l.producer)
	m.CheckLink(!l.quarantine.IsEmpty()) // The requests have moved the time of the next echo.
	m.CheckCenter()
	m.RefreshCapabilities()
	l.reporter.Report(m)
	l.router.BackUp()
	l.quarantine.Record()
	m.Timer.WakeBy(max(m.Collection.Scheduler.GetWakeTime(), m.Timer.Now+m.GetTolerance()))
}

func (l *leader) updateTime() {
	isNewInterval := l.mesh.UpdateTime()
	if l.router.UpdateDefaultGateway(isNewInterval); isNewInterval {
		l.syncs.HandleNewInterval()
	}
}

// applyTermEvents updates the epochs and totals after the events that the term has recorded.
func (l *leader) applyTermEvents() {
	switch term := l.mesh.Term; {
	case term.IsStale:
		term.IsStale = false
		l.mesh.UpdateEpochs(l.syncs.AnnounceReset)
		l.settler.UpdateAll(l.router.ApplyKeepalives)
		if l.predecessor != nil && len(l.mesh.Epochs) > 0 {
			l.mesh.Collection.InheritTotals(l.predecessor, l.predecessorAt)
			l.predecessor = nil
		}
		l.acks.ExpireOutcomes()
	case len(term.Changed) > 0:
		l.settler.UpdateChanged(term.Changed)
	}
	l.mesh.Term.Changed = nil
}

func (l *leader) getStatus() *rpc.LeaderStatus {
	status := &rpc.LeaderStatus{
		Mesh: l.mesh.Number, Fence: l.mesh.Term.Fence, Members: l.incumbent.ListSynced(),
		Shortfalls: l.incumbent.ListShortfalls(),
		Idle:       !l.mesh.IsCollecting() && l.mesh.Collection.Scheduler.IsIdle() && l.acks.IsIdle(),
	}
	l.mesh.Collection.AddStatus(status)
	return status
}

// awaitsDatagram reports whether the next datagram may decide a total, or is being timed.
func (l *leader) awaitsDatagram() bool { return l.mesh.AwaitsDatagram() || l.quarantine.IsActive() }

// awaitsDisks reports whether a receipt or a reachable follower's catch-up waits for an fsync.
func (l *leader) awaitsDisks() bool { return l.acks.AwaitsDisks() || l.incumbent.AwaitsCatchUp() }
