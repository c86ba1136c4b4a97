package core

// The restart gate. A node cannot tell whether its disk was rolled back, so at
// every start it recovers an upper bound on its earlier votes and
// acknowledgments from its peers. Invariants:
//
//  1. No node reaches term T+1 before a majority has persisted T. Pre-votes and
//     polls both keep this. So if M is the highest term in a complete round, the
//     node has acknowledged nothing after term M, and voted in none after M+1.
//  2. The floor comes from a round of peers that have persisted term M+1. They
//     accept no more entries from a leader that holds one of the node's old
//     acknowledgments, so every entry that those can commit is within the floor.
//  3. The node votes only after term M+1, and neither votes for nor stands with
//     a log behind the floor.
//
// models/gate checks these rules, and has a counterexample for each weakening.

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	pollTicks        = 2
	gateWarningTicks = 200
	// omitDelayTicks lets a running voter of another cluster be heard before a cold start omits it.
	omitDelayTicks = 20
)

type gatePhase int

const (
	phaseObserve gatePhase = iota // learning the highest term
	phaseFence                    // raising the peers to fenceTerm
	phaseCatchUp                  // following a leader, with a log behind the floor
	phaseOpen
)

type gate struct {
	phase gatePhase
	peers []uint32
	ticks int
	// membership is the latest one in any reply.
	membership *rpc.RaftMembership
	fenceTerm  uint64
	floor      Position

	// poll and replies are the current round.
	poll    *rpc.GatePoll
	replies map[uint32]*rpc.GateReply
	// sessions holds each voter's latest session from the earlier rounds.
	sessions map[uint32]uint64
	// clusters holds the cluster in each peer's latest message.
	clusters map[uint32]uint64
	// hasLoggedLoss is set once the node has logged that most voters are empty.
	hasLoggedLoss bool
}

func (g *gate) acceptsMessage(m *raftpb.Message) bool {
	if g.phase < phaseCatchUp {
		return false
	}
	if m.GetType() != raftpb.MsgVote && m.GetType() != raftpb.MsgPreVote {
		return true
	}
	candidate := Position{m.GetLogTerm(), m.GetIndex()}
	return m.GetTerm() > g.fenceTerm && (g.phase == phaseOpen || !candidate.IsBehind(g.floor))
}

// getJoinedMembership is GetMembership, but nil until an empty node has completed
// a round. The first reply may come from a node that predates a restore.
func (c *Core) getJoinedMembership() *rpc.RaftMembership {
	if c.membership == nil && c.gate.phase == phaseObserve {
		return nil
	}
	return c.GetMembership()
}

func (c *Core) startGate(peers []uint32) {
	c.gate.peers, c.gate.sessions, c.gate.clusters = peers, map[uint32]uint64{}, map[uint32]uint64{}
	c.startRound(0)
}

func (c *Core) startRound(minTerm uint64) {
	c.resetRound(minTerm)
	c.sendPolls()
}

func (c *Core) resetRound(minTerm uint64) {
	c.gate.poll = &rpc.GatePoll{Nonce: c.random.Uint64(), MinTerm: minTerm}
	c.gate.replies = map[uint32]*rpc.GateReply{}
}

// sendPolls includes peers that have replied, because their gates may have opened since.
func (c *Core) sendPolls() {
	nodes := slices.Clone(c.gate.peers)
	for _, member := range c.GetMembership().GetMembers() {
		nodes = append(nodes, member.Node)
	}
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if node != c.node {
			c.send(Message{To: node, Poll: c.gate.poll})
		}
	}
	c.handlePoll(c.node, c.gate.poll)
}

