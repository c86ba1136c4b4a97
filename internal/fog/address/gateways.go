package address

// A leader sends through its own link, unless meters do not know it yet or do not answer it.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// UpdateDefaultGateway selects the default gateway again in a new interval, and when it has become unreachable.
func (r *Router) UpdateDefaultGateway(isNewInterval bool) {
	if isNewInterval || r.defaultGateway != r.mesh.Node && !r.mesh.Peers.Find(r.defaultGateway).IsReachable() {
		r.defaultGateway = r.selectDefaultGateway()
	}
}

// selectDefaultGateway returns this node, unless it has only just become a replica. Meters drop
// the datagrams of a node that is not in their route, and would seem absent.
func (r *Router) selectDefaultGateway() uint32 {
	// On a slow mesh, about 1% of the meters need more than RouteDelayIntervals.
	const sufficientAge = 4 * deployment.RouteDelayIntervals
	selected := r.mesh.Node
	for _, p := range r.mesh.Replicas {
		if p.IsReachable() && r.getRouteAge(selected) < min(r.getRouteAge(p.Node), sufficientAge) {
			selected = p.Node
		}
	}
	return selected
}

// getRouteAge returns the number of intervals for which node has been in every route of the mesh.
func (r *Router) getRouteAge(node uint32) uint32 {
	index, since := slices.Index(r.mesh.State.Mesh.Replicas, node), uint32(0)
	for _, n := range r.mesh.Neighborhoods {
		// An interval in the future comes from a wrong clock.
		if index < len(n.ReplicaSince) && n.ReplicaSince[index] <= r.mesh.OpenInterval+1 {
			since = max(since, n.ReplicaSince[index])
		}
	}
	return r.mesh.OpenInterval - min(since, r.mesh.OpenInterval)
}

// FindGateway returns the replica with the given index in the cycle of those with a route that begins at the default
// gateway.
func (r *Router) FindGateway(index int) uint32 {
	replicas, selected := r.mesh.State.Mesh.Replicas, r.defaultGateway
	for position := slices.Index(replicas, selected) + 1; index > 0; position++ {
		if selected = replicas[position%len(replicas)]; selected == r.defaultGateway || selected == r.mesh.Node ||
			r.mesh.FindDownlinkPeer(selected).IsReachable() {
			index--
		}
	}
	return selected
}
