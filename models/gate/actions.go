package gate

import "fmt"

// Action is the kind of a Step.
type Action uint8

// The subject of each action is Step.Node.
const (
	Campaign Action = iota
	GetVote
	Append
	Commit
	LearnTerm
	Restart
	RollBack
	PollAll
	GetReply
	CompleteRound
	OmitVoter
	PollHalf
	ProposeChange
	ApplyChange
	AssumeChange
)

// Step is one transition. Unused fields are zero.
type Step struct {
	Action     Action
	Node, Peer int
	// Term is the leader's for Append, and the new one for LearnTerm and RollBack.
	Term uint8
	// LastTerm is the last entry that Append delivers or RollBack keeps.
	LastTerm uint8
}

func (s Step) String() string {
	return fmt.Sprintf("node %d ", s.Node) + [...]string{
		Campaign:      "campaigns",
		GetVote:       fmt.Sprintf("gets the vote of node %d", s.Peer),
		Append:        fmt.Sprintf("appends up to entry %d from the leader of term %d", s.LastTerm, s.Term),
		Commit:        "commits its entry",
		LearnTerm:     fmt.Sprintf("learns term %d", s.Term),
		Restart:       "restarts with its disk intact",
		RollBack:      fmt.Sprintf("restarts with term %d and last entry %d", s.Term, s.LastTerm),
		PollAll:       "starts a round of all voters",
		GetReply:      fmt.Sprintf("gets a gate reply from node %d", s.Peer),
		CompleteRound: "completes a gate round",
		OmitVoter:     fmt.Sprintf("starts a round of all voters but node %d", s.Peer),
		PollHalf:      "starts a round of half of the voters, which must be open",
		ProposeChange: "makes its entry a membership change",
		ApplyChange:   "applies a membership change",
		AssumeChange:  "runs its round with the next membership",
	}[s.Action]
}

// listSteps returns every step that may be enabled in some state.
func (m Model) listSteps() (steps []Step) {
	for i := range m.NodeCount {
		for _, action := range []Action{Campaign, Commit, Restart, PollAll, PollHalf, CompleteRound} {
			steps = append(steps, Step{Action: action, Node: i})
		}
		if m.Change != NoChange {
			for _, action := range []Action{ProposeChange, ApplyChange, AssumeChange} {
				steps = append(steps, Step{Action: action, Node: i})
			}
		}
		for peer := range m.NodeCount {
			if peer != i {
				steps = append(steps, Step{Action: GetVote, Node: i, Peer: peer},
					Step{Action: GetReply, Node: i, Peer: peer}, Step{Action: OmitVoter, Node: i, Peer: peer})
			}
		}
		for term := range m.MaxTerm + 1 {
			steps = append(steps, Step{Action: LearnTerm, Node: i, Term: term})
			for last := range term + 1 {
				steps = append(steps, Step{Append, i, 0, term, last}, Step{RollBack, i, 0, term, last})
			}
		}
	}
	return steps
}

func (m Model) omits(rule Weakening) bool { return m.Weakening&rule != 0 }

func (m Model) countNodes(s *state, matches func(*node) bool) (count int) {
	for i := range m.NodeCount {
		if matches(&s.nodes[i]) {
			count++
		}
	}
	return count
}

// applyStep reports whether step is enabled, and changes s only if it is.
func (m Model) applyStep(s *state, step Step) bool {
	n := &s.nodes[step.Node]
	switch step.Action {
	case Campaign:
		return m.startCampaign(s, step.Node)
	case GetVote:
		return m.getVote(s, n, step.Peer)
	case Append:
		return m.appendEntries(s, step)
	case Restart, RollBack:
		return m.restartNode(s, step)
	case GetReply:
		return m.getReply(s, step.Node, step.Peer)
	case CompleteRound:
		return m.completeRound(s, step.Node)
	case OmitVoter:
		return m.omitVoter(s, n, step.Peer)
	case PollHalf:
		return m.pollHalf(s, step.Node)
	case ProposeChange, ApplyChange, AssumeChange:
		return s.applyMembershipStep(n, step.Action)
	case Commit:
		if n.role != leader || !m.isMajority(n.replies, n.applied) {
			return false
		}
		// A leader that has committed is indistinguishable from a follower.
		s.committed, n.role, n.replies = s.committed|1<<n.term, follower, 0
	case LearnTerm:
		if step.Term <= n.term || s.findHolders(step.Term) == 0 {
			return false
		}
		n.raiseTerm(step.Term)
	case PollAll:
		if n.phase == open || n.pollsAll || n.omitsVoter || n.replies != 0 {
			return false
		}
		n.pollsAll = true
	}
	return true
}

// findHolders returns the nodes that have ever reached term.
func (s *state) findHolders(term uint8) (holders bitSet) {
	for i := range s.nodes {
		if s.nodes[i].peakTerm >= term {
			holders |= 1 << i
		}
	}
	return holders
}

func (m Model) startCampaign(s *state, i int) bool {
	n := &s.nodes[i]
	if n.phase != open || n.term == m.MaxTerm || s.campaignCount == m.MaxCampaigns ||
		!m.getVoters(n.applied).contains(i) ||
		!m.omits(NoPreVoteTerm) && !m.isMajority(s.findHolders(n.term), n.applied) {
		return false
	}
	s.campaignCount++
	n.raiseTerm(n.term + 1)
	n.role, n.voted, n.replies = candidate, true, 1<<i
	return true
}

