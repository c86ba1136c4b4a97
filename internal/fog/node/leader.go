package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/leadership"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// clockSampleIntervals is the number of intervals after which the meters' clocks are read again.
const clockSampleIntervals = 4

// leader is the volatile state of the replica that serves a mesh. Its successor needs none
// of it: that asks the other replicas, the center and the meters.
type leader struct {
	node      *Node
	mesh      *mesh
	timing    deployment.Timing
	term      *replica.Term
	incumbent *leadership.Incumbent

	collection *collection.Mesh
	// predecessor is the previous leader's last status, until the totals have taken it over.
	predecessor   *rpc.LeaderStatus
	predecessorAt time.Duration
	// gateway is the replica through which requests are sent first.
	gateway uint32

	// origin is the mesh's time at monotonic time 0, and openInterval contains that time now.
	origin       time.Time
	openInterval uint32

	epochs []*servedEpoch
	totals total.List
	// These are the times at which the current totals and the backlog were last advanced.
	currentScannedAt, backlogScannedAt time.Duration
	diagnoses                          []*activeDiagnosis
	// measuredInterval is the last whose link measurement the center has been sent.
	measuredInterval uint32
	backups          backupSchedule

	acks    acks
	setup   setup
	notices lateKeyNotices
}

func newLeader(m *mesh) *leader {
	n := m.node
	l := &leader{
		node: n, mesh: m, timing: m.Timing, term: m.StartTerm(), incumbent: leadership.NewIncumbent(m.Mesh),
		gateway:     n.Node,
		predecessor: m.LeaderStatus, predecessorAt: m.LeaderStatusAt,
		backups: backupSchedule{comparedAt: n.host.Timer.Now},
		acks:    acks{outcomes: map[totalID]outcome{}, isHandoverPending: !m.LeaderStatus.GetIdle()},
		setup:   setup{servedAt: map[link.Meter]time.Duration{}},
	}
	l.collection = collection.NewMesh(collection.Config{
		Timing: m.Timing, HasNAT: m.HasNAT(), Seed: uint32(l.drawSeed()),
		ReplicaCount: len(m.State.Mesh.Replicas),
	}, n.host.Timer.Now)
	l.term.MeterClock = &l.collection.Clock
	l.updateTime()
	l.collection.Inherit(l.predecessor, l.predecessorAt)
	return l
}

// advance does whatever is due.
func (l *leader) advance() {
	n := l.node
	l.updateTime()
	l.incumbent.Advance()
	l.refreshTotals()
	if l.incumbent.IsReplaced() {
		return
	}
	l.collection.Advance(len(l.totals.GetCurrent()))
	l.updateDiagnoses()
	for _, d := range l.diagnoses {
		l.advanceDiagnosis(d)
	}
	l.advanceTotals()
	l.advanceAcks()
	l.advanceNotices()
	l.sendPrematureReplies()
	l.checkLink() // An echo that is due takes the place of a request.
	l.sendDue()
	l.checkLink()
	// What has cut this node off from its peers or its meters may have cut it off from the center too.
	if l.isCollecting() && (!l.mesh.ReachesMajority() || l.collection.IsPaused()) {
		n.host.Center.LimitPollDelay(n.host.Delays.StallTimeout / 3)
	}
	l.reportMeasurement()
	l.backUpAddresses()
	for _, d := range l.diagnoses {
		l.recordDiagnosis(d)
		n.host.Timer.WakeBy(d.GetWakeTime())
	}
	n.host.Timer.WakeBy(max(l.collection.GetWakeTime(), n.host.Timer.Now+l.getTolerance()))
}

// sendDue offers the open windows to each kind of traffic, in order of priority.
func (l *leader) sendDue() {
	// A holder may need a roster before it can answer. Taking turns keeps replayed syncs from starving the requests.
	l.setup.hasTurn = !l.setup.hasTurn
	if l.setup.hasTurn && slices.ContainsFunc(l.totals.GetCurrent(), (*total.Total).IsRecovering) {
		l.collection.Send(collection.ClassUrgentSetup, collection.ClassUrgentSetup)
	}
	l.requestShares(l.totals.GetCurrent())
	l.collection.Send(collection.ClassHeads, collection.ClassReports)
	if l.setup.hasTurn {
		l.collection.Send(collection.ClassUrgentSetup, collection.ClassUrgentSetup)
	}
	l.sendDiagnoses(true)
	l.collection.Send(collection.ClassRetries, collection.ClassUrgentSetup)
	stalled := l.requestShares(l.totals.GetBacklog())
	l.collection.Send(collection.ClassBacklog, collection.ClassAcks)
	l.requestStalledShares(stalled)
	l.collection.Send(collection.ClassProbes, collection.ClassProbes)
	l.sendDiagnoses(false)
	l.collection.Send(collection.ClassSetup, collection.ClassSetup)
}

