package gateway

// Datagrams travel between a gateway and the leader as rpc.Relay. A third replica may forward one. Relay.Gateway is
// set on the hop that does not touch the gateway, so no datagram is forwarded twice.

import (
	"net/netip"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func newRelay(address netip.AddrPort, header wire.Header, body []byte) *rpc.Relay {
	encoded, _ := address.MarshalBinary() // it never fails
	return &rpc.Relay{Address: encoded, Datagram: append(wire.AppendHeader(nil, header), body...)}
}

func parseRelay(relay *rpc.Relay) (address netip.AddrPort, header wire.Header, body []byte, ok bool) {
	header, body, err := wire.ParseHeader(relay.GetDatagram())
	ok = err == nil && address.UnmarshalBinary(relay.Address) == nil && address.IsValid()
	return address, header, body, ok
}

// sendMessage sends message about n to p in this step.
func sendMessage(n *replica.Neighborhood, p *peer.Peer, message *rpc.GroupMessage) {
	message.Neighborhood = n.Number
	p.Send(message)
	p.Expedite()
}

func (m Message) encodeUplink() *rpc.GroupMessage {
	return &rpc.GroupMessage{
		Neighborhood: m.Header.Neighborhood,
		Kind:         &rpc.GroupMessage_Uplink{Uplink: newRelay(m.From.Address, m.Header, m.Body)},
	}
}

// RelayUplink passes u to the next hop toward the leader, and reports whether there is one.
func RelayUplink(u Uplink) (isRelayed bool) {
	p := u.Neighborhood.FindUplinkPeer()
	if p.IsReachable() {
		sendMessage(u.Neighborhood, p, u.encodeUplink())
	}
	return p.IsReachable()
}

// RelayWithHeartbeat is RelayUplink for a datagram that is not worth an envelope of its own.
func RelayWithHeartbeat(u Uplink) {
	if p := u.Neighborhood.FindUplinkPeer(); p.IsReachable() {
		p.Send(u.encodeUplink())
	}
}

// ParseUplink returns the datagram that the replica sender has relayed to the leader of n.
func ParseUplink(n *replica.Neighborhood, sender *peer.Peer, relay *rpc.Relay) (_ Uplink, isValid bool) {
	address, header, body, ok := parseRelay(relay)
	if !ok {
		return Uplink{}, false
	}
	m, found := n.FindSender(header, body)
	return Uplink{m, Message{Path{address, getUplinkGateway(n.Mesh, sender, relay)}, header, body}}, found
}

// getUplinkGateway returns the replica that has checked the tag of relay. That is never this node, or a follower could
// invent a report that the leader would take for one from its own socket, and never verify.
func getUplinkGateway(m *replica.Mesh, sender *peer.Peer, relay *rpc.Relay) uint32 {
	if gateway := relay.Gateway; gateway != nil && *gateway != m.Node && m.HasReplica(*gateway) {
		return *gateway
	}
	return sender.Node
}

// ForwardUplink passes on an uplink that this follower has received from its gateway sender.
func ForwardUplink(n *replica.Neighborhood, sender *peer.Peer, relay *rpc.Relay) {
	_, _, _, isValid := parseRelay(relay)
	if p := n.FindLeader(); isValid && relay.Gateway == nil && p != sender && p.IsReachable() {
		relay.Gateway = new(sender.Node)
		sendMessage(n, p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Uplink{Uplink: relay}})
	}
}

// HandleMessage reports whether message from p is a downlink or about member keys, and then handles it.
func (w *Gateway) HandleMessage(n *replica.Neighborhood, p *peer.Peer, message *rpc.GroupMessage) (isHandled bool) {
	switch kind := message.Kind.(type) {
	case *rpc.GroupMessage_Downlink:
		w.handleDownlink(n, kind.Downlink)
	case *rpc.GroupMessage_MemberKeysRequest:
		sendMemberKeys(n, p, kind.MemberKeysRequest)
	case *rpc.GroupMessage_MemberKeys:
		w.handleMemberKeys(n, p, kind.MemberKeys)
	default:
		return false
	}
	return true
}

func (w *Gateway) handleDownlink(n *replica.Neighborhood, relay *rpc.Relay) {
	address, header, body, ok := parseRelay(relay)
	if !ok || header.Type.IsFromMeter() || header.Neighborhood != n.Number {
		return
	}
	if relay.Gateway != nil {
		w.forwardDownlink(n, relay)
		return
	}
	if header.Type != wire.TypeAck && header.Type != wire.TypeSyncReply { // The others are timed requests.
		w.relaysUntil = w.host.Timer.Now + 3*n.Mesh.Timing.RadioTimeout()
	}
	if header.Type == wire.TypeSyncReply {
		// The leader paces a reply with the time, and adds the meters' median. The center's time is that of the
		// replica that was asked, or one wrong leader would contradict right readings through all of them.
		rostersync.SetCenterTime(body, w.host.Center.GetTime())
	}
	if receiver, found := n.FindSlotIn(w.selectConfig(n), uint16(relay.Epoch), int(uint16(relay.Slot))); found {
		w.Send(receiver, Path{address, w.host.Node}, header, body)
	} else {
		w.requestMemberKeys(n)
	}
}

// forwardDownlink passes a downlink on to relay.Gateway.
func (w *Gateway) forwardDownlink(n *replica.Neighborhood, relay *rpc.Relay) {
	if p := w.host.Peers.Find(relay.GetGateway()); p.IsReachable() && n.Mesh.HasReplica(p.Node) {
		relay.Gateway = nil
		sendMessage(n, p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Downlink{Downlink: relay}})
	}
}
