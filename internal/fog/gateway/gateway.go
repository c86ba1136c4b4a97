// Package gateway is the part of every replica that faces the meter link. It checks the tags of the datagrams that the
// node receives, adds its own to those that it sends, and relays both for the leader. It does no I/O.
package gateway

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const datagramBufferSize = 16 << 10

// Datagram is a message to a meter.
type Datagram struct {
	Address netip.AddrPort
	Data    []byte
}

// Path is a meter's address, and the replica that exchanges datagrams with it.
type Path struct {
	Address netip.AddrPort
	Gateway uint32
}

// Message is a datagram from a meter, without its tag.
type Message struct {
	From   Path
	Header wire.Header
	Body   []byte
}

// Uplink is a Message whose tag some replica has checked.
type Uplink struct {
	replica.Meter
	Message
}

// Gateway is the state of one node.
type Gateway struct {
	host       *replica.Host
	assignment *replica.Assignment
	datagrams  []Datagram
	// datagramBuffer is the unused end of the array behind datagrams.
	datagramBuffer []byte
	// relaysUntil is the time until which a leader awaits answers to datagrams that were relayed here.
	relaysUntil time.Duration
	// relayNeighborhoods holds the neighborhoods that only a leader has announced.
	relayNeighborhoods map[uint32]*replica.Neighborhood
	leaderKeys         map[*replica.Neighborhood]leaderKeys
}

// New returns the gateway of host.
func New(host *replica.Host, assignment *replica.Assignment) *Gateway {
	return &Gateway{
		host: host, assignment: assignment, relayNeighborhoods: map[uint32]*replica.Neighborhood{},
		leaderKeys: map[*replica.Neighborhood]leaderKeys{},
	}
}

// HandleAssignment discards the state of the neighborhoods that the new assignment lacks.
func (w *Gateway) HandleAssignment() {
	clear(w.relayNeighborhoods)
	maps.DeleteFunc(w.leaderKeys, func(n *replica.Neighborhood, _ leaderKeys) bool {
		return w.assignment.FindNeighborhood(n.Number) != n
	})
}

// Authenticate returns Accepted if datagram has the tag of a meter in a roster here. Relayed means that only the
// leader lists its sender, and gets it. With UnknownMeter the result has a Message and perhaps a Neighborhood, and with
// Forged it names the claimed sender. The result refers to datagram.
func (w *Gateway) Authenticate(source netip.AddrPort, datagram []byte) (Uplink, Disposition) {
	header, body, err := wire.Split(datagram)
	if len(datagram) > wire.MaxDatagramSize {
		return Uplink{}, Oversized
	} else if err != nil || !header.Type.IsFromMeter() {
		return Uplink{}, Malformed
	}
	n := w.assignment.FindNeighborhood(header.Neighborhood)
	sender, found := n.FindSender(header, body)
	u := Uplink{sender, Message{Path{source, w.host.Node}, header, body}}
	if !found {
		if relaying := cmp.Or(n, w.findRelayNeighborhood(header.Neighborhood)); relaying != nil &&
			w.relayWithLeaderKeys(relaying, u.Message, datagram) {
			return Uplink{}, Relayed
		}
		return Uplink{replica.Meter{Neighborhood: n}, u.Message}, UnknownMeter
	}
	if !w.verifyTag(sender, datagram) {
		return u, Forged
	}
	return u, Accepted
}

func (w *Gateway) verifyTag(sender replica.Meter, datagram []byte) bool {
	linkKey := w.host.Keys.GetLinkKey(sender.Epoch, sender.Slot)
	return linkKey != nil && wire.Verify(datagram, linkKey)
}

// Send sends a datagram to m through to.Gateway or, without a route to that replica, directly.
func (w *Gateway) Send(m replica.Meter, to Path, header wire.Header, body []byte) {
	if p := m.Neighborhood.Mesh.FindDownlinkPeer(to.Gateway); p.IsReachable() {
		relay := newRelay(to.Address, header, body)
		relay.Epoch, relay.Slot = uint32(m.Epoch.Roster.Epoch), uint32(m.Slot)
		if p.Node != to.Gateway {
			relay.Gateway = new(to.Gateway)
		}
		sendMessage(m.Neighborhood, p, &rpc.GroupMessage{Kind: &rpc.GroupMessage_Downlink{Downlink: relay}})
	} else if linkKey := w.host.Keys.GetLinkKey(m.Epoch, m.Slot); linkKey != nil {
		w.SendWithKey(to.Address, linkKey, header, body)
	}
}

// SendWithKey sends a datagram from this node's own socket.
func (w *Gateway) SendWithKey(address netip.AddrPort, linkKey *keys.Symmetric, header wire.Header, body []byte) {
	if cap(w.datagramBuffer) < wire.MaxDatagramSize {
		w.datagramBuffer = make([]byte, 0, datagramBufferSize)
	}
	data := wire.AppendTag(append(wire.AppendHeader(w.datagramBuffer, header), body...), linkKey)
	w.datagramBuffer = data[len(data):]
	w.datagrams = append(w.datagrams, Datagram{Address: address, Data: slices.Clip(data)})
}

// TakeDatagrams returns the datagrams since the last call. The caller owns them.
func (w *Gateway) TakeDatagrams() (datagrams []Datagram) {
	datagrams, w.datagrams = w.datagrams, nil
	return datagrams
}

// AwaitsAnswers reports whether another leader is timing requests that this node has sent for it.
func (w *Gateway) AwaitsAnswers() bool { return w.host.Timer.Now < w.relaysUntil }
