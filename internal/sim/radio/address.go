package radio

import (
	"encoding/binary"
	"net/netip"
)

const neighborPort = 4000

// GetNeighborAddress returns the link-local address of a meter of a Link.
func GetNeighborAddress(meter int) netip.AddrPort {
	octets := [16]byte{0xfe, 0x80}
	binary.BigEndian.PutUint32(octets[12:], uint32(meter))
	return netip.AddrPortFrom(netip.AddrFrom16(octets), neighborPort)
}

// findNeighbor is the inverse of GetNeighborAddress.
func (l *Link) findNeighbor(address netip.AddrPort) (meter int, ok bool) {
	octets := address.Addr().As16()
	meter = int(binary.BigEndian.Uint32(octets[12:]))
	return meter, meter < l.meterCount && address == GetNeighborAddress(meter)
}

// Topology implements meter.Topology for a meter that can relay.
type Topology struct {
	Link  *Link
	Meter int
}

// GetParent returns the link-local address of the meter's parent.
func (t Topology) GetParent() (netip.AddrPort, bool) {
	if parent, ok := t.Link.GetParent(t.Meter); ok {
		return GetNeighborAddress(parent), true
	}
	return netip.AddrPort{}, false
}

// MulticastTopology implements meter.MulticastTopology.
type MulticastTopology struct{ Topology }

// GetLinkLocalAddress returns the meter's own address.
func (t MulticastTopology) GetLinkLocalAddress() netip.AddrPort { return GetNeighborAddress(t.Meter) }

// NewTopology returns the meter.Topology of a meter that can relay, by Multihop.Neighbors.
func (l *Link) NewTopology(meter int) interface{ GetParent() (netip.AddrPort, bool) } {
	if l.config.Multihop.Neighbors == NeighborsNone {
		return Topology{l, meter}
	}
	return MulticastTopology{Topology{l, meter}}
}
