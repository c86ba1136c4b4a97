package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// clockSampleIntervals is the number of intervals after which the meters' clocks are read again.
const clockSampleIntervals = 4

// leader is the volatile state of the replica that serves a mesh. Its successor needs none
// of it: that asks the other replicas, the center and the meters.
type leader struct {
	node   *Node
	mesh   *mesh
	timing deployment.Timing
	fence  uint64
	since  time.Duration
	// synced lists the followers that have all records.
	synced []*rpc.Member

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
	// totals lists those that are not suspended, in order of priority. The first currentCount
	// are not backlog.
	totals         []*total
	currentCount   int
	areTotalsStale bool
	// changedGroups lists the groups whose state has changed since the last update of their totals.
	changedGroups []*group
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
		node: n, mesh: m, timing: m.timing, fence: m.state.Fence, since: n.timer.Now, gateway: n.Node,
		predecessor: m.leaderStatus, predecessorAt: m.leaderStatusAt,
		areTotalsStale: true,
		backups:        backupSchedule{comparedAt: n.timer.Now},
		acks:           acks{outcomes: map[totalID]outcome{}, isHandoverPending: !m.leaderStatus.GetIdle()},
		setup:          setup{servedAt: map[link.Meter]time.Duration{}},
	}
	l.collection = collection.NewMesh(collection.Config{
		Timing: m.timing, HasNAT: m.state.Mesh.GetRadio().GetNat(), Seed: uint32(l.drawSeed()),
		ReplicaCount: len(m.state.Mesh.Replicas),
	}, n.timer.Now)
	for _, g := range m.groups {
		g.Lead(l.fence, m.peers)
	}
	l.updateTime()
	l.collection.Inherit(l.predecessor, l.predecessorAt)
	return l
}

// advance does whatever is due.
func (l *leader) advance() {
	n := l.node
	l.updateTime()
	for _, g := range l.mesh.groups {
		if g.SyncFollowers(n.timer.Now); l.hasOldState(g) {
			g.refreshState(0)
		}
	}
	l.pollInformedMajority()
	l.reportSynced()
	l.refreshTotals()
	if l.isReplaced() {
		return
	}
	l.collection.Advance(l.currentCount)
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
	if l.isCollecting() && (!l.mesh.reachesMajority() || l.collection.IsPaused()) {
		n.center.LimitPollDelay(n.delays.StallTimeout / 3)
	}
	l.reportMeasurement()
	l.backUpAddresses()
	for _, d := range l.diagnoses {
		l.recordDiagnosis(d)
		n.timer.WakeBy(d.GetWakeTime())
	}
	n.timer.WakeBy(max(l.collection.GetWakeTime(), n.timer.Now+l.getTolerance()))
}

// isReplaced reports whether another replica leads, or probably does because this one has neither the center nor
// a majority that follows it. Its datagrams would then waste airtime, and keep meters from their leader.
func (l *leader) isReplaced() bool {
	return l.mesh.hasNewerLeader() ||
		l.node.center.IsUnreachable() && !slices.ContainsFunc(l.mesh.groups, (*group).IsFollowedByMajority)
}

// sendDue offers the open windows to each kind of traffic, in order of priority.
func (l *leader) sendDue() {
	// A holder may need a roster before it can answer. Taking turns keeps replayed syncs from starving the requests.
	l.setup.hasTurn = !l.setup.hasTurn
	if l.setup.hasTurn && slices.ContainsFunc(l.totals[:l.currentCount], (*total).isRecovering) {
		l.collection.Send(collection.ClassUrgentSetup, collection.ClassUrgentSetup)
	}
	l.requestShares(l.totals[:l.currentCount])
	l.collection.Send(collection.ClassHeads, collection.ClassReports)
	if l.setup.hasTurn {
		l.collection.Send(collection.ClassUrgentSetup, collection.ClassUrgentSetup)
	}
	l.sendDiagnoses(true)
	l.collection.Send(collection.ClassRetries, collection.ClassUrgentSetup)
	stalled := l.requestShares(l.totals[l.currentCount:])
	l.collection.Send(collection.ClassBacklog, collection.ClassAcks)
	l.requestStalledShares(stalled)
	l.collection.Send(collection.ClassProbes, collection.ClassProbes)
	l.sendDiagnoses(false)
	l.collection.Send(collection.ClassSetup, collection.ClassSetup)
}

