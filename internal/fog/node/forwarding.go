package node

// If a gateway has no connection to the leader, a third replica that reaches both forwards their datagrams.
// No datagram is forwarded twice.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// findNextHop returns destination, which may be nil, unless that is unreachable and another replica reaches it.
func (m *mesh) findNextHop(destination *peer.Peer) *peer.Peer {
	if destination != nil && !destination.IsReachable() {
		for _, p := range m.peers {
			if p.Reaches(destination.Node) {
				return p
			}
		}
	}
	return destination
}

// findUplinkPeer returns the next hop to the leader of g, or nil.
func (g *group) findUplinkPeer() *peer.Peer { return g.mesh.findNextHop(g.findLeader()) }

// findDownlinkPeer returns the next hop to gateway, or nil if that is this node or no peer.
func (m *mesh) findDownlinkPeer(gateway uint32) *peer.Peer {
	return m.findNextHop(m.node.findPeer(gateway))
}

// estimateRoundTrip returns 0 unless gateway is a peer with a route. A second hop counts like the first.
func (m *mesh) estimateRoundTrip(gateway uint32) time.Duration {
	p := m.findDownlinkPeer(gateway)
	if p != nil && p.Node != gateway {
		return 2 * p.GetRoundTrip()
	}
	return p.GetRoundTrip()
}

// forwardUplink passes on an uplink that this follower has received from its gateway.
func (g *group) forwardUplink(sender *peer.Peer, relay *rpc.Relay) {
	if p := g.findLeader(); relay.Gateway == nil && p != sender && p.IsReachable() {
		relay.Gateway = new(sender.Node)
		g.relay(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Uplink{Uplink: relay}})
	}
}

// forwardDownlink passes a downlink on to relay.Gateway.
func (g *group) forwardDownlink(relay *rpc.Relay) {
	if p := g.node.findPeer(relay.GetGateway()); p.IsReachable() && g.mesh.hasReplica(p.Node) {
		relay.Gateway = nil
		g.relay(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Downlink{Downlink: relay}})
	}
}

// getUplinkGateway returns the replica that has checked the tag of relay. That is never this node, because a leader
// does not verify the reports that it has received itself.
func (m *mesh) getUplinkGateway(sender *peer.Peer, relay *rpc.Relay) uint32 {
	if gateway := relay.Gateway; gateway != nil && *gateway != m.node.Node && m.hasReplica(*gateway) {
		return *gateway
	}
	return sender.Node
}
