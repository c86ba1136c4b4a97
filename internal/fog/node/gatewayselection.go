package node

// A leader sends through its own link, unless meters do not know it yet or do not answer it.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// selectDefaultGateway returns this node, unless it has only just become a replica. Meters drop
// the datagrams of a node that is not in their route, and would seem absent.
func (l *leader) selectDefaultGateway() uint32 {
	// On a slow mesh, about 1% of the meters need more than RouteDelayIntervals.
	const sufficientAge = 4 * deployment.RouteDelayIntervals
	gateway := l.node.Node
	for _, p := range l.mesh.Replicas {
		if p.IsReachable() && l.getRouteAge(gateway) < min(l.getRouteAge(p.Node), sufficientAge) {
			gateway = p.Node
		}
	}
	return gateway
}

// getRouteAge returns the number of intervals for which node has been in every route of the mesh.
func (l *leader) getRouteAge(node uint32) uint32 {
	index, since := slices.Index(l.mesh.State.Mesh.Replicas, node), uint32(0)
	for _, g := range l.mesh.Neighborhoods {
		// An interval in the future comes from a wrong clock.
		if index < len(g.ReplicaSince) && g.ReplicaSince[index] <= l.openInterval+1 {
			since = max(since, g.ReplicaSince[index])
		}
	}
	return l.openInterval - min(since, l.openInterval)
}

// findGateway returns the replica with the given index in the cycle of those with a route that begins at l.gateway.
func (l *leader) findGateway(index int) uint32 {
	replicas, gateway := l.mesh.State.Mesh.Replicas, l.gateway
	for position := slices.Index(replicas, gateway) + 1; index > 0; position++ {
		if gateway = replicas[position%len(replicas)]; gateway == l.gateway || gateway == l.node.Node ||
			l.mesh.FindDownlinkPeer(gateway).IsReachable() {
			index--
		}
	}
	return gateway
}
