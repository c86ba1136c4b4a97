package node

// Every replica is a gateway: it checks the tags of the datagrams that it receives, adds
// its own to those that it sends, and relays both for the leader.

import (
	"cmp"
	"net/netip"
	"slices"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const datagramBufferSize = 16 << 10

// meter is one slot of one epoch.
type meter struct {
	group *group
	epoch *epoch
	slot  int
}

func (m meter) getID() link.Meter {
	return link.Meter{Neighborhood: m.group.neighborhood, Epoch: m.epoch.roster.Epoch, Slot: uint16(m.slot)}
}

func (m meter) makeHeader(datagramType wire.Type) wire.Header {
	id := m.getID()
	return wire.Header{Type: datagramType, Neighborhood: id.Neighborhood, Epoch: id.Epoch, Slot: id.Slot}
}

// path is a meter's address, and the replica that exchanges datagrams with it.
type path struct {
	address netip.AddrPort
	gateway uint32
}

// uplink is an authenticated datagram from a meter.
type uplink struct {
	meter
	from   path
	header wire.Header
	body   []byte
}

// HandleDatagram processes a datagram from the meter link. It keeps no reference
// to datagram.
func (n *Node) HandleDatagram(source netip.AddrPort, datagram []byte) {
	n.hasNewDatagrams = true
	n.stats.Datagrams[n.routeDatagram(source, datagram)]++
}

// HandleOverload records that datagrams arrive faster than the node reads them. No rule depends on this.
func (n *Node) HandleOverload() { n.stats.Overloads++ }

func (n *Node) routeDatagram(source netip.AddrPort, datagram []byte) Disposition {
	header, body, err := wire.Split(datagram)
	if len(datagram) > wire.MaxDatagramSize {
		return Oversized
	} else if err != nil || !header.Type.IsFromMeter() {
		return Malformed
	}
	g := n.groups[header.Neighborhood]
	sender, found := g.findSender(header, body)
	if !found {
		switch relayGroup := cmp.Or(g, n.findRelayGroup(header.Neighborhood)); {
		case relayGroup != nil && relayGroup.relayWithLeaderKeys(source, datagram):
			return Relayed
		case header.Type != wire.TypeSyncRequest:
		case g == nil:
			n.redirectMeter(source, body, datagram)
		case g.config != nil && g.mesh.leader != nil, g.hasCurrentConfig() && !n.center.IsUnreachable():
			g.serveUnlisted(source, datagram)
		}
		return UnknownMeter
	}
	if linkKey := n.getLinkKey(sender.epoch, sender.slot); linkKey == nil || !wire.Verify(datagram, linkKey) {
		sender.answerWithRouteNotice(source, header, body)
		return Forged
	}
	u := uplink{meter: sender, from: path{address: source, gateway: n.Node}, header: header, body: body}
	if n.recordKeepalive(u) {
		return Accepted
	}
	if l := g.mesh.leader; l != nil && !l.isReplaced() {
		u.recordPause()
		return l.handleUplink(u)
	}
	if p := g.findUplinkPeer(); p.IsReachable() {
		g.relayUplink(p, source, header, body)
		return Relayed
	}
	if header.Type == wire.TypeSyncRequest {
		sender.storeFirstAddress(source)
		u.recordPause()
		return g.serveRoster(u, func(reply wire.Header, body []byte) { sender.send(u.from, reply, body) })
	}
	return Unavailable
}

// findSender returns the meter that a datagram names. g may be nil.
func (g *group) findSender(header wire.Header, body []byte) (m meter, found bool) {
	if g == nil {
		return meter{}, false
	}
	return g.findSenderIn(g.config, header, body)
}

// findSenderIn is findSender for the epochs of config, which may be nil.
func (g *group) findSenderIn(config *neighborhoodConfig, header wire.Header, body []byte) (m meter, found bool) {
	if config == nil || header.Type != wire.TypeSyncRequest {
		return g.findSlotIn(config, header.Epoch, int(header.Slot))
	}
	key, err := rostersync.RequestKey(body)
	e, slot := config.findMeter(key)
	return meter{g, e, slot}, err == nil && e != nil
}

func (g *group) findSlot(epoch uint16, slot int) (m meter, found bool) {
	return g.findSlotIn(g.config, epoch, slot)
}

func (g *group) findSlotIn(config *neighborhoodConfig, epoch uint16, slot int) (m meter, found bool) {
	if config == nil {
		return meter{}, false
	}
	e := config.findEpoch(epoch)
	return meter{g, e, slot}, e != nil && slot < len(e.roster.Members)
}

func newRelay(address netip.AddrPort, header wire.Header, body []byte) *rpc.Relay {
	encoded, _ := address.MarshalBinary() // it never fails
	return &rpc.Relay{Address: encoded, Datagram: append(wire.AppendHeader(nil, header), body...)}
}

func parseRelay(relay *rpc.Relay) (address netip.AddrPort, header wire.Header, body []byte, ok bool) {
	header, body, err := wire.ParseHeader(relay.GetDatagram())
	ok = err == nil && address.UnmarshalBinary(relay.Address) == nil && address.IsValid()
	return address, header, body, ok
}

func (g *group) relay(p *peer.Peer, message *rpc.GroupMessage) {
	message.Neighborhood = g.neighborhood
	p.Send(message)
	p.Expedite()
}

func (g *group) relayUplink(p *peer.Peer, source netip.AddrPort, header wire.Header, body []byte) {
	g.relay(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Uplink{Uplink: newRelay(source, header, body)}})
}

