package replication

// A leader also merges the records of the neighborhood's former replicas. They get no Append, and count
// toward no majority.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
)

type formerReplica struct {
	follower
	// connectDeadline is the time until which it is awaited although it is not reachable.
	connectDeadline time.Duration
}

// SetFormerReplicas replaces the former replicas with peers. A new one has until connectDeadline to become reachable.
// The deadline of any other can only fall, because it may come from a round trip that a stall had inflated.
func (g *Group) SetFormerReplicas(peers []*peer.Peer, connectDeadline time.Duration) {
	g.former = slices.DeleteFunc(g.former, func(f *formerReplica) bool { return !slices.Contains(peers, f.Peer) })
	for _, f := range g.former {
		f.connectDeadline = min(f.connectDeadline, connectDeadline)
	}
	for _, p := range peers {
		if !g.HasFormerReplica(p) {
			g.former = append(g.former, &formerReplica{follower{Peer: p}, connectDeadline})
		}
	}
}

// HasFormerReplica reports whether p is a former replica.
func (g *Group) HasFormerReplica(p *peer.Peer) bool {
	return slices.ContainsFunc(g.former, func(f *formerReplica) bool { return f.Peer == p })
}

func (g *Group) syncFormerReplicas(now time.Duration) {
	for _, f := range g.former {
		if g.invalidateMerge(&f.follower); !f.isMerged {
			g.startSync(now, &f.follower)
		}
	}
}

// getFormerMergeTime is GetMergeTime for the former replicas.
func (g *Group) getFormerMergeTime() (at time.Duration) {
	for _, f := range g.former {
		if !f.isMerged {
			at = max(at, f.connectDeadline, f.getMergeTime())
		}
	}
	return at
}

// findSource returns the follower or former replica p of this leader, or nil.
func (g *Group) findSource(p *peer.Peer) (_ *follower, isFormer bool) {
	if index := slices.IndexFunc(g.followers, func(f follower) bool { return f.Peer == p }); index >= 0 {
		return &g.followers[index], false
	}
	for _, f := range g.former {
		if f.Peer == p && g.isLeader {
			return &f.follower, true
		}
	}
	return nil, false
}
