package node

// Every replica is a gateway: it checks the tags of the datagrams that it receives, adds
// its own to those that it sends, and relays both for the leader.

import (
	"net/netip"

	"fogsum.example/fogsum/internal/fog/address"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/metersync"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// HandleDatagram processes a datagram from the meter link. It keeps no reference
// to datagram.
func (n *Node) HandleDatagram(source netip.AddrPort, datagram []byte) {
	n.hasNewDatagrams = true
	n.stats.Datagrams[n.routeDatagram(source, datagram)]++
}

// HandleOverload records that datagrams arrive faster than the node reads them.
func (n *Node) HandleOverload() {
	n.stats.Overloads++
	n.recordDelay()
}

// recordDelay tells each leader that this node has been behind until now.
func (n *Node) recordDelay() {
	for _, m := range n.meshes {
		if m.leader != nil {
			m.leader.mesh.Collection.RecordLeaderDelay(n.host.Timer.Now)
		}
	}
}

func (n *Node) routeDatagram(source netip.AddrPort, datagram []byte) gateway.Disposition {
	u, disposition := n.gateway.Authenticate(source, datagram)
	switch disposition {
	case gateway.Accepted:
		return n.routeUplink(u)
	case gateway.UnknownMeter:
		n.unlisted.AnswerUnknown(u, datagram)
	case gateway.Forged:
		n.unlisted.AnswerForged(u)
	default:
	}
	return disposition
}

// routeUplink passes u to the leader. Without one, a replica can still answer a sync request.
func (n *Node) routeUplink(u gateway.Uplink) gateway.Disposition {
	m := n.findMesh(u.Neighborhood.Mesh.Number)
	if m.follower.RecordDatagram(u.Meter); address.IsKeepalive(u.Message) {
		m.handleKeepalive(u)
		return gateway.Accepted
	}
	send := func(header wire.Header, body []byte) { n.gateway.Send(u.Meter, u.From, header, body) }
	if u.Header.Type == wire.TypeSyncRequest && rostersync.IsRouteProbe(u.Body) {
		// Meters pace their probes. The leader's window stays closed for as long as they drop its requests.
		return metersync.AnswerProbe(u, send)
	}
	if l := n.findLeader(u.Neighborhood); l != nil {
		return l.handleUplink(u)
	}
	if gateway.RelayUplink(u) {
		return gateway.Relayed
	}
	if u.Header.Type != wire.TypeSyncRequest {
		return gateway.Unavailable
	}
	u.StoreFirstAddress(u.From.Address)
	metersync.RecordPause(u)
	return metersync.Serve(u, send)
}

func (n *Node) handleRelayedUplink(neighborhood *replica.Neighborhood, sender *peer.Peer, relay *rpc.Relay) {
	l := n.findLeader(neighborhood)
	if l == nil {
		gateway.ForwardUplink(neighborhood, sender, relay)
		return
	}
	switch u, isValid := gateway.ParseUplink(neighborhood, sender, relay); {
	case !isValid:
	case address.IsKeepalive(u.Message):
		l.applyInputs()
		n.findMesh(neighborhood.Mesh.Number).handleKeepalive(u)
	default:
		l.handleUplink(u)
	}
}

// findLeader returns nil unless this node leads the mesh of neighborhood, and has not been replaced.
func (n *Node) findLeader(neighborhood *replica.Neighborhood) *leader {
	if l := n.findMesh(neighborhood.Mesh.Number).leader; l != nil && !l.incumbent.IsReplaced() {
		return l
	}
	return nil
}