func (c *Core) tickGate() {
	g := &c.gate
	// Polls continue in phaseCatchUp while there is no leader: the floor may be
	// an uncommitted entry whose only copy has been lost since.
	if g.phase == phaseOpen || c.hasLeader() {
		return
	}
	g.ticks++
	if g.ticks%gateWarningTicks == 0 {
		c.logger.Warn("the restart gate is waiting for replies from a majority of voters that have caught up "+
			"(half of an even number), or from all voters (all but one of an even number); start a voter whose "+
			"machine is lost elsewhere, with an empty data directory",
			"replied", slices.Sorted(maps.Keys(g.replies)),
			"cluster_bootstrapped", c.GetMembership() != nil, "is_member", FindMember(c.GetMembership(), c.node) != nil)
	}
	if g.ticks%pollTicks == 0 {
		c.sendPolls()
	}
}

func (c *Core) handlePoll(from uint32, poll *rpc.GatePoll) {
	c.raiseTerm(poll.MinTerm)
	c.processReady()
	c.runWhenDurable(func() {
		last := c.log.getLastPosition()
		reply := &rpc.GateReply{
			Nonce: poll.Nonce, Session: c.session, Open: c.gate.phase == phaseOpen,
			Term: c.log.hardState.GetTerm(), LastTerm: last.Term, LastIndex: last.Index,
			Membership: c.getJoinedMembership(), PendingChangeIndex: c.log.findPendingChange(),
			HasCommitted: c.log.applied.GetTerm() > initialTerm,
		}
		if from == c.node {
			c.handleReply(from, reply)
		} else {
			c.send(Message{To: from, Reply: reply})
		}
	})
}

func (c *Core) handleReply(from uint32, reply *rpc.GateReply) {
	g := &c.gate
	if c.recordProbeReply(from, reply); g.phase == phaseOpen || reply.Nonce != g.poll.Nonce {
		return
	}
	if g.membership != nil && reply.Membership != nil && reply.Membership.Cluster != g.membership.Cluster {
		c.logForeignCluster(from, reply.Membership.Cluster)
		g.membership = nil
		clear(g.sessions)
		c.resetRound(g.poll.MinTerm)
		return
	}
	g.replies[from] = reply
	if reply.Membership.GetIndex() > g.membership.GetIndex() {
		g.membership = reply.Membership
	}
	if g.replies[c.node] != nil && FindMember(c.GetMembership(), c.node) != nil {
		c.evaluateRound()
	}
}

// evaluateRound completes the round if its replies intersect every quorum in a
// node that has lost nothing. A gated peer may have been rolled back too, so it
// counts only toward a cold start.
func (c *Core) evaluateRound() {
	g := &c.gate
	replies := []*rpc.GateReply{g.replies[c.node]}
	sessions := map[uint32]uint64{}
	voterCount, openCount, sameSessionCount, emptyDiskCount, foreignCount := 0, 0, 0, 0, 0
	for _, member := range c.GetMembership().GetMembers() {
		if !member.Voter {
			continue
		}
		voterCount++
		if reply := g.replies[member.Node]; reply != nil {
			replies = append(replies, reply)
			sessions[member.Node] = reply.Session
			if reply.Open {
				openCount++
			}
			if reply.Session == g.sessions[member.Node] {
				sameSessionCount++
			}
			if reply.LastIndex == 0 {
				emptyDiskCount++
			}
		} else if cluster := g.clusters[member.Node]; cluster != 0 && cluster != c.GetMembership().Cluster {
			foreignCount++ // A restore has replaced its disk.
		}
	}
	coldStartCount, lostDiskCount := voterCount, emptyDiskCount+foreignCount
	if foreignCount == 0 && isFirstStartOfRestore(replies) {
		lostDiskCount = 0
	}
	requiredOpenCount := voterCount/2 + 1
	if g.ticks >= omitDelayTicks && canOmitVoter(c.GetMembership(), voterCount, lostDiskCount, replies[1:]) {
		coldStartCount--
		// Half of an even number meets every quorum too, and is a majority with this node, as invariant 1 needs.
		// An empty node may belong to a restore, and must not complete a quorum of the superseded cluster.
		if FindMember(c.GetMembership(), c.node).GetVoter() && emptyDiskCount+foreignCount == 0 {
			requiredOpenCount--
		}
	}
	switch {
	case openCount >= requiredOpenCount:
		c.completeRound(replies)
	case emptyDiskCount > voterCount/2 && slices.ContainsFunc(replies, (*rpc.GateReply).GetHasCommitted):
		// The empty voters may have held the only copies of a committed entry.
		if !g.hasLoggedLoss {
			g.hasLoggedLoss = true
			c.logger.Error("most voters have empty data directories, so the others may lack confirmed outcomes; "+
				"stop all nodes, and use fogsum center backup-offline and fogsum center restore",
				"empty_count", emptyDiskCount, "voter_count", voterCount)
		}
	case sameSessionCount >= coldStartCount:
		c.completeRound(replies)
	case len(sessions) >= coldStartCount:
		// An entry could have moved to a peer that had already replied, from one
		// that then lost it. Two rounds with equal sessions exclude that.
		maps.Copy(g.sessions, sessions)
		c.startRound(g.poll.MinTerm)
	}
}

