package meter

import "net/netip"

// Topology is what a mesh network stack must offer for a meter to relay reports.
type Topology interface {
	// GetParent returns the link-local address and fogsum port of the next hop toward the
	// border router. It returns false if there is none, or if it is the border router.
	// Call Meter.Tick when the result changes.
	GetParent() (parent netip.AddrPort, ok bool)
}

// ReceiveFrom is Receive for a meter with a Topology, which answers its neighbors at source.
func (m *Meter) ReceiveFrom(now Time, _ netip.AddrPort, datagram []byte, out *Output) error {
	return m.Receive(now, datagram, out)
}
