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
	s.hasOmittedReceipt = t.omitsReceipt
	s.commitDecision(t.proposal)
}

func (s *state) commitDecision(d decision) {
	s.decision, s.isProvisional = d, false
	s.committed |= 1 << d
}

// storeCount withholds the total provisionally. It accepts the count of any term at any time,
// whichever reports its leader has, so the properties hold for every wrong or delayed count.
func (m Model) storeCount(s *state, index int) {
	if index >= int(s.termCount) || !s.isClosed || s.decision != undecided {
		return
	}
	if s.isProvisional = true; m.Weakening == FinalizeCount {
		s.commitDecision(withheld)
	}
}

// expireInterval follows the meter's eviction of its report, of which later reports are the evidence.
func (m Model) expireInterval(s *state) {
	if s.isClosed && s.decision == undecided {
		s.isEvicted = m.Weakening != ExpireByServerClock
		s.commitDecision(withheld)
	}
}

// restoreCenter restores a backup from before the first term. The replicas need not
// notice: an earlier leader keeps sending.
func (m Model) restoreCenter(s *state) {
	if !m.AllowsRestore || s.isRestored {
		return
	}
	s.isRestored, s.firstValidTerm, s.decision, s.isProvisional = true, s.termCount, undecided, false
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
	case s.decision == held && m.Weakening == AckHeldAsWithheld, s.isProvisional && m.Weakening == AckProvisional:
		s.acked |= 1 << withheld
	case s.decision != held && s.decision != undecided:
		s.acked |= 1 << s.decision
	}
}
