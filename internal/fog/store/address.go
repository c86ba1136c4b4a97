package store

import (
	"encoding/binary"
	"net/netip"
)

const addressSize = 22

// Address is the value of a KindAddress record: a 16-byte IP address, a port and a version.
type Address struct {
	netip.AddrPort
	// Version increases with each change, so that replicas agree on the latest address. It is at least the
	// Unix time of the meter's last announcement. Log formats 1 and 2 had a node number here, which
	// serves as a first version.
	Version uint32
}

// Append appends the encoding of a to dst.
func (a Address) Append(dst []byte) []byte {
	ip := a.Addr().As16()
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(append(dst, ip[:]...), a.Port()), a.Version)
}

// ParseAddress returns the zero Address unless value is an encoded one.
func ParseAddress(value []byte) Address {
	if len(value) != addressSize {
		return Address{}
	}
	address := netip.AddrPortFrom(netip.AddrFrom16([16]byte(value)).Unmap(), binary.BigEndian.Uint16(value[16:]))
	return Address{AddrPort: address, Version: binary.BigEndian.Uint32(value[18:])}
}
