package gate

// Change is what a membership change does to the last node.
type Change int

// Each value is the difference in the number of voters.
const (
	RemoveVoter Change = iota - 1
	NoChange
	AddVoter
)

// stage identifies a membership by the number of changes that led to it.
type stage uint8

const (
	initial stage = iota
	changed
	confirmed
)

// countPermanentVoters counts the nodes that vote in every membership.
func (m Model) countPermanentVoters() int {
	return (m.getVoters(initial) & m.getVoters(changed)).countBits()
}

func (m Model) getVoters(membership stage) bitSet {
	if m.Change == AddVoter && membership == initial || m.Change == RemoveVoter && membership != initial {
		return 1<<(m.NodeCount-1) - 1
	}
	return 1<<m.NodeCount - 1
}

func (m Model) isMajority(nodes bitSet, membership stage) bool {
	voters := m.getVoters(membership)
	return (nodes & voters).countBits() > voters.countBits()/2
}

func (s *state) getStage(log bitSet) stage { return stage((log & s.changes).countBits()) }

func (s *state) findCommittedLog() bitSet { return s.leaderLogs[s.committed.findLastTerm()] }

// setLog also applies all but the last change, whose entry carries their commit index.
func (s *state) setLog(n *node, log bitSet) {
	n.log, n.applied = log, max(n.applied+1, s.getStage(log))-1
}

func (s *state) applyMembershipStep(n *node, action Action) bool {
	switch {
	case action == ProposeChange && n.role == leader && n.replies == 0 && n.applied < confirmed &&
		n.applied == s.getStage(s.leaderLogs[n.term]):
		s.changes |= 1 << n.term
	case action == ApplyChange && n.applied < s.getStage(n.log&s.findCommittedLog()):
		n.applied++
	case action == AssumeChange && n.phase != open && !n.pollsAll && !n.omitsVoter && n.replies == 0 &&
		n.roundStage < confirmed:
		n.roundStage++
	default:
		return false
	}
	return true
}

func (m Model) hasPendingChange(s *state, n *node, membership stage) bool {
	return s.getStage(n.log) > membership && !m.omits(NoPendingCheck)
}

// canOmit reports whether n may start a round that needs one reply less, namely that of voter.
func (m Model) canOmit(s *state, n *node, voter int) bool {
	voters := m.getVoters(n.roundStage)
	return n.phase != open && !n.pollsAll && !n.omitsVoter && n.replies == 0 && voters.contains(voter) &&
		(voters.countBits()%2 == 0 || m.omits(OmitOfOddCount)) &&
		(n.roundStage != changed || m.omits(NoConfirmation)) && !m.hasPendingChange(s, n, n.roundStage)
}

func (m Model) omitVoter(s *state, n *node, absent int) bool {
	if !m.canOmit(s, n, absent) {
		return false
	}
	n.pollsAll, n.omitsVoter, n.replies = true, true, 1<<absent
	return true
}

func (m Model) pollHalf(s *state, i int) bool {
	n := &s.nodes[i]
	if !m.canOmit(s, n, i) {
		return false
	}
	n.omitsVoter = true
	return true
}
