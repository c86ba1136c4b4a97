// Package host is the boundary between a node and its operating system.
// Production commands use System. Only the simulator constructs another Host,
// so no configuration of a production node can inject a fault.
package host

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Host provides the clock, network and disk of one node.
type Host struct {
	// Now returns the wall clock, which may step. Timeouts do not use it.
	Now func() time.Time
	// ClockSteps announces a step of the wall clock. If it is nil, a node notices the step when
	// it next has work.
	ClockSteps <-chan struct{}
	// Dial opens every outgoing TCP connection.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// FS holds the node's data directory.
	FS vfs.FS
	// DropDatagram reports whether a meter datagram is lost. It may be nil.
	DropDatagram func(outbound bool) bool
	// MapAddress translates the source of an inbound meter datagram, and back for the
	// destination of an outbound one. It may be nil.
	MapAddress func(address netip.AddrPort, outbound bool) netip.AddrPort
}

// System returns the Host of the operating system.
func System() Host {
	dialer := net.Dialer{KeepAlive: -1} // gRPC sends its own pings
	return Host{
		Now: time.Now,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		},
		FS: vfs.Default,
	}
}
