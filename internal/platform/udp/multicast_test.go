package udp

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMulticastUsesTheBoundInterfaceAndPassesRouters(t *testing.T) {
	loopback, err := findInterface(net.IPv6loopback)
	if loopback == nil {
		t.Skipf("no interface has the address ::1: %v", err)
	}
	socket, err := Listen("udp", "[::1]:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for option, expected := range map[int]int{
		unix.IPV6_MULTICAST_IF: loopback.Index, unix.IPV6_MULTICAST_HOPS: multicastHopLimit,
	} {
		if actual, err := unix.GetsockoptInt(int(socket.file.Fd()), unix.IPPROTO_IPV6, option); actual != expected {
			t.Errorf("socket option %d is %d, expected %d: %v", option, actual, expected, err)
		}
	}
}
