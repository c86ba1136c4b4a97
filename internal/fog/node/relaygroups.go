package node

// A replica without the center may lack a new neighborhood of its mesh. It learns of that from the leader's certified
// Sync, which it still refuses, and then relays with the leader's keys. It stores no record of that neighborhood.

import (
	"cmp"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// findRelayGroup returns nil while the center is reachable, because the assignment is then complete.
func (n *Node) findRelayGroup(neighborhood uint32) *group {
	if !n.center.IsUnreachable() {
		return nil
	}
	return n.relayGroups[neighborhood]
}

// serveRelayGroup reports whether it has accepted message, whose neighborhood the assignment lacks.
func (n *Node) serveRelayGroup(p *peer.Peer, message *rpc.GroupMessage) bool {
	switch g := n.findRelayGroup(message.Neighborhood); {
	case message.GetSync() != nil:
		n.updateRelayGroup(p, message)
	case g == nil:
	case message.GetUplink() != nil && g.mesh.hasReplica(p.Node):
		g.handleRelayedUplink(p, message.GetUplink())
		return true
	case p != g.findLeader():
	case message.GetDownlink() != nil:
		g.handleRelayedDownlink(message.GetDownlink())
		return true
	case message.GetMemberKeys() != nil:
		g.handleMemberKeys(p, message.GetMemberKeys())
		return true
	}
	return false
}

// updateRelayGroup takes p as the leader if the Sync in message has the newest certificate. The config version comes
// first, because the fences of different meshes are not comparable.
func (n *Node) updateRelayGroup(p *peer.Peer, message *rpc.GroupMessage) {
	certificate, known := message.GetSync().GetCertificate(), n.relayGroups[message.Neighborhood]
	isNewer := known == nil || cmp.Or(cmp.Compare(certificate.GetConfigVersion(), known.latestConfigVersion),
		cmp.Compare(certificate.GetFence(), known.mesh.state.Fence)) > 0
	if !isNewer || !n.isSyncCertified(p, message) {
		return
	}
	state := &rpc.MeshState{Fence: certificate.Fence, Members: []*rpc.Member{{Node: p.Node}}, Mesh: &rpc.Mesh{}}
	for _, m := range n.meshes { // The neighborhood may be in any mesh of p, so this node forwards for all of them.
		if m.hasReplica(p.Node) {
			state.Mesh.Replicas = append(state.Mesh.Replicas, m.state.Mesh.Replicas...)
		}
	}
	g := &group{
		Group: &replication.Group{}, node: n, mesh: &mesh{node: n, state: state, timing: n.Deployment.Timing},
		neighborhood: message.Neighborhood, latestConfigVersion: certificate.ConfigVersion,
	}
	if known != nil {
		g.leaderKeys = known.leaderKeys
	}
	n.relayGroups[g.neighborhood] = g
	g.requestMemberKeys()
}
