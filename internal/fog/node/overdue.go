package node

// A follower without a majority judges its leader by what the center has received from that leader.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// pollOverdueTotals keeps the groups' states fresh, and reports whether one was read after a deadline and lacks that
// outcome. A count or a freeze suffices if the leader has a majority without this node: that total waits for meters.
func (m *mesh) pollOverdueTotals() (found bool) {
	for _, g := range m.groups {
		g.refreshState(m.timing.Cutoff / 4)
		overdue := m.timing.IntervalAt(m.node.clock.origin.Add(g.stateReadAt-m.timing.Deadline)) - 1
		hasProgress := g.lastCountedInterval >= overdue || g.state.IsFrozen(overdue)
		if g.config != nil && !g.state.IsSettled(overdue) && (!hasProgress || !m.hasRecordedMajorityWithoutSelf()) {
			found = true
		}
	}
	return found
}

// hasRecordedMajorityWithoutSelf reports whether the leader still had a majority after it had lost this node.
func (m *mesh) hasRecordedMajorityWithoutSelf() bool {
	return 2*len(m.state.Members) > len(m.state.Mesh.Replicas) &&
		!slices.ContainsFunc(m.state.Members, func(member *rpc.Member) bool { return member.Node == m.node.Node })
}
