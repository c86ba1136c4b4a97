// Package nexthop finds a Linux meter's parent in a mesh, which is its default router.
package nexthop

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
)

// No network has these addresses (RFC 6666 and RFC 7600), so the kernel's route to them
// is the default route that it prefers. Looking a route up sends nothing.
var (
	unassignedIPv6 = net.ParseIP("100::1")
	unassignedIPv4 = net.ParseIP("192.0.0.8")
)

// DefaultRouter is a meter.Topology.
type DefaultRouter struct {
	port uint16
	// destinations has one address of each family, in order of preference.
	destinations  []net.IP
	borderRouters []netip.Addr
}

// NewDefaultRouter returns the topology of a meter that listens on listenAddress, and whose
// neighbors use the same port. The host 0.0.0.0 selects the IPv4 router, :: the IPv6 one, and
// no host the IPv6 one if there is one. None of borderRouters is a parent.
func NewDefaultRouter(listenAddress *net.UDPAddr, borderRouters []net.IP) (*DefaultRouter, error) {
	router := &DefaultRouter{port: uint16(listenAddress.Port)}
	switch host := listenAddress.IP; {
	case router.port == 0 || host != nil && !host.IsUnspecified():
		return nil, fmt.Errorf("the address is %s, expected all interfaces and the port that every meter of the "+
			"mesh uses, such as :7500", listenAddress)
	case host == nil:
		router.destinations = []net.IP{unassignedIPv6, unassignedIPv4}
	case host.To4() == nil:
		router.destinations = []net.IP{unassignedIPv6}
	default:
		router.destinations = []net.IP{unassignedIPv4}
	}
	for _, ip := range borderRouters {
		router.borderRouters = append(router.borderRouters, convertAddress(ip))
	}
	return router, nil
}

// GetParent implements meter.Topology. An IPv6 link-local address has the name of its
// interface as its zone, like the source address of a received datagram.
func (r *DefaultRouter) GetParent() (netip.AddrPort, bool) {
	for _, destination := range r.destinations {
		routes, err := netlink.RouteGet(destination)
		if err != nil || len(routes) == 0 || routes[0].Gw == nil {
			continue // Without a default route the error is ENETUNREACH.
		}
		address := convertAddress(routes[0].Gw)
		if slices.Contains(r.borderRouters, address) {
			break
		}
		if address.Is6() && address.IsLinkLocalUnicast() {
			link, err := net.InterfaceByIndex(routes[0].LinkIndex)
			if err != nil {
				continue // The interface was removed after the lookup.
			}
			address = address.WithZone(link.Name)
		}
		return netip.AddrPortFrom(address, r.port), true
	}
	return netip.AddrPort{}, false
}

func convertAddress(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}
