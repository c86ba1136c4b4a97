package leadership

import "slices"

func (m Model) findViolation(s *state) Property {
	switch {
	case s.committed.countElements() > 1:
		return Finality
	case s.committed != 0 && s.acked&^s.committed != 0:
		return TrueAcks
	case s.isReceipted && m.isMajority(m.listAllReplicas()&^s.damaged) &&
		!slices.ContainsFunc(s.replicas[:], func(r replica) bool { return r.isOnDisk }):
		return DurableReceipts
	case s.committed.contains(int(withheld)) && !s.isEvicted:
		return NoLostTotal
	case s.hasOmittedReceipt:
		return IncludedReceipts
	}
	for node := range m.ReplicaCount {
		if !m.canDecideAlone(*s, node) {
			return Progress
		}
	}
	return ""
}

// canDecideAlone reports whether the interval is decided or evicted, or else whether node can have
// the report of a live meter included without a step of another replica.
func (m Model) canDecideAlone(s state, node int) bool {
	if s.decision != undecided || s.isEvicted {
		return true
	}
	// The new term takes the index of an old one, so that the bound does not apply.
	s.isClosed, s.termCount, s.firstValidTerm = true, 0, 0
	m.grantLeadership(&s, node)
	m.receiveReport(&s, 0)
	m.proposeFreeze(&s, 0)
	m.commitProposal(&s, 0)
	return s.decision == included
}
