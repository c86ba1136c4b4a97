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

// NeighborTable implements meter.NeighborTable for a meter whose stack lists more than its parent.
type NeighborTable struct{ Topology }

// NewTopology returns the meter.Topology of a meter that can relay, by Multihop.Neighbors.
func (l *Link) NewTopology(meter int) interface{ GetParent() (netip.AddrPort, bool) } {
	if l.config.Multihop.Neighbors == NeighborsNone {
		return Topology{l, meter}
	}
	return NeighborTable{Topology{l, meter}}
}

// GetLinkLocalAddress returns the meter's own address.
func (t NeighborTable) GetLinkLocalAddress() netip.Addr { return GetNeighborAddress(t.Meter).Addr() }

// IsComplete reports whether ListNeighbors returns more than a secondary parent.
func (t NeighborTable) IsComplete() bool {
	return t.Link.config.Multihop.Neighbors != NeighborsSecondary
}

// ListNeighbors returns link-local addresses, best first, without that of the parent.
func (t NeighborTable) ListNeighbors() (addresses []netip.AddrPort) {
	parent, _ := t.GetParent()
	for _, node := range t.Link.hops.ListNeighbors(t.Meter + 1) {
		if address := GetNeighborAddress(node - 1); address != parent {
			addresses = append(addresses, address)
		}
	}
	if !t.IsComplete() {
		return addresses[:min(len(addresses), 1)]
	}
	return addresses
}
