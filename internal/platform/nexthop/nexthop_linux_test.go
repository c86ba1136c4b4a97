package nexthop

import (
	"net"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestParentFollowsTheDefaultRoute(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its namespace with it.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("create a network namespace: %v", err)
	}
	link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "mesh0"}, PeerName: "peer0"}
	schemetest.Must(0, netlink.LinkAdd(link))
	schemetest.Must(0, netlink.LinkSetUp(link))
	schemetest.Must(0, netlink.LinkSetUp(schemetest.Must(netlink.LinkByName(link.PeerName))))
	schemetest.Must(0, netlink.AddrAdd(link, schemetest.Must(netlink.ParseAddr("10.1.0.9/16"))))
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
