package node

// Behind a NAT, a leader that has merged no majority waits for the meters that may have an earlier leader's receipt.
// No such receipt is given once a majority knows the fence, which replicas also learn from the center.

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
	if !l.collection.HasNAT || l.mesh.informedAt != never {
		return
	}
	for _, g := range l.mesh.groups {
		if !g.HasFencedMajority() {
			g.refreshState(l.timing.MaxBackoff())
			return
		}
	}
}

// isLoneLeaderWaiting reports whether another replica has taken over alone behind a NAT after interval closed, and
// can publish the next total on time. A further takeover would only restart its wait.
func (m *mesh) isLoneLeaderWaiting(interval uint32) bool {
	return m.state.Mesh.GetRadio().GetNat() && len(m.state.Members) == 1 && m.informedAt != never &&
		m.fenceChangedAt > max(m.timing.CloseTime(interval).Sub(m.node.clock.origin), 0)
}
