package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// leader is the volatile state of the replica that serves a mesh. Its successor needs none
// of it: that asks the other replicas, the center and the meters.
type leader struct {
	node   *Node
	mesh   *mesh
	timing deployment.Timing
	fence  uint64
	since  time.Duration
	hasNAT bool
	// isScheduled means that meters send reports only on request.
	isScheduled bool
	// synced lists the followers that have all records.
	synced []*rpc.Member

	scheduler *scheduler.Scheduler
	monitor   *link.Monitor
	// gateway is the replica through which requests are sent.
	gateway  uint32
	contacts map[link.Meter]contact
	probing  probing

	// addressesSettleAt is one interval after the last datagram from a changed address.
	addressesSettleAt time.Duration

	meterClock link.MeterClock
	// origin is the mesh's time at monotonic time 0, and openInterval contains that time now.
	origin       time.Time
	openInterval uint32

	// totals is in order of priority, and the first currentCount are not backlog.
	totals         []*total
	currentCount   int
	totalsByID     map[totalID]*total
	areTotalsStale bool
	// conditions is that of every total as of the last advance, except for CloseAt.
	conditions collection.Conditions
	// retryCursor rotates through the totals that will probably be withheld.
	retryCursor int
	diagnoses   []*activeDiagnosis

	acks  acks
	setup setup
}

func newLeader(m *mesh) *leader {
	n, radio := m.node, m.getRadio()
	config := scheduler.Config{
		BitsPerSecond: int(radio.GetBitsPerSecond()), FrameOverhead: int(radio.GetFrameOverheadBytes()),
		RadioTimeout: m.timing.RadioTimeout(),
	}
	if m.multicastGroup.IsValid() && !radio.GetNat() {
		config.MulticastCost = max(int(radio.GetMulticastCost()), 1)
	}
	upSince := m.leaderStatusAt - time.Duration(m.leaderStatus.GetUptimeMs())*time.Millisecond
	l := &leader{
		node: n, mesh: m, timing: m.timing, fence: m.state.Fence, since: n.now, gateway: n.Node,
		hasNAT: radio.GetNat(), isScheduled: config.BitsPerSecond > 0 && !radio.GetNat(),
		scheduler: scheduler.New(config, int(m.leaderStatus.GetRatePermille())),
		// A node sends far fewer than one probe per nanosecond, so no nonce repeats.
		monitor:  link.NewMonitor(m.timing, upSince, n.incarnation<<48+uint64(n.now)),
		contacts: map[link.Meter]contact{}, totalsByID: map[totalID]*total{}, areTotalsStale: true,
		acks: acks{outcomes: map[totalID]outcome{}, isHandoverPending: !m.leaderStatus.GetIdle()},
	}
	l.conditions.FollowedFor = m.getFollowedTime()
	l.conditions.IsColdStart = m.leaderStatus == nil || n.now-m.leaderStatusAt > m.timing.Cutoff
	for _, g := range m.groups {
		g.Lead(l.fence, m.peers)
	}
	l.setup = setup{
		servedAt: map[link.Meter]time.Duration{}, sessionAirtime: l.scheduler.GetAirtime(initialSessionCost),
	}
	l.inheritMeterTime()
	l.updateTime()
	return l
}

// advance does whatever is due.
func (l *leader) advance() {
	n := l.node
	l.updateTime()
	for _, g := range l.mesh.groups {
		if g.SyncFollowers(n.now); l.hasOldState(g) {
			g.refreshState(0)
		}
	}
	l.reportSynced()
	l.releaseReceipts()
	l.announceHandover()
	if l.areTotalsStale {
		l.updateTotals()
	}
	// A leader that reaches neither has probably been replaced, and would only waste airtime.
	if n.isCenterUnreachable() && !l.mesh.reachesMajority() || l.mesh.leaderStatus.GetFence() > l.fence {
		return
	}
	if !l.mesh.reachesMajority() && l.isCollecting() {
		n.center.pollAt = min(n.center.pollAt, n.center.respondedAt+n.tuning.stallTimeout)
	}
	l.monitor.ExpireProbes(n.now)
	l.updateConditions()
	l.updateDiagnoses()
	for _, d := range l.diagnoses {
		l.advanceDiagnosis(d)
	}
	for _, t := range l.totals {
		t.SetTimeout(l.monitor.GetTimeout())
		l.advanceTotal(t)
	}
	l.probeMeters()
	l.useAirtime()
	for _, t := range l.totals {
		n.wakeBy(l.getWakeTime(t))
	}
	for _, d := range l.diagnoses {
		l.recordDiagnosis(d)
		n.wakeBy(d.GetWakeTime())
	}
	n.wakeBy(l.getProbeTime())
}

// hasOldState reports whether the state of g was read before this node began to lead.
func (l *leader) hasOldState(g *group) bool { return g.stateReadAt < l.since }

// updateTime follows the center's clock, unless that is ahead of the meters'.
func (l *leader) updateTime() {
	n, previousOrigin := l.node, l.origin
	l.origin = l.meterClock.LimitOrigin(n.clock.origin, l.timing.RadioTimeout())
	interval := l.timing.IntervalAt(l.origin.Add(n.now))
	isCenterDown := n.now-4*l.timing.RadioTimeout() >= n.center.waitingSince && n.isCenterUnreachable()
	wasBehind := n.now > l.since && l.origin.Sub(previousOrigin) > 4*l.timing.RadioTimeout()
	if wasBehind || l.isBehindMeters() || isCenterDown {
		l.conditions.InterruptedAt = n.now
	}
	if interval != l.openInterval {
		l.openInterval, l.areTotalsStale = interval, true
		l.setGateway(l.selectDefaultGateway())
	}
	if l.gateway != n.Node && !n.findPeer(l.gateway).IsReachable() {
		l.setGateway(l.selectDefaultGateway())
	}
	if closeAt := l.getCloseTime(l.openInterval); closeAt > n.now {
		n.wakeBy(closeAt)
	}
}

