// Package nexthop finds a Linux meter's parent in a mesh, which is its default router, and its other neighbors.
package nexthop

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"
)

// No network has these addresses (RFC 6666 and RFC 7600), so the kernel's route to them
// is the default route that it prefers. Looking a route up sends nothing.
var (
	unassignedIPv6 = net.ParseIP("100::1")
	unassignedIPv4 = net.ParseIP("192.0.0.8")
)

// DefaultRouter is a meter.NeighborTable.
type DefaultRouter struct {
	port uint16
	// destinations has one address of each family, in order of preference.
	destinations  []net.IP
	borderRouters []netip.Addr
	// route is the last default route that the kernel has had. Its Gw is nil before the first.
	route netlink.Route
	// neighborPath is empty without a neighbor file. neighbors is its last valid content.
	neighborPath string
	neighbors    []netip.Addr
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

// UseNeighborFile takes the neighbors from the file at path, which the routing daemon keeps current. It has their IP
// addresses, best first, separated by white space. A later version that is unreadable or invalid is ignored.
func (r *DefaultRouter) UseNeighborFile(path string) error {
	r.neighborPath = path
	return r.readNeighborFile()
}

func (r *DefaultRouter) readNeighborFile() error {
	content, err := os.ReadFile(r.neighborPath)
	if err != nil {
		return err
	}
	var neighbors []netip.Addr
	for field := range strings.FieldsSeq(strings.TrimPrefix(string(content), "\ufeff")) {
		address, err := netip.ParseAddr(field)
		if err != nil {
			return fmt.Errorf("%s has %.50q, expected an IP address", r.neighborPath, field)
		}
		neighbors = append(neighbors, address.Unmap())
	}
	r.neighbors = neighbors
	return nil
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
	return r.makeNeighbor(convertAddress(r.route.Gw), r.route.LinkIndex)
}

// makeNeighbor returns false for a border router. An IPv6 link-local address gets the name of its interface as its
// zone, like the source address of a received datagram.
func (r *DefaultRouter) makeNeighbor(address netip.Addr, linkIndex int) (netip.AddrPort, bool) {
	if !address.IsValid() || slices.Contains(r.borderRouters, address.WithZone("")) {
		return netip.AddrPort{}, false
	}
	if address.Is6() && address.IsLinkLocalUnicast() && address.Zone() == "" {
		link, err := net.InterfaceByIndex(linkIndex)
		if err != nil {
			return netip.AddrPort{}, false // The interface was removed after the lookup.
		}
		address = address.WithZone(link.Name)
	}
	return netip.AddrPortFrom(address, r.port), true
}

// IsComplete implements meter.NeighborTable. The kernel's own table has only the neighbors that it has sent to.
func (r *DefaultRouter) IsComplete() bool { return r.neighborPath != "" }

// ListNeighbors implements meter.NeighborTable. It returns the routers of all default routes by their metric, and then
// the addresses in the neighbor file.
func (r *DefaultRouter) ListNeighbors() (neighbors []netip.AddrPort) {
	family := syscall.AF_INET6
	if r.route.Gw.To4() != nil {
		family = syscall.AF_INET
	}
	routes, _ := netlink.RouteListFiltered(family, &netlink.Route{}, netlink.RT_FILTER_DST) // A failure lists none.
	slices.SortStableFunc(routes, func(a, b netlink.Route) int { return cmp.Compare(a.Priority, b.Priority) })
	for _, route := range routes {
		if neighbor, ok := r.makeNeighbor(convertAddress(route.Gw), route.LinkIndex); ok {
			neighbors = append(neighbors, neighbor)
		}
	}
	if r.IsComplete() {
		_ = r.readNeighborFile() // The daemon may be rewriting it.
	}
	for _, address := range r.neighbors {
		if neighbor, ok := r.makeNeighbor(address, r.route.LinkIndex); ok {
			neighbors = append(neighbors, neighbor)
		}
	}
	return neighbors
}

// GetLinkLocalAddress implements meter.NeighborTable. It returns the source of a datagram to the default router, or
// the zero value without one.
func (r *DefaultRouter) GetLinkLocalAddress() netip.Addr {
	link, err := net.InterfaceByIndex(r.route.LinkIndex)
	if err != nil {
		return netip.Addr{}
	}
	// Connecting a UDP socket only looks up the route.
	socket, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: r.route.Gw, Port: int(r.port), Zone: link.Name})
	if err != nil {
		return netip.Addr{}
	}
	defer socket.Close()
	source, _ := netip.ParseAddrPort(socket.LocalAddr().String()) // It is a UDP address.
	return source.Addr()
}

func convertAddress(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}
