package leadership

import (
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// centerGossipPeriod is the time within which a center node learns of a report that another has received.
const centerGossipPeriod = time.Second

// watch asks the center about one leader, while the heartbeats do not show that it is available. A crashed leader and
// one that is cut off from this follower look the same here, but only the second keeps reporting to the center.
type watch struct {
	mesh *replica.Mesh
	// startedAt is the time at which the doubt arose, or wakeup.Never without one.
	startedAt time.Duration
	// The leader's next report is due within reportPeriod after aliveAt.
	aliveAt, reportPeriod time.Duration
	// hasHadRoute means that this follower has reached the leader, or a replica that does.
	hasHadRoute bool
	// report is the leader's latest, or nil. No report up to heartbeatSentMs is news.
	report          *rpc.LeaderReport
	heartbeatSentMs uint64
	// evidence is from the last exchange, which was sent at readAt. It is nil if that center node gives none.
	evidence *rpc.LeaderEvidence
	readAt   time.Duration
	// hasOverdueTotal replaces the evidence, for a follower without a majority and without a route to the leader.
	hasOverdueTotal bool
}

func newWatch(mesh *replica.Mesh) watch {
	return watch{mesh: mesh, startedAt: wakeup.Never, readAt: wakeup.MinTime}
}

// updateWatch starts or ends the watch of leader, which is nil if the mesh has none, and schedules its polls.
func (w *watch) updateWatch(leader *peer.Peer) {
	m := w.mesh
	w.hasHadRoute = w.hasHadRoute || leader != nil && m.FindDownlinkPeer(leader.Node).IsReachable()
	if leader.IsReachable() && leader.Heartbeat.Incarnation == m.GetRecordedLeader().Incarnation {
		w.report, w.heartbeatSentMs = nil, leader.Heartbeat.SentMs
	}
	w.hasOverdueTotal = leader != nil && w.evidence == nil && w.readAt >= w.startedAt && !m.ReachesMajority() &&
		!m.FindDownlinkPeer(leader.Node).IsReachable() && m.Center.GetClusterVersion() < clusterversion.V5 &&
		w.pollOverdueTotals()
	if leader == nil || hasCenter(leader) {
		w.startedAt = wakeup.Never
		return
	}
	if w.startedAt == wakeup.Never {
		w.startWatch(leader)
	}
	if timeoutAt := w.getTimeoutTime(); w.readAt < timeoutAt && !m.Timer.WaitUntil(timeoutAt) {
		m.Center.LimitPollDelay(0)
	}
	period := m.Delays.StallTimeout
	if !leader.IsReachable() && !w.awaitsFirstReport() {
		period = max(period, m.Timing.Cutoff/8)
	}
	if !m.Timer.WaitUntil(w.startedAt + period) { // The failover after a crash is over by then, and needs no poll.
		m.Center.LimitPollDelay(period)
	}
}

// startWatch expects the report that leader sends as soon as it misses this follower's heartbeat.
func (w *watch) startWatch(leader *peer.Peer) {
	m := w.mesh
	w.startedAt = m.Timer.Now
	if w.restartTimeout(); leader.IsReachable() {
		m.Center.RequestPoll()
	} else if w.heartbeatSentMs != 0 {
		w.reportPeriod = max(leader.GetRemoteExpiry()-m.Timer.Now, 0)
	}
}

// restartTimeout follows a report, or an outage of the center, in which the leader could not report either.
func (w *watch) restartTimeout() {
	w.aliveAt, w.reportPeriod = w.mesh.Timer.Now, w.mesh.Delays.IdlePeriod
}

// getTimeoutTime returns the time by which every center node has the next report of an available leader.
func (w *watch) getTimeoutTime() time.Duration {
	if w.evidence.GetIsCenterSlow() {
		return w.aliveAt + w.mesh.Delays.IdlePeriod + w.getReportDelay()
	}
	return w.aliveAt + w.reportPeriod + w.getReportDelay()
}

// isLeaderSilent reports whether the leader has missed a report.
func (w *watch) isLeaderSilent() bool {
	return w.hasOverdueTotal ||
		w.readAt >= w.startedAt && w.evidence.GetIsConclusive() && w.readAt >= w.getTimeoutTime()
}

// pollOverdueTotals reports whether a state that was read after a deadline lacks that outcome. It is the only sign of
// a failed leader that a center node of cluster version 4 gives.
func (w *watch) pollOverdueTotals() (found bool) {
	m := w.mesh
	for _, n := range m.Neighborhoods {
		n.RefreshState(m.Timing.Cutoff / 4)
		overdue := m.Timing.IntervalAt(m.Center.GetOrigin().Add(n.StateReadAt-m.Timing.Deadline)) - 1
		found = found || n.Config != nil && !n.State.IsSettled(overdue)
	}
	return found
}

// AddWatch asks for the evidence about a doubted leader.
func (w *watch) AddWatch(request *rpc.ExchangeRequest) {
	if w.startedAt != wakeup.Never {
		request.WatchedMeshes = append(request.WatchedMeshes, w.mesh.Number)
	}
}

// HandleResponse follows each successful exchange, which was sent at sentAt.
func (w *watch) HandleResponse(response *rpc.ExchangeResponse, sentAt time.Duration) {
	if sentAt < max(w.startedAt, w.readAt) {
		return
	}
	w.evidence, w.readAt = nil, sentAt
	for _, evidence := range response.LeaderEvidence {
		if evidence.Mesh == w.mesh.Number {
			w.evidence = evidence
		}
	}
	if report := w.evidence.GetReport(); report.GetFence() == w.mesh.State.Fence &&
		report.GetSentMs() > max(w.report.GetSentMs(), w.heartbeatSentMs) {
		w.report = report
		w.restartTimeout()
	}
}

// getReportDelay returns the time that a report needs to reach every center node.
func (w *watch) getReportDelay() time.Duration {
	return centerGossipPeriod + 2*w.mesh.Center.GetTimeout()
}

// awaitsFirstReport reports whether a leader has just taken over beyond a partition, and its report may be in transit.
func (w *watch) awaitsFirstReport() bool {
	changedAt := w.mesh.FenceChangedAt
	return !w.hasHadRoute && w.report == nil && changedAt != 0 && w.readAt < changedAt+w.getReportDelay()
}

// isLeaderAvailable is false once leader has missed a report, or says that it lacks a center that is responsive.
func (w *watch) isLeaderAvailable(leader *peer.Peer) bool {
	switch {
	case w.readAt < w.startedAt:
		return true
	case w.isLeaderSilent():
		return false
	}
	// After an outage of the center, the leader may just not have retried yet.
	return !leader.IsReachable() || w.evidence.GetIsCenterSlow() || w.mesh.Center.HasJustRecovered()
}
