package node

// A follower without a majority judges its leader by what the center has received from that leader.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/peer"
)

// pollOverdueTotals keeps the groups' states fresh, and reports whether one was read after a deadline and lacks that
// outcome for a reason that a takeover may remove.
func (m *mesh) pollOverdueTotals() (found bool) {
	for _, g := range m.groups {
		g.refreshState(m.timing.Cutoff / 4)
		overdue := m.timing.IntervalAt(m.node.center.GetOrigin().Add(g.stateReadAt-m.timing.Deadline)) - 1
		found = found || g.config != nil && !g.state.IsSettled(overdue) && !m.isLoneLeaderWaiting(overdue)
	}
	return found
}

// isLeaderUnmonitored reports whether neither this node nor a peer with the center reaches the recorded leader.
func (m *mesh) isLeaderUnmonitored() bool {
	node := m.getRecordedLeader().GetNode()
	isMonitor := func(p *peer.Peer) bool { return p.Reaches(node) && !p.Heartbeat.CenterUnreachable }
	return !m.node.findPeer(node).IsReachable() && !slices.ContainsFunc(m.peers, isMonitor)
}
