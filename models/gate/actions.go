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
	}[s.Action]
}

// listSteps returns every step that may be enabled in some state.
func (m Model) listSteps() (steps []Step) {
	for i := range m.NodeCount {
		for _, action := range []Action{Campaign, Commit, Restart, PollAll, CompleteRound} {
			steps = append(steps, Step{Action: action, Node: i})
		}
		for peer := range m.NodeCount {
			if peer != i {
				steps = append(steps, Step{Action: GetVote, Node: i, Peer: peer},
					Step{Action: GetReply, Node: i, Peer: peer})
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

func (m Model) isMajority(count int) bool { return count > m.NodeCount/2 }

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
		return m.getReply(s, n, step.Peer)
	case CompleteRound:
		return m.completeRound(n)
	case Commit:
		if n.role != leader || !m.isMajority(n.replies.countBits()) {
			return false
		}
		// A leader that has committed is indistinguishable from a follower.
		s.committed, n.role, n.replies = s.committed|1<<n.term, follower, 0
	case LearnTerm:
		if step.Term <= n.term || m.countHolders(s, step.Term) == 0 {
			return false
		}
		n.raiseTerm(step.Term)
	case PollAll:
		if n.phase == open || n.pollsAll || n.replies != 0 {
			return false
		}
		n.pollsAll = true
	}
	return true
}

// countHolders counts the nodes that have ever reached term.
func (m Model) countHolders(s *state, term uint8) int {
	return m.countNodes(s, func(n *node) bool { return n.peakTerm >= term })
}

func (m Model) startCampaign(s *state, i int) bool {
	n := &s.nodes[i]
	if n.phase != open || n.term == m.MaxTerm || s.campaignCount == m.MaxCampaigns ||
		!m.omits(NoPreVoteTerm) && !m.isMajority(m.countHolders(s, n.term)) {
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
	if n.replies |= 1 << peer; m.isMajority(n.replies.countBits()) {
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
		n.log = s.leaderLogs[step.LastTerm]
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
		if m.isMajority(othersRolledBack+1) || step.Term > n.peakTerm ||
			step.LastTerm > 0 && s.leaderLogs[step.LastTerm] == 0 {
			return false
		}
		n.term, n.voted, n.log, n.rolledBack = step.Term, false, s.leaderLogs[step.LastTerm], true
	}
	s.restartCount++
	*n = node{term: n.term, peakTerm: n.peakTerm, voted: n.voted, log: n.log, rolledBack: n.rolledBack, phase: observe}
	if m.omits(NoGate) {
		n.phase = open
	}
	for i := range m.NodeCount {
		if other := &s.nodes[i]; other.pollsAll && !other.replies.contains(step.Node) && !m.omits(NoSessions) {
			other.resetRound()
		}
	}
	return true
}

func (m Model) getReply(s *state, n *node, peer int) bool {
	p := &s.nodes[peer]
	if n.phase == open || n.replies.contains(peer) || m.isRoundComplete(n) ||
		p.phase != open && !n.pollsAll && !m.omits(CountGatedPeers) {
		return false
	}
	value := p.term
	if n.phase != observe {
		// The leveling round has to precede the fence.
		if !m.omits(NoFence) && !m.isMajority(m.countHolders(s, n.fenceTerm-1)) {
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

func (m Model) isRoundComplete(n *node) bool {
	if n.pollsAll {
		return n.replies.countBits() == m.NodeCount-1
	}
	return m.isMajority(n.replies.countBits())
}

func (m Model) completeRound(n *node) bool {
	if n.phase == open || !m.isRoundComplete(n) {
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
