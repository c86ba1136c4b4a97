package apitest

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
)

func TestPortOfAStoppedNodeRefusesConnectionsAndStaysInUse(t *testing.T) {
	cluster := StartCluster(t, 1, NewState(1, 1, 2_000_000))
	cluster.StopNode(0)
	address := netip.MustParseAddrPort(strings.TrimPrefix(cluster.Config.URLs[0], "https://"))
	if _, err := net.Dial("tcp", address.String()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a connection returned %v, expected ECONNREFUSED", err)
	}
	// Without SO_REUSEADDR, this conflicts with the sockets that a listener on port 0 avoids.
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	RequireNoError(t, err)
	defer func() { RequireNoError(t, syscall.Close(descriptor)) }()
	err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: int(address.Port()), Addr: address.Addr().As4()})
	if !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a bind returned %v, expected EADDRINUSE", err)
	}
}
