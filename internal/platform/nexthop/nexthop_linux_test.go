package nexthop

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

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

func TestNeighborsAreTheOtherRoutersAndThoseInTheFile(t *testing.T) {
	link, path := enterMeshNamespace(t), filepath.Join(t.TempDir(), "neighbors")
	var routes []*netlink.Route
	for metric, gateway := range []string{"10.1.0.2", "10.1.0.3", "10.1.0.1"} {
		routes = append(routes, &netlink.Route{LinkIndex: link.Index, Gw: net.ParseIP(gateway), Priority: 1 + metric})
		schemetest.Must(0, netlink.RouteAdd(routes[metric]))
	}
	router := schemetest.Must(NewDefaultRouter(&net.UDPAddr{Port: 7500}, []net.IP{net.ParseIP("10.1.0.1")}))
	expectTable := func(expected string) {
		t.Helper()
		parent, _ := router.GetParent()
		actual := fmt.Sprint(router.GetLinkLocalAddress(), parent, router.ListNeighbors(), router.IsComplete())
		if actual = strings.ReplaceAll(actual, "10.1.0.", ""); actual != expected {
			t.Errorf("the table is %q, expected %q", actual, expected)
		}
	}
	expectTable("9 2:7500 [2:7500 3:7500] false")
	if router.UseNeighborFile(path) == nil {
		t.Error("a missing file was accepted")
	}
	schemetest.Must(0, os.WriteFile(path, []byte("\ufeff10.1.0.4\r\n\r\nfe80::5 10.1.0.1\r\n"), 0o600))
	schemetest.Must(0, router.UseNeighborFile(path))
	expectTable("9 2:7500 [2:7500 3:7500 4:7500 [fe80::5%mesh0]:7500] true")
	schemetest.Must(0, os.WriteFile(path, []byte("10.1.0.6\n10.1."), 0o600))
	for _, route := range routes {
		schemetest.Must(0, netlink.RouteDel(route))
	}
	expectTable("9 2:7500 [4:7500 [fe80::5%mesh0]:7500] true")
	if err := router.UseNeighborFile(path); err == nil || !strings.Contains(err.Error(), `"10.1."`) {
		t.Errorf("the error is %v, expected one that names the invalid address", err)
	}
}