func (l *leader) isBehindMeters() bool { return l.meterClock.IsAheadOf(l.origin, l.timing.Interval) }

// ownsChannel reports whether the previous leader's last requests have been answered. Until then
// their answers make the mesh look slower than it is.
func (l *leader) ownsChannel() bool { return l.node.now >= l.since+4*l.timing.RadioTimeout() }

// getCloseTime returns the monotonic time at which interval closes.
func (l *leader) getCloseTime(interval uint32) time.Duration {
	return l.timing.CloseTime(interval).Sub(l.origin)
}

// useAirtime offers the free airtime to each kind of traffic, in order of priority.
func (l *leader) useAirtime() {
	current, backlog := l.totals[:l.currentCount], l.totals[l.currentCount:]
	if l.monitor.IsDown(l.node.now) {
		current, backlog = nil, nil
	}
	for _, t := range current {
		l.sendWhile(func() bool { return l.requestShare(scheduler.ClassShares, t) })
	}
	for _, t := range current {
		l.sendWhile(func() bool { return !t.IsUnlikely() && l.requestReports(scheduler.ClassReports, t) })
	}
	l.retryUnlikelyTotals(scheduler.ClassReports, current, false)
	for _, d := range l.diagnoses {
		l.sendWhile(func() bool { return !l.monitor.IsDown(l.node.now) && l.sendDiagnosisRequest(d) })
	}
	l.sendWhile(l.sendNextAck)
	for _, t := range backlog {
		l.sendWhile(func() bool { return l.requestShare(scheduler.ClassBacklog, t) })
		l.sendWhile(func() bool { return !t.IsUnlikely() && l.requestReports(scheduler.ClassBacklog, t) })
	}
	l.sendWhile(l.sendNextSyncReply)
	l.retryUnlikelyTotals(scheduler.ClassBacklog, l.totals[:len(current)+len(backlog)], true)
	if !l.scheduler.HasAirtime(l.node.now) {
		l.node.wakeBy(l.scheduler.GetSendTime())
	}
}

// sendWhile calls send until it has nothing to send, or the airtime is used up.
func (l *leader) sendWhile(send func() bool) {
	for isSent := true; isSent && l.scheduler.HasAirtime(l.node.now); {
		isSent = send()
	}
}

// retryUnlikelyTotals lets the totals take turns, because each could use all airtime.
func (l *leader) retryUnlikelyTotals(class scheduler.Class, totals []*total, isOverdue bool) {
	l.sendWhile(func() bool {
		for range totals {
			l.retryCursor = (l.retryCursor + 1) % len(totals)
			if t := totals[l.retryCursor]; l.getConditions(t).IsOverdue() == isOverdue && l.requestReports(class, t) {
				return true
			}
		}
		return false
	})
}

// transmit sends one datagram, and returns the end of the airtime that it books.
func (l *leader) transmit(class scheduler.Class, m meter, to path, header wire.Header, body []byte) time.Duration {
	m.send(to, header, body)
	cost := l.scheduler.GetCost(wire.Overhead + len(body))
	l.scheduler.CountTraffic(cost)
	return l.book(class, cost)
}

// transmitMulticast sends one datagram to all meters of an epoch, and returns the time
// at which it has left.
func (l *leader) transmitMulticast(
	class scheduler.Class, g *group, e *epoch, kind wire.Type, body []byte,
) time.Duration {
	g.multicast(l.gateway, meter{g, e, wire.MulticastSlot}.makeHeader(kind), body)
	cost := l.scheduler.GetMulticastCost(wire.MulticastOverhead + len(body))
	l.scheduler.CountTraffic(cost)
	l.book(class, cost)
	return l.node.now + l.scheduler.GetAirtime(cost)
}

func (l *leader) book(class scheduler.Class, cost int) (end time.Duration) {
	return l.scheduler.Book(l.node.now, class, cost)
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
	now := l.node.now
	status := &rpc.LeaderStatus{
		Mesh: l.mesh.getNumber(), Fence: l.fence, Members: l.synced,
		RatePermille: uint32(l.scheduler.GetRatePermille()),
		UptimeMs:     uint32(min(l.monitor.GetUptime(now), 2*l.timing.Deadline).Milliseconds()),
		Idle:         len(l.totals) == 0 && !l.acks.hasWork() && !l.setup.hasWork(),
	}
	l.addAbsences(status)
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
	if slices.ContainsFunc(l.diagnoses, (*activeDiagnosis).IsActive) {
		return true
	}
	_, isUnanswered := l.monitor.GetUnansweredSince()
	return isUnanswered || l.node.now < l.probing.nextRoundAt || slices.ContainsFunc(l.totals, func(t *total) bool {
		return t.recovery != nil || t.HasRequestsInFlight() || t.CountMissing() <= unbatchedReportCount ||
			l.node.now >= l.getCloseTime(t.interval)+l.timing.Burst()
	})
}
