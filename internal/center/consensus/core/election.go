package core

// The library draws election timeouts from a global random source, so only a
// leader's library instance is ticked. Other nodes use the seeded timer here.
// No safety property depends on any of these timeouts.

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	heartbeatTicks = 2
	// leaderTimeoutTicks without a message make a follower grant pre-votes.
	leaderTimeoutTicks = 16
	// electionJitterTicks bounds the random part of the delay after a failed election.
	electionJitterTicks = 6
	checkQuorumTicks    = 20
	// staggerTicks separates the campaigns of nodes that lose a leader together.
	staggerTicks = 2
	// diskTimeoutTicks without the completion of a pending write mark the disk as stalled.
	diskTimeoutTicks = 100
	// slowWriteFactor times the duration of recent writes distinguishes a hung disk from a slow one.
	slowWriteFactor = 3
	// maxBackoffCount bounds the doublings of the election timeout at about a minute.
	maxBackoffCount = 6
)

type election struct {
	// leader is a Raft ID. It and term are the last observed values.
	leader, term uint64
	// leaderTerm is the last term that had a leader.
	leaderTerm       uint64
	elapsed, timeout int
	leaderlessTicks  int
	// backoffCount is the number of elections since the last leader that have expired after this node's vote, and
	// expiredTerm the term of the last. Each doubles the timeout, because a vote waits for its voter's fsync: with a
	// fixed timeout, a quorum that needs one slower disk would start a new term before each vote arrives.
	backoffCount int
	expiredTerm  uint64
}

func (c *Core) hasLeader() bool { return c.election.leader != raft.None }

func (c *Core) isLeader() bool { return c.election.leader == toRaftID(c.node) }

func (c *Core) getTerm() uint64 { return c.raft.BasicStatus().GetTerm() }

func (c *Core) resetElectionTimer() {
	c.election.elapsed = 0
	c.election.timeout = (leaderTimeoutTicks + 1 + c.random.IntN(electionJitterTicks)) << c.election.backoffCount
}

// expediteElection shortens the timer when there is known to be no leader.
// Voters other than the Raft ID excluded campaign in the order of their IDs.
func (c *Core) expediteElection(excluded uint64) {
	c.election.elapsed, c.election.timeout = 0, 1
	for _, member := range c.membership.GetMembers() {
		if member.Voter && member.Node < c.node && toRaftID(member.Node) != excluded {
			c.election.timeout += staggerTicks
		}
	}
}

func (c *Core) tickElection() {
	e := &c.election
	if c.isLeader() && c.mustResign() {
		c.logger.Warn("resigning as leader, because a disk write has not completed", "timeout",
			time.Duration(c.writeTicks)*TickInterval)
		c.enterTerm(e.term + 1)
	}
	if c.isLeader() {
		c.raft.Tick()
		return
	}
	if !c.hasLeader() {
		e.leaderlessTicks++
		if len(c.pendingWrites) > 0 {
			return // Otherwise an fsync slower than the timeout prevents every election.
		}
	}
	e.elapsed++
	if c.hasLeader() && e.elapsed >= leaderTimeoutTicks {
		c.forgetLeader("no message within the timeout")
	}
	if e.elapsed >= e.timeout {
		c.recordExpiry()
		c.startCampaign()
	}
}

// mustResign reports whether a leader's disk is stalled. Its heartbeats would continue, but a leader that applies
// nothing eventually refuses every proposal. If the others do not commit without that disk, a successor may need it
// too. A leader whose recent writes were slow therefore waits for a multiple of their duration, up to the longest
// election. Otherwise a quorum of slow disks would lose each leader before its first commit.
func (c *Core) mustResign() bool {
	return c.isDiskStalled() && (c.raft.BasicStatus().GetCommit() > c.log.getLastPosition().Index ||
		c.writeTicks >= min(slowWriteFactor*c.recentWriteTicks, leaderTimeoutTicks<<maxBackoffCount))
}