// isFirstStartOfRestore reports whether replies have the checkpoint of a restore, and no entry.
// Their empty disks have then lost nothing: within the tolerated faults, one reply would have any committed entry.
func isFirstStartOfRestore(replies []*rpc.GateReply) bool {
	hasEntry := func(reply *rpc.GateReply) bool { return reply.LastTerm > initialTerm }
	isRestored := func(reply *rpc.GateReply) bool { return reply.LastIndex > 1 } // A bootstrap has index 1.
	return !slices.ContainsFunc(replies, hasEntry) && slices.ContainsFunc(replies, isRestored)
}

// canOmitVoter reports whether a cold start is safe without one voter. A majority
// of an even voterCount outnumbers that voter and the tolerated rollbacks together.
//
// That needs every committed entry to be on a majority of these voters. Otherwise:
// A, B and C commit among five, F joins, A is absent, and B and C are rolled back.
// A pending change may have let a successor of membership commit in the same way.
func canOmitVoter(membership *rpc.RaftMembership, voterCount, lostDiskCount int, voterReplies []*rpc.GateReply) bool {
	if slices.ContainsFunc(voterReplies, func(reply *rpc.GateReply) bool {
		return reply.PendingChangeIndex > membership.Index
	}) {
		return false
	}
	return membership.Confirmed && voterCount > 2 && voterCount%2 == 0 && lostDiskCount <= (voterCount-1)/2
}

func (c *Core) completeRound(replies []*rpc.GateReply) {
	g := &c.gate
	lowestTerm, highestTerm := replies[0].Term, replies[0].Term
	var floor Position
	for _, reply := range replies {
		lowestTerm, highestTerm = min(lowestTerm, reply.Term), max(highestTerm, reply.Term)
		if last := (Position{reply.LastTerm, reply.LastIndex}); floor.IsBehind(last) {
			floor = last
		}
	}
	if g.phase == phaseObserve {
		g.phase, g.fenceTerm = phaseFence, highestTerm+1
	}
	switch {
	case lowestTerm < g.fenceTerm-1:
		c.startRound(g.fenceTerm - 1) // Invariant 1.
	case lowestTerm < g.fenceTerm:
		c.startRound(g.fenceTerm)
	default:
		g.phase, g.floor = phaseCatchUp, floor
		c.resetRound(g.fenceTerm)
		c.openGateIfCaughtUp()
	}
}

func (c *Core) openGateIfCaughtUp() {
	g := &c.gate
	if g.phase != phaseCatchUp || c.log.getLastPosition().IsBehind(g.floor) {
		return
	}
	g.phase = phaseOpen
	c.logger.Info("the restart gate is open", "fence_term", g.fenceTerm, "floor_index", g.floor.Index)
	if !c.hasLeader() {
		c.expediteElection(0)
	}
}
