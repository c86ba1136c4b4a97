package leadership

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Follower turns a replica's view of its mesh into an Observation, and asks for the leadership when its Elector says
// so.
type Follower struct {
	mesh    *replica.Mesh
	elector Elector
	// isAsking means that the last Advance has asked for the leadership.
	isAsking bool
	watch
	prober prober
	// heard is nil unless this follower lacks a route to the leader.
	heard heardMeters
}

// NewFollower returns a follower without evidence against the leader of mesh. It sends probes through w.
func NewFollower(mesh *replica.Mesh, w *gateway.Gateway) *Follower {
	return &Follower{mesh: mesh, watch: newWatch(mesh), prober: prober{mesh: mesh, gateway: w}}
}

// HandleChange discards the evidence against the previous leader. Call it before this node's term ends.
func (f *Follower) HandleChange(change replica.Change) {
	if change == replica.LeaderChanged {
		if term := f.mesh.GetTerm(); term != nil {
			f.elector.HandleReplacement(f.mesh.Timer.Now-term.StartedAt > 4*f.mesh.Timing.Interval)
		}
		f.watch, f.isAsking = newWatch(f.mesh), false
	}
	f.elector.HandleNewLeader()
}

// RecordDatagram follows each authenticated datagram that this node has received from meter itself.
func (f *Follower) RecordDatagram(meter replica.Meter) {
	if f.heard != nil {
		f.heard[meter.GetID()] = f.mesh.Timer.Now
	}
}

// resign stops the recording of datagrams, and returns the record.
func (f *Follower) resign() (heard heardMeters) {
	heard, f.heard = f.heard, nil
	return heard
}

// Advance asks for the leadership if that is due. Call it in every step in which this node does not lead.
func (f *Follower) Advance() {
	if f.mesh.Center.IsUnreachable() {
		f.elector.HandleNewLeader()
		f.restartTimeout()
		return
	}
	config := Config{
		RankDelay: f.mesh.Delays.StallTimeout/2 + 2*f.mesh.Center.GetRoundTrip(), HoldTime: f.mesh.Timing.Cutoff / 4,
		DetectionTime: f.mesh.Delays.IdlePeriod + f.mesh.Delays.StallTimeout,
	}
	observation, wasAsking := f.observeMesh(), f.isAsking
	if f.isAsking = !f.mesh.Timer.WaitUntil(f.elector.Observe(f.mesh.Timer.Now, config, observation)); !f.isAsking {
		return
	}
	if f.mesh.RequestLead(nil); !wasAsking {
		f.mesh.Logger.Info("asking to lead", "mesh", f.mesh.Number, "fitness", observation.Self,
			"leader_fitness", observation.Leader)
	}
}

func (f *Follower) observeMesh() Observation {
	o := Observation{Self: Fitness{IsAvailable: true, HasMajority: f.mesh.ReachesMajority()}, Rank: f.getRank()}
	leader := f.findRecordedLeader()
	if f.updateWatch(leader); leader == nil {
		return o
	}
	o.IsLeaderLost = !leader.IsReachable() &&
		f.mesh.IsMajority(func(p *peer.Peer) bool { return p.IsReachable() && !p.Reaches(leader.Node) })
	o.IsLeaderSilent, o.Self.IsPreferred = f.isLeaderSilent(), f.isFailbackDue(leader)
	o.Leader = Fitness{
		IsAvailable: f.isLeaderAvailable(leader), HasMajority: !o.IsLeaderLost, IsPreferred: !o.Self.IsPreferred,
	}
	switch {
	case leader.IsReachable():
		isReached := func(p *peer.Peer) bool { return p == leader || leader.Reaches(p.Node) }
		o.Leader.HasMajority = f.mesh.IsMajority(isReached)
		f.heard = nil
	case f.mesh.FindDownlinkPeer(leader.Node).IsReachable(): // The leader gets the datagrams that this node does.
		f.heard = nil
	default:
		o.Self.MissingCount, o.Leader.MissingCount = f.compareMeters()
	}
	return o
}

// findRecordedLeader returns nil if the center names no leader, or one that has restarted.
func (f *Follower) findRecordedLeader() *peer.Peer {
	if recorded := f.mesh.GetRecordedLeader(); recorded != nil {
		if p := f.mesh.Peers.Find(recorded.Node); p != nil && p.GetRegisteredIncarnation() <= recorded.Incarnation {
			return p
		}
	}
	return nil
}

// isFailbackDue reports whether this is the primary, has caught up with an idle leader, and reaches every replica that
// leader does. Otherwise it might lose a gateway, which would take the mesh from it, and lose it to leader again.
func (f *Follower) isFailbackDue(leader *peer.Peer) bool {
	m := f.mesh
	if m.State.Mesh.Replicas[0] != m.Node || !m.IsJoined() || !m.LeaderStatus.GetIdle() || m.IsReplicaNew(0) {
		return false
	}
	return hasCenter(leader) &&
		!slices.ContainsFunc(m.Replicas, func(p *peer.Peer) bool { return leader.Reaches(p.Node) && !p.IsReachable() })
}

// compareMeters returns Fitness.MissingCount of this follower, and of a leader to which it has no route.
func (f *Follower) compareMeters() (ownCount, leaderCount int) {
	if f.heard == nil {
		f.heard = heardMeters{}
	}
	switch {
	case f.awaitsFirstReport(): // The leader may have taken over for meters that this side lacks.
		return 1, 0
	case f.report == nil:
		return 0, 0
	}
	hearsMissing := false
	for _, s := range f.report.Shortfalls {
		missingCount, heardCount := f.heard.countMissing(s, getCloseTime(f.mesh, s.Interval))
		leaderCount += missingCount
		hearsMissing = hearsMissing || heardCount >= min(int(s.RequiredCount), sufficientHeardCount)
	}
	if !hearsMissing {
		f.prober.sendProbes(f.report.Shortfalls)
	}
	sideCount := 0
	for _, s := range f.mesh.LeaderStatus.GetShortfalls() {
		missingCount, heardCount := f.heard.countMissing(s, f.mesh.LeaderStatusAt)
		sideCount += missingCount - heardCount
	}
	return EstimateMissingCount(leaderCount, sideCount, hearsMissing), leaderCount
}

// getRank returns the number of replicas that should get to ask first. Before the first leader, that includes the
// preferred ones that may still be starting. A recorded leader that has restarted yields to a follower that has not,
// because only that one has its last rpc.LeaderStatus. Without it, each dark meter needs all of its timeouts again.
func (f *Follower) getRank() (rank int) {
	replicas, recorded := f.mesh.ListLeaderCandidates(), f.mesh.GetRecordedLeader()
	hasStatus := f.isRecordedMember(f.mesh.Node, f.mesh.Center.GetIncarnation())
	// A peer that lacks the leader's heartbeats does not see the reason that this follower sees in them.
	isLeaderReachable := recorded != nil && f.mesh.Peers.Find(recorded.Node).IsReachable()
	for _, node := range replicas[:max(slices.Index(replicas, f.mesh.Node), 0)] {
		p, isPreferred := f.mesh.Peers.Find(node), !hasStatus
		if node != recorded.GetNode() {
			isPreferred = !isLeaderReachable || p.Reaches(recorded.Node)
		}
		if recorded == nil || isPreferred && hasCenter(p) {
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