// recordExpiry counts the current term once, if this node has voted in it and has seen no leader of it.
func (c *Core) recordExpiry() {
	e := &c.election
	if c.raft.BasicStatus().GetVote() == raft.None || e.term == e.expiredTerm || e.term == e.leaderTerm {
		return
	}
	e.expiredTerm, e.backoffCount = e.term, min(e.backoffCount+1, maxBackoffCount)
	c.logger.Warn("an election has timed out; if this repeats, a voter's disk or link is slow", "term", e.term,
		"timeout", time.Duration(e.timeout)*TickInterval)
}

func (c *Core) startCampaign() {
	// A pre-vote disturbs nobody, so it is retried soon. If it succeeds, the new
	// term restores the full timeout.
	c.election.elapsed, c.election.timeout = 0, electionJitterTicks+c.random.IntN(electionJitterTicks)
	if c.gate.phase == phaseOpen && FindMember(c.membership, c.node).GetVoter() {
		_ = c.raft.Campaign() // Stepping MsgHup returns no error.
	}
}

func (c *Core) forgetLeader(cause string) {
	leader := c.election.leader
	c.logger.Info("this node has lost the center's leader", "leader", toNode(leader), "cause", cause)
	c.stepLibrary(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	c.observeLeader()
	c.expediteElection(leader)
}

// raiseTerm makes the node a follower in term, if that is above its own. A
// leader campaigns again at once, since it probably has the longest log.
func (c *Core) raiseTerm(term uint64) {
	if term <= c.getTerm() {
		return
	}
	wasLeader := c.isLeader()
	if c.enterTerm(term); wasLeader {
		c.startCampaign()
	}
}

// enterTerm relies on the library adopting the higher term of any message.
func (c *Core) enterTerm(term uint64) {
	c.stepLibrary(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	c.observeLeader()
}

func (c *Core) isDiskStalled() bool { return c.writeTicks >= diskTimeoutTicks }

// observeLeader reacts to a change of the library's leader or term.
func (c *Core) observeLeader() {
	e := &c.election
	status := c.raft.BasicStatus()
	if status.Lead == e.leader && status.GetTerm() == e.term {
		return
	}
	if status.Lead != raft.None {
		e.leaderTerm, e.backoffCount = status.GetTerm(), 0
	}
	switch {
	case c.isLeader() && status.Lead == raft.None:
		// A fenced follower's response can depose a leader before the poll does.
		e.elapsed, e.timeout = 0, staggerTicks
	case status.Lead != raft.None || status.GetTerm() != e.term:
		c.resetElectionTimer()
	}
	e.leader, e.term = status.Lead, status.GetTerm()
	if c.hasLeader() {
		e.leaderlessTicks = 0
		c.logger.Info("the center has a leader", "leader", toNode(e.leader), "term", e.term)
	}
	c.abortRequests()
}

// abortRequests fails the proposals and repeats the read that may have been lost.
func (c *Core) abortRequests() {
	c.output.ProposalsAborted = c.lastProposal
	c.reads.inflight = false
}

// ReportDisconnect reports that the connection from peer has closed. If peer is
// the leader, an election starts without the usual timeout. A false report is
// harmless: nodes that still hear the leader ignore the pre-vote.
func (c *Core) ReportDisconnect(peer uint32) {
	if peer != c.node && c.election.leader == toRaftID(peer) {
		c.forgetLeader("its connection has closed")
	}
}

// ReportUnreachable reports that messages to peer were dropped.
func (c *Core) ReportUnreachable(peer uint32) {
	c.raft.ReportUnreachable(toRaftID(peer))
	if c.election.leader == toRaftID(peer) {
		c.abortRequests()
	}
}

// IsElecting reports whether the leader was lost so recently that a request
// should wait for its successor instead of failing.
func (c *Core) IsElecting() bool {
	// It covers a second campaign. The first fails if a loaded peer has not noticed the loss yet, and refusals
	// would then send every fog node to every center node.
	const graceTicks = 20
	return !c.hasLeader() && c.election.leaderlessTicks < graceTicks
}