func (g *group) handleRelayedUplink(p *peer.Peer, relay *rpc.Relay) {
	address, header, body, ok := parseRelay(relay)
	if !ok {
		return
	}
	if l := g.mesh.leader; l == nil || l.isReplaced() {
		g.forwardUplink(p, relay)
	} else if sender, found := g.findSender(header, body); found {
		u := uplink{meter: sender, from: path{address, g.mesh.getUplinkGateway(p, relay)}, header: header, body: body}
		u.recordPause()
		l.handleUplink(u)
	}
}

func (g *group) handleRelayedDownlink(relay *rpc.Relay) {
	n := g.node
	address, header, body, ok := parseRelay(relay)
	if !ok || header.Type.IsFromMeter() || header.Neighborhood != g.neighborhood {
		return
	}
	if relay.Gateway != nil {
		g.forwardDownlink(relay)
		return
	}
	if header.Type != wire.TypeAck && header.Type != wire.TypeSyncReply { // The others are timed requests.
		n.relaysUntil = n.timer.Now + 3*g.mesh.timing.RadioTimeout()
	}
	if receiver, found := g.findSlotIn(g.getGatewayConfig(), uint16(relay.Epoch), int(uint16(relay.Slot))); found {
		receiver.send(path{address, n.Node}, header, body)
	} else {
		g.requestMemberKeys()
	}
}

// send sends a datagram through the gateway of to or, without a route to that, directly.
func (m meter) send(to path, header wire.Header, body []byte) {
	n := m.group.node
	if p := m.group.mesh.findDownlinkPeer(to.gateway); p.IsReachable() {
		relay := newRelay(to.address, header, body)
		relay.Epoch, relay.Slot = uint32(m.epoch.roster.Epoch), uint32(m.slot)
		if p.Node != to.gateway {
			relay.Gateway = new(to.gateway)
		}
		m.group.relay(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Downlink{Downlink: relay}})
	} else if linkKey := n.getLinkKey(m.epoch, m.slot); linkKey != nil {
		if cap(n.datagramBuffer) < wire.MaxDatagramSize {
			n.datagramBuffer = make([]byte, 0, datagramBufferSize)
		}
		data := wire.AppendTag(append(wire.AppendHeader(n.datagramBuffer, header), body...), linkKey)
		n.datagramBuffer = data[len(data):]
		n.output.Datagrams = append(n.output.Datagrams, Datagram{Address: to.address, Data: slices.Clip(data)})
	}
}
