package replica

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// A path is encoded as a 16-byte IP address, a port and a node number.
	pathSize           = 22
	datagramBufferSize = 16 << 10
)

// meterID names a meter within a neighborhood.
type meterID struct {
	epoch, slot uint16
}

// path is how a meter was reached: its address, as the replica gateway saw it.
type path struct {
	address netip.AddrPort
	gateway uint32
}

func (p path) encode() (encoded [pathSize]byte) {
	*(*[16]byte)(encoded[:]) = p.address.Addr().As16()
	binary.BigEndian.PutUint16(encoded[16:], p.address.Port())
	binary.BigEndian.PutUint32(encoded[18:], p.gateway)
	return encoded
}

func parsePath(encoded []byte) (p path, ok bool) {
	if len(encoded) != pathSize {
		return path{}, false
	}
	address := netip.AddrPortFrom(netip.AddrFrom16([16]byte(encoded)).Unmap(), binary.BigEndian.Uint16(encoded[16:]))
	return path{address: address, gateway: binary.BigEndian.Uint32(encoded[18:])}, true
}

// findPath returns the stored path of a meter.
func (g *group) findPath(meter meterID) (p path, found bool) {
	return parsePath(g.records.Table(store.TableKey{Kind: store.KindAddress, Epoch: meter.epoch}).Get(int(meter.slot)))
}

// HandleDatagram processes a datagram from the meter link. It keeps no reference
// to datagram.
func (n *Node) HandleDatagram(source netip.AddrPort, datagram []byte) {
	n.stats.Datagrams[n.routeDatagram(source, datagram)]++
	n.batching.hasTraffic = true
	n.scheduleFlush()
}

func (n *Node) routeDatagram(source netip.AddrPort, datagram []byte) Disposition {
	header, body, err := wire.Split(datagram)
	if len(datagram) > wire.MaxDatagramSize {
		return Oversized
	} else if err != nil {
		return Malformed
	}
	g := n.groupsByID[header.Neighborhood]
	if g == nil || g.config == nil {
		return UnknownMeter
	}
	e, slot := g.config.findEpoch(header.Epoch), int(header.Slot)
	if header.Type == wire.TypeSyncRequest {
		meterKey, err := rostersync.RequestKey(body)
		if err != nil {
			return Malformed
		}
		e, slot = g.config.findMeter(meterKey)
	}
	linkKey := n.getLinkKey(e, slot)
	if linkKey == nil {
		return UnknownMeter
	} else if !wire.Verify(datagram, linkKey) {
		return Forged
	}

	meter, from := meterID{epoch: header.Epoch, slot: header.Slot}, path{address: source, gateway: n.Node}
	switch header.Type {
	case wire.TypeSyncRequest:
		return g.serveRoster(source, header, body, e, slot)
	case wire.TypeProbeReply:
		return g.handleProbeReply(meter, source, body)
	case wire.TypeReport, wire.TypeOffsets, wire.TypeShareResponse, wire.TypePoll:
		if g.leader != nil {
			return g.leader.handleUplink(from, header, body)
		}
		return g.relayUplink(from, header, wire.StripTag(datagram))
	default:
		return Malformed
	}
}

func (g *group) serveRoster(source netip.AddrPort, header wire.Header, body []byte, e *epoch, slot int) Disposition {
	member := &e.roster.Members[slot]
	// A meter that leaves without a next neighborhood erases its key, so it must
	// not get an answer before the center has said whether it has one.
	isLeaving := member.Until != 0 || e != g.config.getLatestEpoch()
	if isLeaving && !g.config.located[member.Key] {
		locate := &rpc.LocateMeter{MeterKey: slices.Clone(member.Key[:])}
		g.request(operationKey{kind: operationLocateMeter, interval: uint32(slot)}, &rpc.Operation{
			Kind: &rpc.Operation_LocateMeter{LocateMeter: locate},
		})
		// The meter's retry goes to another replica, which would defer it again.
		g.config.deferredSyncs[member.Key] = deferredSync{source: source, header: header, body: slices.Clone(body)}
		return Unavailable
	}
	reply, err := g.config.syncServer.Respond(member.Key, body)
	if err != nil {
		return Malformed
	}
	header.Type = wire.TypeSyncReply
	g.node.emitDatagram(source, header, reply, g.node.getLinkKey(e, slot))
	return Accepted
}