// checkLink sends the echoes that show whether the link works, and what time the meters have.
func (l *leader) checkLink() {
	n, c := l.node, l.collection
	isSkewed := c.Clock.IsAheadOf(l.origin, l.timing.Interval) || !l.origin.Equal(n.host.Center.GetOrigin())
	switch _, hasSample := c.Clock.GetSampleTime(); {
	case isSkewed:
		n.host.Timer.WakeBy(c.ReadClocks(l.timing.RadioTimeout()))
	case slices.ContainsFunc(l.totals.GetAll(), (*total.Total).IsRequesting) || hasSample && len(l.totals.GetAll()) > 0:
		n.host.Timer.WakeBy(c.ReadClocks(clockSampleIntervals * l.timing.Interval))
	}
	// No total opens while the meters' time is behind, and only CheckLink asks a silent collector for it again.
	if isSkewed || len(l.totals.GetAll()) > 0 || c.NeedsLink() || len(l.diagnoses) > 0 {
		n.host.Timer.WakeBy(c.CheckLink())
	}
}

// updateTime follows the center's clock, unless that is ahead of the meters'.
func (l *leader) updateTime() {
	n := l.node
	origin := l.collection.Clock.LimitOrigin(n.host.Center.GetOrigin(), l.timing.RadioTimeout())
	l.term.IsStale = l.term.IsStale || l.origin.Sub(origin) > l.timing.RadioTimeout()
	l.origin = origin
	l.collection.SetTime(n.host.Timer.Now, l.origin, n.host.Center.GetTimeout())
	if interval := l.timing.IntervalAt(l.origin.Add(n.host.Timer.Now)); interval != l.openInterval {
		l.openInterval, l.term.IsStale = interval, true
		l.gateway = l.selectDefaultGateway()
		clear(l.setup.servedAt)
	}
	if l.gateway != n.Node && !n.host.Peers.Find(l.gateway).IsReachable() {
		l.gateway = l.selectDefaultGateway()
	}
	if closeAt := l.collection.GetCloseTime(l.openInterval); closeAt > n.host.Timer.Now {
		n.host.Timer.WakeBy(closeAt)
	}
}

func (l *leader) getStatus() *rpc.LeaderStatus {
	status := &rpc.LeaderStatus{
		Mesh: l.mesh.Number, Fence: l.term.Fence, Members: l.incumbent.ListSynced(),
		Idle: !l.isCollecting() && l.collection.IsIdle() && len(l.acks.unresolved) == 0,
	}
	l.collection.AddStatus(status)
	return status
}

// isCollecting reports whether a failure now would delay a current total.
func (l *leader) isCollecting() bool { return len(l.totals.GetCurrent()) > 0 }

// awaitsDatagram reports whether the next datagram may decide a total, or is being timed.
func (l *leader) awaitsDatagram() bool {
	return l.collection.AwaitsAnswer() || slices.ContainsFunc(l.diagnoses, (*activeDiagnosis).IsActive) ||
		slices.ContainsFunc(l.totals.GetAll(), func(t *total.Total) bool {
			return t.GetRecovery() != nil || t.CountMissing() <= unbatchedReportCount && t.MeetsFloor()
		})
}

// awaitsDisks reports whether a receipt or a reachable follower's catch-up waits for an fsync.
func (l *leader) awaitsDisks() bool { return len(l.acks.receipts) > 0 || l.incumbent.AwaitsCatchUp() }

// makeTotalKey returns the key of an operation about the total of interval.
func (l *leader) makeTotalKey(kind centerclient.Kind, interval uint32) centerclient.Key {
	return centerclient.Key{Kind: kind, Subject: interval, IsBacklog: l.collection.IsBacklog(interval)}
}

// getCollectionEnd returns the interval after the last one of g whose reports may be requested.
func (l *leader) getCollectionEnd(g *replica.Neighborhood) uint32 {
	return min(l.openInterval, g.GetFirstUnconfirmedInterval())
}
