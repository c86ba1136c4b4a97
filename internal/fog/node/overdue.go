package node

// A follower without a majority judges its leader by what the center has received from that leader.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// pollOverdueTotals keeps the groups' states fresh, and reports whether one was read after a deadline and lacks that
// outcome for a reason that a takeover may remove.
func (m *mesh) pollOverdueTotals() (found bool) {
	for _, g := range m.groups {
		g.refreshState(m.timing.Cutoff / 4)
		overdue := m.timing.IntervalAt(m.node.clock.origin.Add(g.stateReadAt-m.timing.Deadline)) - 1
		found = found || g.config != nil && !g.state.IsSettled(overdue) && !g.awaitsMeters(overdue)
	}
	return found
}

// awaitsMeters reports whether the center's records show why a working leader has no outcome for interval.
func (g *group) awaitsMeters(interval uint32) bool {
	hasProgress := g.lastCountedInterval >= interval || g.state.IsFrozen(interval)
	return hasProgress && g.mesh.hasRecordedMajorityWithoutSelf() || g.mesh.isLoneLeaderWaiting(interval)
}

// hasRecordedMajorityWithoutSelf reports whether the leader still had a majority after it had lost this node.
func (m *mesh) hasRecordedMajorityWithoutSelf() bool {
	return 2*len(m.state.Members) > len(m.state.Mesh.Replicas) &&
		!slices.ContainsFunc(m.state.Members, func(member *rpc.Member) bool { return member.Node == m.node.Node })
}

// isLeaderUnmonitored reports whether neither this node nor a peer with the center reaches the recorded leader.
func (m *mesh) isLeaderUnmonitored() bool {
	node := m.getRecordedLeader().GetNode()
	isMonitor := func(p *peer.Peer) bool { return p.Reaches(node) && !p.Heartbeat.CenterUnreachable }
	return !m.node.findPeer(node).IsReachable() && !slices.ContainsFunc(m.peers, isMonitor)
}
