package replica

import (
	"math"
	"slices"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// GetUnknownSince returns the interval from which a live meter may know neither this node nor a reachable replica.
// That is the interval in which the oldest of those joined, or the one in which an older replica was lost before every
// meter had learned the route from it. since is 0 if one of those is among the first replicas. hasLostOlder means that
// the route still has such an older replica, so that the meters may have begun their search only in since.
func (n *Neighborhood) GetUnknownSince() (since uint32, hasLostOlder bool) {
	m := n.Mesh
	replicas := m.State.Mesh.GetReplicas()
	if len(n.ReplicaSince) != len(replicas) {
		return 0, false
	}
	getSince := func(node uint32) uint32 {
		if index := slices.Index(replicas, node); index >= 0 {
			return n.ReplicaSince[index]
		}
		return math.MaxUint32
	}
	joined := getSince(m.Node)
	for _, p := range m.Replicas {
		if p.IsReachable() {
			joined = min(joined, getSince(p.Node))
		}
	}
	if joined == 0 || joined == math.MaxUint32 {
		return 0, false
	}
	since = joined
	for _, p := range m.Replicas {
		if lost := m.getLastContact(p); getSince(p.Node) < joined && lost < joined+deployment.RouteDelayIntervals {
			since, hasLostOlder = max(since, lost), true
		}
	}
	return since, hasLostOlder
}

// getLastContact returns the interval of the last envelope from p, or 0.
func (m *Mesh) getLastContact(p *peer.Peer) uint32 {
	if p.Heartbeat == nil {
		return 0
	}
	return m.Timing.IntervalAt(m.Center.GetOrigin().Add(p.GetReceiveTime()))
}
