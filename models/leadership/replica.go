package leadership

// resignTerms ends the terms that node leads. Their proposals stay in transit.
func (s *state) resignTerms(node int) {
	for index, t := range s.terms {
		if t.isActive && int(t.leader) == node {
			s.terms[index] = term{fence: t.fence, proposal: t.proposal, omitsReceipt: t.omitsReceipt}
		}
	}
}

// restartReplica is a power loss. The replica then registers, and learns the fence.
func (m Model) restartReplica(s *state, node int) {
	if int(s.restartCount) >= m.RestartCount {
		return
	}
	s.restartCount++
	s.resignTerms(node)
	r := &s.replicas[node]
	*r = replica{isInMemory: r.isOnDisk, isOnDisk: r.isOnDisk}
	if m.Weakening != ForgetFenceInRestart {
		r.fence = s.fence
	}
	for index := range s.terms {
		s.terms[index].stored &^= 1 << node
	}
}

func (m Model) loseDisk(s *state, node int) {
	if int(s.restartCount) < m.RestartCount && int(s.diskLossCount) < m.DiskLossCount {
		s.diskLossCount++
		s.damaged |= 1 << node
		s.replicas[node].isOnDisk = false
		m.restartReplica(s, node)
	}
}

func (m Model) syncDisk(s *state, node int) { s.replicas[node].isOnDisk = s.replicas[node].isInMemory }

func (m Model) receiveReport(s *state, index int) {
	if t := &s.terms[index]; t.isActive && s.isClosed && !s.isEvicted {
		s.replicas[t.leader].isInMemory = true
	}
}

func (m Model) answerSync(s *state, index, node int) {
	t, r := &s.terms[index], &s.replicas[node]
	if !t.isActive || int(t.leader) == node || t.fence < r.fence && m.Weakening != SyncUnderOldFence {
		return
	}
	if m.Weakening != KeepLeadingAfterSync {
		s.resignTerms(node)
	}
	r.fence, r.followedTerm = t.fence, uint8(index+1)
	if !t.merged.contains(node) || r.isInMemory {
		t.replied |= 1 << node
	}
	if r.isInMemory {
		t.repliedWithReport |= 1 << node
	}
}

func (m Model) mergeReply(s *state, index, node int) {
	if t := &s.terms[index]; t.replied.contains(node) {
		leader := &s.replicas[t.leader]
		leader.isInMemory = leader.isInMemory || t.repliedWithReport.contains(node)
		t.merged |= 1 << node
		t.replied &^= 1 << node
		t.repliedWithReport &^= 1 << node
	}
}

func (m Model) acceptAppend(s *state, index, node int) {
	t, r := &s.terms[index], &s.replicas[node]
	if t.merged.contains(node) && s.replicas[t.leader].isInMemory &&
		(int(r.followedTerm) == index+1 || int(t.leader) == node || m.Weakening == AppendFromOldLeader) {
		r.isInMemory = true
		t.stored |= 1 << node
	}
}

// confirmAppend is enabled also after the replica has turned to a later leader.
func (m Model) confirmAppend(s *state, index, node int) {
	if t := &s.terms[index]; t.stored.contains(node) &&
		(s.replicas[node].isOnDisk || m.Weakening == ReceiptBeforeFsync) {
		t.confirmed |= 1 << node
	}
}

func (m Model) sendReceipt(s *state, index int) {
	if confirmed := s.terms[index].confirmed; m.isMajority(confirmed) ||
		confirmed != 0 && m.Weakening == ReceiptFromMinority {
		s.isReceipted = true
		if m.Weakening == AckWithReceipt {
			s.acked |= 1 << included
		}
	}
}

// proposeFreeze seals the interval. The leader waits for the reply of each replica that
// it reaches, so those that it has not merged are the unreachable ones.
func (m Model) proposeFreeze(s *state, index int) {
	t := &s.terms[index]
	if !s.canPropose(t) || m.Weakening == FreezeOnlyWithMajority && !m.isMajority(t.merged) {
		return
	}
	reachable := t.merged
	if m.Weakening == SealBeforeMerge || m.Weakening == MergeOnlyMajority && m.isMajority(t.merged) {
		reachable = m.listAllReplicas()
	}
	t.proposal = included
	if !s.replicas[t.leader].isInMemory {
		t.proposal, t.omitsReceipt = excluded, s.isReceipted && m.isMajority(reachable&^s.damaged)
	}
	if m.Weakening == AckOwnProposal {
		s.acked |= 1 << t.proposal
	}
}

func (s *state) canPropose(t *term) bool { return t.isActive && s.isClosed && t.proposal == undecided }