// checkLink sends the echoes that show whether the link works, and what time the meters have.
func (l *leader) checkLink() {
	n, c := l.node, l.collection
	isSkewed := c.Clock.IsAheadOf(l.origin, l.timing.Interval) || !l.origin.Equal(n.center.GetOrigin())
	switch _, hasSample := c.Clock.GetSampleTime(); {
	case isSkewed:
		n.timer.WakeBy(c.ReadClocks(l.timing.RadioTimeout()))
	case slices.ContainsFunc(l.totals, (*total).IsAsking) || hasSample && len(l.totals) > 0:
		n.timer.WakeBy(c.ReadClocks(clockSampleIntervals * l.timing.Interval))
	}
	// No total opens while the meters' time is behind, and only CheckLink asks a silent collector for it again.
	if isSkewed || len(l.totals) > 0 || c.NeedsLink() || len(l.diagnoses) > 0 {
		n.timer.WakeBy(c.CheckLink())
	}
}

// hasOldState reports whether the state of g was read before this node began to lead.
func (l *leader) hasOldState(g *group) bool { return g.stateReadAt < l.since }

// updateTime follows the center's clock, unless that is ahead of the meters'.
func (l *leader) updateTime() {
	n := l.node
	origin := l.collection.Clock.LimitOrigin(n.center.GetOrigin(), l.timing.RadioTimeout())
	l.areTotalsStale = l.areTotalsStale || l.origin.Sub(origin) > l.timing.RadioTimeout()
	l.origin = origin
	l.collection.SetTime(n.timer.Now, l.origin, n.center.GetTimeout())
	if interval := l.timing.IntervalAt(l.origin.Add(n.timer.Now)); interval != l.openInterval {
		l.openInterval, l.areTotalsStale = interval, true
		l.gateway = l.selectDefaultGateway()
		clear(l.setup.servedAt)
	}
	if l.gateway != n.Node && !n.findPeer(l.gateway).IsReachable() {
		l.gateway = l.selectDefaultGateway()
	}
	if closeAt := l.collection.GetCloseTime(l.openInterval); closeAt > n.timer.Now {
		n.timer.WakeBy(closeAt)
	}
}

// reportSynced tells the center which followers have all records. Rolling restarts and
// drains wait for that.
func (l *leader) reportSynced() {
	count := 0
	for _, p := range l.mesh.peers {
		if !p.IsReachable() || slices.ContainsFunc(l.mesh.groups, func(g *group) bool { return !g.HasCaughtUp(p) }) {
			continue
		}
		if count == len(l.synced) || l.synced[count].Node != p.Node ||
			l.synced[count].Incarnation != p.Heartbeat.Incarnation {
			l.synced = append(l.synced[:count:count], &rpc.Member{Node: p.Node, Incarnation: p.Heartbeat.Incarnation})
		}
		count++
	}
	l.synced = l.synced[:count]
	isChanged := !slices.EqualFunc(l.synced, l.mesh.state.Members[1:], func(a, b *rpc.Member) bool {
		return a.Node == b.Node && a.Incarnation == b.Incarnation
	})
	if isChanged {
		l.mesh.requestLead(l.synced)
	}
}

func (l *leader) getStatus() *rpc.LeaderStatus {
	status := &rpc.LeaderStatus{
		Mesh: l.mesh.getNumber(), Fence: l.fence, Members: l.synced,
		Idle: !l.isCollecting() && l.collection.IsIdle() && len(l.acks.unresolved) == 0,
	}
	l.collection.AddStatus(status)
	return status
}

// isCollecting reports whether a failure now would delay a current total.
func (l *leader) isCollecting() bool { return l.currentCount > 0 }

// awaitsDisks reports whether a receipt or a reachable follower's catch-up waits for an fsync.
func (l *leader) awaitsDisks() bool {
	reachableCount := 0
	for _, p := range l.mesh.peers {
		if p.IsReachable() {
			reachableCount++
		}
	}
	return len(l.acks.receipts) > 0 || len(l.synced) < reachableCount
}

// awaitsDatagram reports whether the next datagram may decide a total, or is being timed.
func (l *leader) awaitsDatagram() bool {
	return l.collection.AwaitsAnswer() || slices.ContainsFunc(l.diagnoses, (*activeDiagnosis).IsActive) ||
		slices.ContainsFunc(l.totals, func(t *total) bool {
			return t.recovery != nil || t.CountMissing() <= unbatchedReportCount && t.MeetsFloor()
		})
}
