package nexthop

import (
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// enterMeshNamespace moves the test into a network namespace with one interface.
func enterMeshNamespace(t *testing.T) *netlink.Veth {
	runtime.LockOSThread() // The thread ends with the test, and its namespace with it.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("create a network namespace: %v", err)
	}
	schemetest.Must(0, netlink.LinkSetUp(schemetest.Must(netlink.LinkByName("lo")))) // Package net probes IPv6 on it.
	link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "mesh0"}, PeerName: "peer0"}
	schemetest.Must(0, netlink.LinkAdd(link))
	schemetest.Must(0, netlink.LinkSetUp(link))
	schemetest.Must(0, netlink.LinkSetUp(schemetest.Must(netlink.LinkByName(link.PeerName))))
	schemetest.Must(0, netlink.AddrAdd(link, schemetest.Must(netlink.ParseAddr("10.1.0.9/16"))))
	return link
}

func TestParentFollowsTheDefaultRoute(t *testing.T) {
	link := enterMeshNamespace(t)
	for _, step := range []struct {
		addedGateway     string
		metric           int
		listen, expected string
	}{
		{listen: ":7500"},
		{"10.1.0.2", 50, ":7500", "10.1.0.2:7500"},
		{listen: "[::]:7500"},
		{"fe80::2", 50, ":7501", "[fe80::2%mesh0]:7501"},
		{listen: "0.0.0.0:7500", expected: "10.1.0.2:7500"},
		{"fe80::3", 60, ":7500", "[fe80::2%mesh0]:7500"},
		{"fe80::4", 40, "[::]:7500", "[fe80::4%mesh0]:7500"},
		{"fe80::1", 30, ":7500", ""},
	} {
		if step.addedGateway != "" {
			schemetest.Must(0, netlink.RouteAdd(&netlink.Route{
				LinkIndex: link.Index, Gw: net.ParseIP(step.addedGateway), Priority: step.metric,
			}))
		}
		listenAddress := schemetest.Must(net.ResolveUDPAddr("udp", step.listen))
		parent, ok := schemetest.Must(NewDefaultRouter(listenAddress, []net.IP{net.ParseIP("fe80::1")})).GetParent()
		if ok != (step.expected != "") || ok && parent.String() != step.expected {
			t.Errorf("after %+v, GetParent returned %s and %t", step, parent, ok)
		}
	}
}

func TestListenAddressMustBeReachableByNeighbors(t *testing.T) {
	for _, address := range []string{":0", "10.1.0.9:7500", "[2001:db8::9]:7500"} {
		if _, err := NewDefaultRouter(schemetest.Must(net.ResolveUDPAddr("udp", address)), nil); err == nil {
			t.Errorf("address %s was accepted", address)
		}
	}
}

// The kernel loops a multicast datagram back to the sockets that would receive a neighbor's.
func TestListeningSocketReceivesMulticastFromTheLinkLocalAddress(t *testing.T) {
	link := enterMeshNamespace(t)
	ownAddress := schemetest.Must(netlink.ParseAddr("fe80::9/64"))
	ownAddress.Flags = unix.IFA_F_NODAD
	schemetest.Must(0, netlink.AddrAdd(link, ownAddress))
	listenAddress := &net.UDPAddr{Port: 7500}
	router := schemetest.Must(NewDefaultRouter(listenAddress, nil))
	if address := router.GetLinkLocalAddress(); address.IsValid() {
		t.Errorf("without a default route the address is %s, expected none", address)
	}
	socket := schemetest.Must(net.ListenUDP("udp", listenAddress))
	defer socket.Close()
	for _, step := range []struct{ gateway, group, expected string }{
		{"10.1.0.2", "255.255.255.255:7500", "10.1.0.9:7500"},
		{"fe80::2", "[ff02::1%mesh0]:7500", "[fe80::9%mesh0]:7500"},
	} {
		schemetest.Must(0, netlink.RouteAdd(&netlink.Route{LinkIndex: link.Index, Gw: net.ParseIP(step.gateway)}))
		router.GetParent()
		schemetest.Must(socket.WriteToUDPAddrPort([]byte{1}, netip.MustParseAddrPort(step.group)))
		schemetest.Must(0, socket.SetReadDeadline(time.Now().Add(20*time.Second)))
		_, source, err := socket.ReadFromUDPAddrPort(make([]byte, 1))
		address := router.GetLinkLocalAddress()
		if err != nil || address.String() != step.expected || source.Addr().Unmap().As16() != address.Addr().As16() {
			t.Errorf("%+v: the address is %s, and the source %s, with error %v", step, address, source, err)
		}
	}
}
