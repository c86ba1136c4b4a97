package leadership

// Each action changes s, or leaves it unchanged if the action is not enabled.

func (m Model) grantLeadership(s *state, node int) {
	if int(s.termCount) >= m.TermCount {
		return
	}
	if m.Weakening != KeepFenceForNewLeader || s.fence == 0 {
		s.fence++
	}
	s.resignTerms(node)
	s.terms[s.termCount] = term{leader: uint8(node), fence: s.fence, isActive: true, merged: 1 << node}
	s.termCount++
	s.replicas[node].fence, s.replicas[node].followedTerm = s.fence, s.termCount
}

func (m Model) commitProposal(s *state, index int) {
	t := &s.terms[index]
	if t.proposal == undecided || index < int(s.firstValidTerm) ||
		t.fence != s.fence && m.Weakening != FreezeUnderOldFence ||
		s.decision != undecided && (m.Weakening != AcceptSecondFreeze || s.decision == held) {
		return
	}
	s.decision, s.hasOmittedReceipt = t.proposal, t.omitsReceipt
	s.committed |= 1 << t.proposal
}

// restoreCenter restores a backup from before the first term. The replicas need not
// notice: an earlier leader keeps sending.
func (m Model) restoreCenter(s *state) {
	if !m.AllowsRestore || s.isRestored {
		return
	}
	s.isRestored, s.firstValidTerm, s.decision = true, s.termCount, undecided
	if s.fence++; m.Weakening == KeepFenceInRestore {
		s.fence = 0
	}
	if s.isClosed && m.Weakening != RestoreWithoutHold {
		s.decision = held
	}
}

// sendAck may be done by any node, at any time after its read of the center.
func (m Model) sendAck(s *state) {
	switch {
	case s.decision == held && m.Weakening == AckHeldAsWithheld:
		s.acked |= 1 << withheld
	case s.decision != held && s.decision != undecided:
		s.acked |= 1 << s.decision
	}
}
