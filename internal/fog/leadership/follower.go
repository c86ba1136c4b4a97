package leadership

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Follower turns a replica's view of its mesh into an Observation, and asks for the leadership when its Elector says
// so.
type Follower struct {
	mesh    *replica.Mesh
	elector Elector
	// minorityLeaderSince is the time since which hasMinorityLeader has held, or wakeup.Never.
	minorityLeaderSince time.Duration
}

// NewFollower returns a follower without evidence against the leader of mesh.
func NewFollower(mesh *replica.Mesh) *Follower {
	return &Follower{mesh: mesh, minorityLeaderSince: wakeup.Never}
}

// HandleChange discards the evidence against the previous leader. Call it before this node's term ends.
func (f *Follower) HandleChange(change replica.Change) {
	if term := f.mesh.GetTerm(); term != nil && change == replica.LeaderChanged {
		f.elector.HandleReplacement(f.mesh.Timer.Now-term.StartedAt > 4*f.mesh.Timing.Interval)
	}
	f.elector.HandleNewLeader()
}

// Advance asks for the leadership if that is due. Call it in every step in which this node does not lead.
func (f *Follower) Advance() {
	if f.mesh.Center.IsUnreachable() {
		f.elector.HandleNewLeader()
		f.minorityLeaderSince = wakeup.Never
		return
	}
	observation := Observation{
		Leader: f.classifyLeader(), HasMajority: f.mesh.ReachesMajority(), Rank: f.getRank(),
	}
	observation.IsReadyPrimary = f.mesh.State.Mesh.Replicas[0] == f.mesh.Node && f.mesh.IsJoined() &&
		!f.isFailbackToMinority()
	if f.confirmMinorityLeader() {
		observation.Leader = LeaderFailed
	}
	if observation.Leader == LeaderWorking && f.isLeaderUnmonitored() {
		// The leader may still reach the center, and would then replace this node for the same reason. Requiring
		// a majority with the center prevents that cycle: any other such majority has a replica that reaches this node.
		observation.Leader, observation.HasMajority = LeaderFailed, f.mesh.IsMajority(hasCenter)
	}
	if !observation.HasMajority {
		observation.HasOverdueTotal = f.pollOverdueTotals()
	}
	config := Config{
		RankDelay: f.mesh.Delays.StallTimeout/2 + 2*f.mesh.Center.GetRoundTrip(), HoldTime: f.mesh.Timing.Cutoff / 4,
	}
	if claimAt := f.elector.Observe(f.mesh.Timer.Now, config, observation); claimAt > f.mesh.Timer.Now {
		f.mesh.Timer.WakeBy(claimAt)
	} else {
		f.mesh.RequestLead(nil)
	}
}

func (f *Follower) classifyLeader() Leader {
	recorded := f.mesh.GetRecordedLeader()
	if recorded == nil {
		return LeaderNone
	}
	switch p := f.mesh.Peers.Find(recorded.Node); {
	case p == nil || p.GetRegisteredIncarnation() > recorded.Incarnation:
		return LeaderNone
	case !p.IsReachable():
		// If only this node's link is broken, p would replace this node for the same reason.
		if !slices.ContainsFunc(f.mesh.Replicas, func(other *peer.Peer) bool { return other.Reaches(p.Node) }) {
			return LeaderFailed
		}
	case p.Heartbeat.CenterUnreachable:
		// After an outage of the center, the leader may just not have retried yet.
		if !f.mesh.Center.HasJustRecovered() {
			return LeaderFailed
		}
	case f.mesh.LeaderStatus.GetIdle() && f.mesh.LeaderStatus.Fence == f.mesh.State.Fence:
		return LeaderIdle
	}
	return LeaderWorking
}

// getRank returns the number of replicas that should get to ask first. Before the first leader, that includes the
// preferred ones that may still be starting. A recorded leader that has restarted yields to a follower that has not,
// because only that one has its last rpc.LeaderStatus. Without it, each dark meter needs all of its timeouts again.
func (f *Follower) getRank() (rank int) {
	replicas, recorded := f.mesh.State.Mesh.Replicas, f.mesh.GetRecordedLeader()
	hasStatus := f.isRecordedMember(f.mesh.Node, f.mesh.Center.GetIncarnation())
	for _, node := range replicas[:max(slices.Index(replicas, f.mesh.Node), 0)] {
		isPreferred := !hasStatus || node != recorded.GetNode()
		if recorded == nil || isPreferred && hasCenter(f.mesh.Peers.Find(node)) {
			rank++
		}
	}
	isSuccessor := func(p *peer.Peer) bool {
		return hasCenter(p) && f.isRecordedMember(p.Node, p.GetRegisteredIncarnation())
	}
	if recorded != nil && recorded.Node == f.mesh.Node && slices.ContainsFunc(f.mesh.Replicas, isSuccessor) {
		return max(rank, 1)
	}
	return rank
}

// isRecordedMember reports whether node, at incarnation, had caught up with the recorded leader.
func (f *Follower) isRecordedMember(node uint32, incarnation uint64) bool {
	return slices.ContainsFunc(f.mesh.State.Members, func(member *rpc.Member) bool {
		return member.Node == node && member.Incarnation == incarnation
	})
}

// hasCenter reports whether p is reachable and reaches the center.
func hasCenter(p *peer.Peer) bool { return p.IsReachable() && !p.Heartbeat.CenterUnreachable }

// isLeaderUnmonitored reports whether neither this node nor a peer with the center reaches the recorded leader.
func (f *Follower) isLeaderUnmonitored() bool {
	node := f.mesh.GetRecordedLeader().GetNode()
	isMonitor := func(p *peer.Peer) bool { return p.Reaches(node) && !p.Heartbeat.CenterUnreachable }
	return !f.mesh.Peers.Find(node).IsReachable() && !slices.ContainsFunc(f.mesh.Replicas, isMonitor)
}

// pollOverdueTotals reads the neighborhoods' states periodically, because a follower without a majority can judge its
// leader only by what the center has received. It reports whether a state was read after a deadline, and lacks that
// outcome for a reason that a takeover may remove.
func (f *Follower) pollOverdueTotals() (found bool) {
	for _, n := range f.mesh.Neighborhoods {
		n.RefreshState(f.mesh.Timing.Cutoff / 4)
		overdue := f.mesh.Timing.IntervalAt(f.mesh.Center.GetOrigin().Add(n.StateReadAt-f.mesh.Timing.Deadline)) - 1
		found = found || n.Config != nil && !n.State.IsSettled(overdue) && !f.isLoneLeaderWaiting(overdue)
	}
	return found
}
