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

// DefaultRouter is a meter.MulticastTopology.
type DefaultRouter struct {
	port uint16
	// destinations has one address of each family, in order of preference.
	destinations  []net.IP
	borderRouters []netip.Addr
	// route is the last default route that the kernel has had. Its Gw is nil before the first.
	route netlink.Route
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

// GetParent implements meter.Topology. Without a default route it returns the last parent.
func (r *DefaultRouter) GetParent() (netip.AddrPort, bool) {
	for _, destination := range r.destinations {
		// Without a default route the error is ENETUNREACH.
		if routes, err := netlink.RouteGet(destination); err == nil && len(routes) > 0 && routes[0].Gw != nil {
			r.route = routes[0]
			break
		}
	}
	address := convertAddress(r.route.Gw)
	if !address.IsValid() || slices.Contains(r.borderRouters, address) {
		return netip.AddrPort{}, false
	}
	if address.Is6() && address.IsLinkLocalUnicast() { // The source of a received datagram has that zone too.
		link, err := net.InterfaceByIndex(r.route.LinkIndex)
		if err != nil {
			return netip.AddrPort{}, false // The interface was removed after the lookup.
		}
		address = address.WithZone(link.Name)
	}
	return netip.AddrPortFrom(address, r.port), true
}

// GetLinkLocalAddress implements meter.MulticastTopology. It returns the source of a datagram to the last default
// router, or the zero value without one.
func (r *DefaultRouter) GetLinkLocalAddress() netip.AddrPort {
	link, err := net.InterfaceByIndex(r.route.LinkIndex)
	if err != nil {
		return netip.AddrPort{}
	}
	// Connecting a UDP socket only looks up the route.
	socket, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: r.route.Gw, Port: int(r.port), Zone: link.Name})
	if err != nil {
		return netip.AddrPort{}
	}
	defer socket.Close()
	source, _ := netip.ParseAddrPort(socket.LocalAddr().String()) // It is a UDP address.
	return netip.AddrPortFrom(source.Addr(), r.port)
}

func convertAddress(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}
