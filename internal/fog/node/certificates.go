package node

// A replica that is cut off from the center learns of new replicas and leaders from their certificates. It must
// answer them, because it may be the only one with a receipted report.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (n *Node) isCertificateValid(certificate *rpc.ReplicaCertificate, sender uint32) bool {
	return certificate.IsValidFor(sender, n.Deployment.ID, n.certificateKeys)
}

// isSyncCertified reports whether the center has named p as the leader under the fence of the Sync in message.
func (n *Node) isSyncCertified(p *peer.Peer, message *rpc.GroupMessage) bool {
	sync, certificate := message.GetSync(), message.GetSync().GetCertificate()
	return sync.GetFence() != 0 && certificate.GetFence() == sync.Fence &&
		certificate.Neighborhood == message.Neighborhood && n.isCertificateValid(certificate, p.Node)
}

// isNewerThanAssignment reports whether certificate follows a change of a neighborhood whose records this node has.
// Without an assignment, that of any leader may.
func (n *Node) isNewerThanAssignment(certificate *rpc.ReplicaCertificate) bool {
	if n.isRegistrationOverdue() {
		return certificate.GetFence() != 0
	}
	if g := n.groups[certificate.GetNeighborhood()]; g != nil {
		return certificate.GetConfigVersion() > g.latestConfigVersion
	}
	former := n.formerNeighborhoods[certificate.GetNeighborhood()]
	return former != nil && certificate.GetConfigVersion() > former.ConfigVersion
}

// addCertifiedPeer makes sender a peer until the next assignment, or returns nil if no certificate permits that.
func (n *Node) addCertifiedPeer(sender uint32, certificates []*rpc.ReplicaCertificate) *peer.Peer {
	// One envelope costs at most one verification.
	index := slices.IndexFunc(certificates, n.isNewerThanAssignment)
	if index < 0 || !n.isCertificateValid(certificates[index], sender) {
		return nil
	}
	p := peer.New(sender, n.timer.Now, n.delays.HeartbeatTolerance)
	p.Address = certificates[index].RpcAddress
	n.setPeers(append(n.peers, p))
	return p
}

// findLeader is mesh.findLeader, unless g has a certified leader that the assignment lacks, as after a move.
func (g *group) findLeader() *peer.Peer {
	if p := g.FindLeaderAfter(g.mesh.state.Fence); p.IsReachable() {
		return p
	}
	return g.mesh.findLeader()
}

// listCertificates returns this node's certificates for the neighborhoods whose records p may have.
func (n *Node) listCertificates(p *peer.Peer) (certificates []*rpc.ReplicaCertificate) {
	for _, m := range n.meshes {
		for _, g := range m.groups {
			if g.Certificate != nil && (m.hasReplica(p.Node) || g.HasFormerReplica(p)) {
				certificates = append(certificates, g.Certificate)
			}
		}
	}
	return certificates
}