func (m Model) getVote(s *state, n *node, peer int) bool {
	voter := &s.nodes[peer]
	if n.role != candidate || voter.phase > catchUp || voter.term > n.term || voter.term == n.term && voter.voted ||
		n.log.findLastTerm() < max(voter.log.findLastTerm(), voter.floor) {
		return false
	}
	voter.raiseTerm(n.term)
	voter.voted = true
	if n.replies |= 1 << peer; m.isMajority(n.replies, n.applied) {
		// The leader's own append is a separate step, as with asynchronous storage.
		s.hasTwoLeaders = s.leaderLogs[n.term] != 0
		s.leaderLogs[n.term], n.role, n.replies = n.log|1<<n.term, leader, 0
	}
	return true
}

func (m Model) appendEntries(s *state, step Step) bool {
	n := &s.nodes[step.Node]
	if n.phase > catchUp || n.term > step.Term || !s.leaderLogs[step.Term].contains(int(step.LastTerm)) {
		return false
	}
	n.raiseTerm(step.Term)
	if n.role == candidate {
		n.role, n.replies = follower, 0
	}
	if !n.log.contains(int(step.LastTerm)) {
		s.setLog(n, s.leaderLogs[step.LastTerm])
	}
	for i := range m.NodeCount {
		if l := &s.nodes[i]; l.role == leader && l.term == step.Term && step.LastTerm == step.Term {
			l.replies |= 1 << step.Node
		}
	}
	n.openGateIfCaughtUp()
	return true
}

func (m Model) restartNode(s *state, step Step) bool {
	n := &s.nodes[step.Node]
	if s.restartCount == m.MaxRestarts {
		return false
	}
	if step.Action == RollBack {
		othersRolledBack := m.countNodes(s, func(other *node) bool { return other != n && other.rolledBack })
		if othersRolledBack >= (m.countPermanentVoters()-1)/2 || step.Term > n.peakTerm ||
			step.LastTerm > 0 && s.leaderLogs[step.LastTerm] == 0 {
			return false
		}
		n.term, n.voted, n.applied, n.rolledBack = step.Term, false, initial, true
		s.setLog(n, s.leaderLogs[step.LastTerm])
	}
	s.restartCount++
	*n = node{
		term: n.term, peakTerm: n.peakTerm, voted: n.voted, log: n.log, applied: n.applied,
		rolledBack: n.rolledBack, phase: observe,
	}
	if m.omits(NoGate) {
		n.phase = open
	}
	for i := range m.NodeCount {
		if other := &s.nodes[i]; other.pollsAll && !other.replies.contains(step.Node) &&
			m.getVoters(other.roundStage).contains(step.Node) && !m.omits(NoSessions) {
			other.resetRound()
		}
	}
	return true
}

func (m Model) getReply(s *state, i, peer int) bool {
	n, p := &s.nodes[i], &s.nodes[peer]
	if n.phase == open || n.replies.contains(peer) || m.isRoundComplete(n, i) ||
		!m.getVoters(n.roundStage).contains(peer) || p.applied > n.roundStage ||
		n.omitsVoter && m.hasPendingChange(s, p, n.roundStage) ||
		p.phase != open && !n.pollsAll && !m.omits(CountGatedPeers) {
		return false
	}
	value := p.term
	if n.phase != observe {
		// The leveling round has to precede the fence.
		if !m.omits(NoFence) && !m.isMajority(s.findHolders(n.fenceTerm-1), n.roundStage) {
			return false
		}
		n.raiseTerm(n.fenceTerm)
		if !m.omits(NoFence) {
			p.raiseTerm(n.fenceTerm)
		}
		value = p.log.findLastTerm()
	}
	n.replies, n.highestReply = n.replies|1<<peer, max(n.highestReply, value)
	return true
}

func (m Model) isRoundComplete(n *node, i int) bool {
	if n.pollsAll {
		return m.getVoters(n.roundStage)&^(n.replies|1<<i) == 0
	}
	if n.omitsVoter {
		return m.isMajority(n.replies|1<<i, n.roundStage)
	}
	return m.isMajority(n.replies, n.roundStage)
}

func (m Model) completeRound(s *state, i int) bool {
	n := &s.nodes[i]
	if n.phase == open || !m.isRoundComplete(n, i) || n.roundStage < n.applied ||
		n.roundStage > s.getStage(s.findCommittedLog()) {
		return false
	}
	if n.phase == observe {
		fenceTerm := max(n.highestReply, n.term) + 1
		if fenceTerm > m.MaxTerm {
			return false
		}
		n.phase, n.fenceTerm = fence, fenceTerm
	} else {
		// Refusing to vote in the fence term is equivalent to having voted in it.
		n.voted = n.voted || n.term == n.fenceTerm && !m.omits(VoteInFenceTerm)
		if n.phase = catchUp; !m.omits(NoFloor) {
			n.floor = n.highestReply
		}
	}
	n.resetRound()
	n.openGateIfCaughtUp()
	return true
}

func (n *node) openGateIfCaughtUp() {
	if n.phase == catchUp && n.log.findLastTerm() >= n.floor {
		n.phase, n.rolledBack, n.fenceTerm, n.floor = open, false, 0, 0
		n.resetRound()
	}
}
