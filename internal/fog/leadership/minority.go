package leadership

// Behind a NAT, a leader that has merged no majority waits for the meters that may have an earlier leader's receipt.
// That takes intervals, so the leadership should be with a replica that reaches a majority.

import (
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/wakeup"
)

// isLoneLeaderWaiting reports whether another replica has taken over in a minority behind a NAT after interval closed,
// and can publish the next total on time. A further takeover would only restart its wait.
func (f *Follower) isLoneLeaderWaiting(interval uint32) bool {
	return f.mesh.HasNAT() && 2*len(f.mesh.State.Members) <= len(f.mesh.State.Mesh.Replicas) &&
		f.mesh.InformedAt != wakeup.Never &&
		f.mesh.FenceChangedAt > max(f.mesh.Timing.CloseTime(interval).Sub(f.mesh.Center.GetOrigin()), 0)
}

// hasMinorityLeader reports whether this follower behind a NAT reaches a majority, and a leader that does not.
// That is possible only with more than three replicas.
func (f *Follower) hasMinorityLeader() bool {
	p := f.mesh.FindLeader()
	return f.mesh.HasNAT() && p.IsReachable() && f.mesh.ReachesMajority() && !f.isMajorityReachedBy(p)
}

// confirmMinorityLeader reports whether heartbeats of a majority have arrived since minorityLeaderSince. Without
// them, the leader may only have been the first to detect the failure of those replicas.
func (f *Follower) confirmMinorityLeader() bool {
	if !f.hasMinorityLeader() {
		f.minorityLeaderSince = wakeup.Never
		return false
	}
	f.minorityLeaderSince = max(min(f.minorityLeaderSince, f.mesh.Timer.Now), f.mesh.FenceChangedAt)
	return f.mesh.IsMajority(func(p *peer.Peer) bool {
		return p.IsReachable() && p.GetReceiveTime() > f.minorityLeaderSince+f.mesh.Delays.Heartbeat+p.GetRoundTrip()
	})
}

// isFailbackToMinority reports whether confirmMinorityLeader would make the leader undo a takeover by this node.
func (f *Follower) isFailbackToMinority() bool {
	p := f.mesh.FindLeader()
	return f.mesh.HasNAT() && !f.mesh.ReachesMajority() && p.IsReachable() && f.isMajorityReachedBy(p)
}

// isMajorityReachedBy requires that p is reachable.
func (f *Follower) isMajorityReachedBy(p *peer.Peer) bool {
	return f.mesh.IsMajority(func(other *peer.Peer) bool { return other == p || p.Reaches(other.Node) })
}
