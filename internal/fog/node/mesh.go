package node

import (
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/leadership"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// mesh is this node's part in the replica group of one substation's meters.
type mesh struct {
	node       *Node
	logger     *slog.Logger
	operations centerclient.Operations
	state      *rpc.MeshState
	timing     deployment.Timing
	// groups is in ascending order, and peers in the order of the replicas.
	groups []*group
	peers  []*peer.Peer
	// heartbeatPeriod is what the mesh needs of this node's envelopes, as of the last advance.
	heartbeatPeriod time.Duration
	// fenceChangedAt is the time at which this node saw the fence change, or 0 if it has known no other.
	fenceChangedAt time.Duration
	// informedAt is the time at which the center first said that a majority knows the fence, or never.
	informedAt time.Duration
	// minorityLeaderSince is the time since which hasMinorityLeader has held, or never.
	minorityLeaderSince time.Duration
	// unlistedDueAt limits the rate of serveUnlisted, and lookupDueAt that of its calls to the center.
	unlistedDueAt, lookupDueAt time.Duration

	// leader is nil unless the center names this node at this incarnation.
	leader  *leader
	elector leadership.Elector
	// leaderStatus is the last that a leader sent, at leaderStatusAt. The next leader starts from it.
	leaderStatus   *rpc.LeaderStatus
	leaderStatusAt time.Duration
	statusSender   uint32
}

func newMesh(n *Node, number uint32) *mesh {
	return &mesh{
		node: n, logger: n.Logger.With("mesh", number), operations: n.center.NewOperations(),
		leaderStatusAt:      n.timer.Now,
		minorityLeaderSince: wakeup.Never,
	}
}

func (m *mesh) getNumber() uint32 { return m.state.Mesh.GetNumber() }

func (m *mesh) hasReplica(node uint32) bool { return slices.Contains(m.state.Mesh.GetReplicas(), node) }

func (m *mesh) getReportSize() (size int) {
	for _, g := range m.groups {
		size += g.Records.ReportSize()
	}
	return size
}

// getRecordedLeader returns the leader that the center names, or nil.
func (m *mesh) getRecordedLeader() *rpc.Member {
	if len(m.state.Members) == 0 {
		return nil
	}
	return m.state.Members[0]
}

func (n *Node) isSelf(member *rpc.Member) bool {
	return member != nil && member.Node == n.Node && member.Incarnation == n.center.GetIncarnation()
}

func (m *mesh) applyState(state *rpc.MeshState, groups []*group) {
	n, previous := m.node, m.state
	m.state = state
	isSameFence := state.Fence == previous.GetFence() && (m.leader == nil || n.isSelf(m.getRecordedLeader()))
	if isSameFence && proto.Equal(state.Mesh, previous.GetMesh()) && slices.Equal(groups, m.groups) {
		return
	}
	if m.leader != nil && !isSameFence {
		m.elector.HandleReplacement(n.timer.Now-m.leader.since > 4*m.timing.Interval)
	}
	m.elector.HandleNewLeader()
	if isSameFence {
		m.resign(groups...)
	} else {
		m.resign()
	}
	if previous == nil {
		m.informedAt = wakeup.Never
	} else if state.Fence != previous.Fence {
		m.informedAt, m.fenceChangedAt = wakeup.Never, n.timer.Now
	}
	m.timing = state.Mesh.ApplyTiming(n.Deployment.Timing)
	m.groups, m.peers = groups, nil
	for _, g := range groups {
		g.RaiseFence(state.Fence)
	}
	for _, node := range state.Mesh.GetReplicas() {
		if p := n.findPeer(node); p != nil {
			m.peers = append(m.peers, p)
		}
	}
	if n.isSelf(m.getRecordedLeader()) {
		if !isSameFence {
			n.stats.Leaderships++
			m.logger.Info("leading", "fence", state.Fence)
		}
		m.leader = newLeader(m)
	}
}

// resign ends this node's collection, and its replication of all groups but retained.
func (m *mesh) resign(retained ...*group) {
	if m.leader != nil {
		m.leaderStatus, m.leaderStatusAt, m.leader = m.leader.getStatus(), m.node.timer.Now, nil
		for _, g := range m.groups {
			if !slices.Contains(retained, g) {
				g.Resign()
			}
		}
	}
}

// hasNewerLeader reports whether a reachable peer still claims a fence that the center has yet to confirm to this node.
func (m *mesh) hasNewerLeader() bool {
	if m.leaderStatus.GetFence() <= m.state.Fence {
		return false
	}
	p := m.node.findPeer(m.statusSender)
	return p.IsReachable() && slices.Contains(p.Heartbeat.Meshes, m.leaderStatus)
}

// findLeader returns the peer that leads, or nil. A node that is cut off from the center learns of a
// new leader only from its heartbeats.
func (m *mesh) findLeader() *peer.Peer {
	if m.hasNewerLeader() {
		return m.node.findPeer(m.statusSender)
	} else if recorded := m.getRecordedLeader(); recorded != nil {
		return m.node.findPeer(recorded.Node)
	}
	return nil
}

func (m *mesh) handleStatus(sender uint32, status *rpc.LeaderStatus) {
	if status.Fence > m.state.Fence {
		m.node.center.RequestPoll()
	}
	if status.Fence >= m.state.Fence {
		m.leaderStatus, m.leaderStatusAt, m.statusSender = status, m.node.timer.Now, sender
	}
}

// advance does whatever the mesh's state calls for.
func (m *mesh) advance() {
	n := m.node
	m.operations.ExpireRetries()
	openInterval := m.timing.IntervalAt(n.center.GetTime())
	for _, g := range m.groups {
		g.updateFilter(openInterval)
		g.advance()
	}
	closeAt := m.timing.CloseTime(openInterval).Sub(n.center.GetOrigin())
	if m.leader != nil {
		m.leader.advance()
	} else {
		m.monitorLeader()
	}
	// A total waits for the detection of a failed leader, and hardly ever for a follower's.
	switch {
	case m.isCollecting():
		m.heartbeatPeriod = n.delays.Heartbeat
		n.scheduleFlush(n.delays.Heartbeat)
	case m.leader == nil && !m.leaderStatus.GetIdle():
		m.heartbeatPeriod = 2 * n.delays.StallTimeout
	default:
		m.heartbeatPeriod = min(max(closeAt-n.timer.Now, 0), n.center.AlignDelay(n.delays.IdlePeriod)) +
			n.delays.Heartbeat
	}
}

// monitorLeader asks for the leadership if package leadership says so.
func (m *mesh) monitorLeader() {
	n := m.node
	if n.center.IsUnreachable() {
		m.elector.HandleNewLeader()
		m.minorityLeaderSince = wakeup.Never
		return
	}
	observation := leadership.Observation{
		Leader: m.classifyLeader(), HasMajority: m.reachesMajority(), Rank: m.getRank(),
	}
	observation.IsReadyPrimary = m.state.Mesh.Replicas[0] == n.Node && m.isJoined() && !m.isFailbackToMinority()
	if m.confirmMinorityLeader() {
		observation.Leader = leadership.LeaderFailed
	}
	if observation.Leader == leadership.LeaderWorking && m.isLeaderUnmonitored() {
		// It may have the center, and take the mesh back for the same reason. A majority with the center excludes
		// that, because any other such majority has a replica that reaches this node.
		observation.Leader, observation.HasMajority = leadership.LeaderFailed, m.isMajority(hasCenter)
	}
	if !observation.HasMajority {
		observation.HasOverdueTotal = m.pollOverdueTotals()
	}
	config := leadership.Config{
		RankDelay: n.delays.StallTimeout/2 + 2*n.center.GetRoundTrip(), HoldTime: m.timing.Cutoff / 4,
	}
	if claimAt := m.elector.Observe(n.timer.Now, config, observation); claimAt > n.timer.Now {
		n.timer.WakeBy(claimAt)
	} else {
		m.requestLead(nil)
	}
}

func (m *mesh) classifyLeader() leadership.Leader {
	n, recorded := m.node, m.getRecordedLeader()
	if recorded == nil {
		return leadership.LeaderNone
	}
	switch p := n.findPeer(recorded.Node); {
	case p == nil || p.GetRegisteredIncarnation() > recorded.Incarnation:
		return leadership.LeaderNone
	case !p.IsReachable():
		// If only this node's link is broken, the leader would take the mesh back for the same reason.
		if !slices.ContainsFunc(m.peers, func(other *peer.Peer) bool { return other.Reaches(p.Node) }) {
			return leadership.LeaderFailed
		}
	case p.Heartbeat.CenterUnreachable:
		// After an outage of the center, the leader may just not have retried yet.
		if !n.center.HasJustRecovered() {
			return leadership.LeaderFailed
		}
	case m.leaderStatus.GetIdle() && m.leaderStatus.Fence == m.state.Fence:
		return leadership.LeaderIdle
	}
	return leadership.LeaderWorking
}

// getRank returns the number of preferred replicas that should get to ask first. Before the
// first leader, that includes those that may still be starting.
func (m *mesh) getRank() (rank int) {
	replicas := m.state.Mesh.Replicas
	for _, node := range replicas[:max(slices.Index(replicas, m.node.Node), 0)] {
		if p := m.node.findPeer(node); m.getRecordedLeader() == nil || hasCenter(p) {
			rank++
		}
	}
	return rank
}

// hasCenter reports whether p is reachable and reaches the center.
func hasCenter(p *peer.Peer) bool { return p.IsReachable() && !p.Heartbeat.CenterUnreachable }

func (m *mesh) reachesMajority() bool { return m.isMajority((*peer.Peer).IsReachable) }

// isMajority reports whether this node and the peers for which isCounted holds are a majority of the replicas.
func (m *mesh) isMajority(isCounted func(*peer.Peer) bool) bool {
	count := 1
	for _, p := range m.peers {
		if isCounted(p) {
			count++
		}
	}
	return 2*count > len(m.state.Mesh.Replicas)
}

// isJoined reports whether this node leads, or has the records of the leader.
func (m *mesh) isJoined() bool {
	if m.leader != nil {
		return true
	}
	return m.leaderStatus.GetFence() == m.state.Fence && slices.ContainsFunc(m.leaderStatus.GetMembers(), m.node.isSelf)
}

// requestLead asks the center to name this node as the leader, and synced as its members.
func (m *mesh) requestLead(synced []*rpc.Member) {
	m.operations.Request(centerclient.Key{Kind: centerclient.Lead}, func() *rpc.Operation {
		members := append([]*rpc.Member{{Node: m.node.Node, Incarnation: m.node.center.GetIncarnation()}}, synced...)
		lead := &rpc.Lead{Mesh: m.getNumber(), Fence: m.state.Fence, Members: members}
		return &rpc.Operation{Kind: &rpc.Operation_Lead{Lead: lead}}
	}, func(*rpc.Result) {})
}
