package node

// Behind a NAT, a leader that has merged no majority waits for the meters that may have an earlier leader's receipt.
// No such receipt is given once a majority knows the fence, which replicas also learn from the center.

import (
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/wakeup"
)

// HasFencedMajority implements collection.Source.
func (s *servedEpoch) HasFencedMajority() bool { return s.group.HasFencedMajority() }

// MayLackReceiptedReports implements collection.Source.
func (s *servedEpoch) MayLackReceiptedReports(interval uint32) bool {
	l := s.leader
	firstReportAt := l.collection.GetCloseTime(interval) - l.timing.SkewTolerance()
	return !s.group.HasFencedMajority() && l.mesh.informedAt > firstReportAt
}

// pollInformedMajority reads the center's records until they show that a majority knows the fence.
func (l *leader) pollInformedMajority() {
	if !l.collection.HasNAT || l.mesh.informedAt != wakeup.Never {
		return
	}
	for _, g := range l.mesh.groups {
		if !g.HasFencedMajority() {
			g.refreshState(l.timing.MaxBackoff())
			return
		}
	}
}

// isLoneLeaderWaiting reports whether another replica has taken over in a minority behind a NAT after interval closed,
// and can publish the next total on time. A further takeover would only restart its wait.
func (m *mesh) isLoneLeaderWaiting(interval uint32) bool {
	return m.state.Mesh.GetRadio().GetNat() && 2*len(m.state.Members) <= len(m.state.Mesh.Replicas) &&
		m.informedAt != wakeup.Never &&
		m.fenceChangedAt > max(m.timing.CloseTime(interval).Sub(m.node.center.GetOrigin()), 0)
}

// hasMinorityLeader reports whether this follower behind a NAT reaches a majority, and a leader that does not.
// That needs over three replicas.
func (m *mesh) hasMinorityLeader() bool {
	p := m.findLeader()
	return m.state.Mesh.GetRadio().GetNat() && p.IsReachable() && m.reachesMajority() && !m.isMajorityReachedBy(p)
}

// confirmMinorityLeader reports whether a majority has been heard while hasMinorityLeader held. Otherwise the leader
// may only have been the first to notice their failure.
func (m *mesh) confirmMinorityLeader() bool {
	n := m.node
	if !m.hasMinorityLeader() {
		m.minorityLeaderSince = wakeup.Never
		return false
	}
	m.minorityLeaderSince = max(min(m.minorityLeaderSince, n.timer.Now), m.fenceChangedAt)
	return m.isMajority(func(p *peer.Peer) bool {
		return p.IsReachable() && p.GetReceiveTime() > m.minorityLeaderSince+n.delays.Heartbeat+p.GetRoundTrip()
	})
}

// isFailbackToMinority reports whether confirmMinorityLeader would make the leader undo a takeover by this node.
func (m *mesh) isFailbackToMinority() bool {
	p := m.findLeader()
	return m.state.Mesh.GetRadio().GetNat() && !m.reachesMajority() && p.IsReachable() && m.isMajorityReachedBy(p)
}

// isMajorityReachedBy requires that p is reachable.
func (m *mesh) isMajorityReachedBy(p *peer.Peer) bool {
	return m.isMajority(func(other *peer.Peer) bool { return other == p || p.Reaches(other.Node) })
}
