package udp

import (
	"errors"
	"net"
	"slices"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// multicastHopLimit replaces the default of 1, with which no border router forwards a datagram.
const multicastHopLimit = 64

// configureMulticast makes multicast datagrams leave through the interface of the address to
// which conn is bound. For IPv6 the kernel ignores that address, and may choose the backhaul.
func configureMulticast(conn *net.UDPConn) error {
	local, _ := conn.LocalAddr().(*net.UDPAddr)
	if local.IP.To4() != nil {
		return ipv4.NewPacketConn(conn).SetMulticastTTL(multicastHopLimit)
	}
	owner, err := findInterface(local.IP)
	if owner != nil {
		err = ipv6.NewPacketConn(conn).SetMulticastInterface(owner)
	}
	return errors.Join(err, ipv6.NewPacketConn(conn).SetMulticastHopLimit(multicastHopLimit))
}

// findInterface returns the interface that has ip, or nil for the unspecified address.
func findInterface(ip net.IP) (*net.Interface, error) {
	if ip.IsUnspecified() {
		return nil, nil
	}
	interfaces, err := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, err := candidate.Addrs()
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(addresses, func(address net.Addr) bool {
			network, ok := address.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		}) {
			return &candidate, nil
		}
	}
	return nil, err
}