// deferredSync is an authenticated sync request that waits for LocateMeter.
type deferredSync struct {
	source netip.AddrPort
	header wire.Header
	body   []byte
}

func (g *group) applyForward(meterKey, route []byte) {
	key := keys.Public(meterKey)
	if g.config.located[key] = true; len(route) > 0 {
		g.config.syncServer.SetForward(key, route)
	}
	if request, found := g.config.deferredSyncs[key]; found {
		delete(g.config.deferredSyncs, key)
		e, slot := g.config.findMeter(key)
		g.serveRoster(request.source, request.header, request.body, e, slot)
	}
}

func (g *group) relayUplink(from path, header wire.Header, untagged []byte) Disposition {
	n := g.node
	p := n.findPeer(g.adoptedLeader)
	if !p.isReachable() {
		return Unavailable
	}
	if header.Type == wire.TypeReport {
		g.election.relayedAt, g.election.lastRelayedAt = min(g.election.relayedAt, n.now), n.now
	}
	encoded := from.encode()
	g.send(p, &rpc.GroupMessage{
		Kind: &rpc.GroupMessage_Uplink{Uplink: &rpc.Relay{Address: encoded[:], Datagram: slices.Clone(untagged)}},
	})
	if header.Type == wire.TypeShareResponse {
		p.expedite()
	}
	return Relayed
}

// parseRelay also checks that the datagram names a slot of a known epoch.
func (g *group) parseRelay(relay *rpc.Relay) (p path, header wire.Header, body []byte, ok bool) {
	p, ok = parsePath(relay.Address)
	header, body, err := wire.ParseHeader(relay.Datagram)
	if !ok || err != nil || g.config == nil {
		return p, header, nil, false
	}
	e := g.config.findEpoch(header.Epoch)
	return p, header, body, e != nil && int(header.Slot) < len(e.roster.Members)
}

func (l *leader) handleRelayedUplink(p *peer, relay *rpc.Relay) {
	if from, header, body, ok := l.parseRelay(relay); ok {
		if from.gateway = p.node; header.Type == wire.TypeReport {
			l.node.link.lastRelayAt = l.node.now
		}
		l.handleUplink(from, header, body)
	}
}

func (g *group) handleDownlink(relay *rpc.Relay) {
	g.election.relayedAt = never
	if to, header, body, ok := g.parseRelay(relay); ok &&
		(header.Type == wire.TypeAck || header.Type == wire.TypeShareRequest) {
		if to.gateway = g.node.Node; header.Type == wire.TypeShareRequest {
			g.node.batching.relaysSharesUntil = g.node.now + g.node.timing.RadioTimeout()
		}
		g.sendToMeter(meterID{epoch: header.Epoch, slot: header.Slot}, to, header.Type, body)
	}
}

// sendToMeter sends a datagram through the gateway of to or, if that gateway is
// not reachable, directly.
func (g *group) sendToMeter(meter meterID, to path, datagramType wire.Type, body []byte) {
	n := g.node
	header := wire.Header{Type: datagramType, Neighborhood: g.neighborhood, Epoch: meter.epoch, Slot: meter.slot}
	if to.gateway != n.Node {
		if p := n.findPeer(to.gateway); p.isReachable() && slices.Contains(g.participants, p.node) {
			encoded := to.encode()
			relay := &rpc.Relay{Address: encoded[:], Datagram: append(wire.AppendHeader(nil, header), body...)}
			g.send(p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Downlink{Downlink: relay}})
			if datagramType == wire.TypeShareRequest {
				p.expedite()
			}
			return
		}
	}
	if linkKey := n.getLinkKey(g.config.findEpoch(meter.epoch), int(meter.slot)); linkKey != nil {
		n.emitDatagram(to.address, header, body, linkKey)
	}
}

func (n *Node) emitDatagram(address netip.AddrPort, header wire.Header, body []byte, linkKey *keys.Symmetric) {
	if cap(n.datagramBuffer) < wire.MaxDatagramSize {
		n.datagramBuffer = make([]byte, 0, datagramBufferSize)
	}
	data := wire.AppendTag(append(wire.AppendHeader(n.datagramBuffer, header), body...), linkKey)
	n.datagramBuffer = data[len(data):]
	n.output.Datagrams = append(n.output.Datagrams, Datagram{Address: address, Data: slices.Clip(data)})
}
