package replica

// If a gateway has no connection to the leader, a third replica that reaches both forwards their datagrams.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
)

// findNextHop returns destination, which may be nil, unless that is unreachable and another replica reaches it.
func (m *Mesh) findNextHop(destination *peer.Peer) *peer.Peer {
	if destination != nil && !destination.IsReachable() {
		for _, p := range m.Replicas {
			if p.Reaches(destination.Node) {
				return p
			}
		}
	}
	return destination
}

// FindUplinkPeer returns the next hop to the leader of n, or nil.
func (n *Neighborhood) FindUplinkPeer() *peer.Peer { return n.Mesh.findNextHop(n.FindLeader()) }

// FindDownlinkPeer returns the next hop to gateway, or nil if that is this node or no peer.
func (m *Mesh) FindDownlinkPeer(gateway uint32) *peer.Peer {
	return m.findNextHop(m.Peers.Find(gateway))
}

// EstimateRoundTrip returns 0 unless gateway is a peer with a route. A second hop counts like the first.
func (m *Mesh) EstimateRoundTrip(gateway uint32) time.Duration {
	p := m.FindDownlinkPeer(gateway)
	if p != nil && p.Node != gateway {
		return 2 * p.GetRoundTrip()
	}
	return p.GetRoundTrip()
}
