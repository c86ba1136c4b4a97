package node

// A node that is no longer a replica of a neighborhood keeps its records for as long as the center says, and gives
// them to the current replicas, because they may include receipted reports.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// connectRoundTripCount allows for two TLS connections, a former replica's poll of the center and two heartbeats.
const connectRoundTripCount = 12

func (g *group) assignFormerReplicas(nodes []uint32) {
	n := g.node
	peers := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer.Peer) bool {
		return !slices.Contains(nodes, p.Node)
	})
	g.SetFormerReplicas(peers, n.timer.Now+n.delays.StallTimeout+connectRoundTripCount*n.center.GetRoundTrip())
}

// seeksFormerReplica reports whether this node leads, and has no connection to the former replica p. If p is
// unregistered, it sends nothing until it gets an envelope.
func (m *mesh) seeksFormerReplica(p *peer.Peer) bool {
	return m.leader != nil && !p.IsConnected() &&
		slices.ContainsFunc(m.groups, func(g *group) bool { return g.HasFormerReplica(p) })
}

// serveFormerGroup answers a Sync from a current replica of a former neighborhood, and reports whether message is one.
func (n *Node) serveFormerGroup(p *peer.Peer, message *rpc.GroupMessage) bool {
	former, sync := n.formerNeighborhoods[message.Neighborhood], message.GetSync()
	if former == nil || sync == nil {
		return false
	}
	isReplica := slices.Contains(former.Replicas, p.Node) ||
		n.isNewerThanAssignment(sync.Certificate) && n.isSyncCertified(p, message)
	if !isReplica {
		return false
	}
	n.log.NewGroup(message.Neighborhood).ReplyToSync(p, sync)
	return true
}

// mayBeFormerReplica reports whether a node that may have replaced this one has called since the center last
// answered. That node may not hear this one, and then seals without its records.
func (n *Node) mayBeFormerReplica() bool { return n.unassignedAt > n.center.GetResponseTime() }
