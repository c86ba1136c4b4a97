package simnode

import (
	"encoding/binary"
	"net/netip"
)

// A meter host has one address, and the collectors of a mesh use different ports of it. A fog
// node must see each in a prefix of its own, so IP:PORT becomes [fd00:IP:PORT::1]:PORT.

func mapCollectorAddress(address netip.AddrPort, outbound bool) netip.AddrPort {
	octets := address.Addr().As16()
	if outbound {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(octets[2:])), address.Port())
	}
	mapped := [16]byte{0: 0xfd, 15: 1}
	copy(mapped[2:], octets[12:])
	binary.BigEndian.PutUint16(mapped[6:], address.Port())
	return netip.AddrPortFrom(netip.AddrFrom16(mapped), address.Port())
}
