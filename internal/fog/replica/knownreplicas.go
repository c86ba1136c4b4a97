package replica

import (
	"math"
	"slices"

	"fogsum.example/fogsum/internal/fog/peer"
)

// GetUnknownSince returns the interval from which a live meter may know neither this node nor a reachable replica.
// That is the interval in which the oldest of those joined, or the next one if an older replica was lost in it, after
// only one collection had announced the route. It returns 0 if one of those is among the first replicas.
func (n *Neighborhood) GetUnknownSince() uint32 {
	m := n.Mesh
	replicas := m.State.Mesh.GetReplicas()
	if len(n.ReplicaSince) != len(replicas) {
		return 0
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
		return 0
	}
	since := joined
	for _, p := range m.Replicas {
		if lost := m.getLastContact(p); getSince(p.Node) < joined && lost <= joined+1 {
			since = max(since, lost)
		}
	}
	return since
}

// getLastContact returns the interval of the last envelope from p, or 0.
func (m *Mesh) getLastContact(p *peer.Peer) uint32 {
	if p.Heartbeat == nil {
		return 0
	}
	return m.Timing.IntervalAt(m.Center.GetOrigin().Add(p.GetReceiveTime()))
}
