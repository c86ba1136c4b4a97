// Package transporttest provides an in-memory network, on which gRPC runs in the
// virtual time of testing/synctest.
package transporttest

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
)

const (
	segmentSize         = 16 << 10
	maxSegmentsInFlight = 256
	packetSize          = 1500
)

// Network connects clients to servers by address.
type Network struct {
	t         testing.TB
	listeners map[string]*bufconn.Listener
	roundTrip atomic.Int64
	// All connections share one limit in each direction.
	uplink, downlink *rate.Limiter
}

// NewNetwork returns a network without delay.
func NewNetwork(t testing.TB) *Network {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // a bubble must outlive the segments in flight
	return &Network{
		t: t, listeners: map[string]*bufconn.Listener{},
		uplink: rate.NewLimiter(rate.Inf, packetSize), downlink: rate.NewLimiter(rate.Inf, packetSize),
	}
}

// SetRoundTrip delays all data that is sent from now on.
func (n *Network) SetRoundTrip(roundTrip time.Duration) { n.roundTrip.Store(int64(roundTrip)) }

// SetRate limits the bytes per second in each direction.
func (n *Network) SetRate(limit rate.Limit) {
	n.uplink.SetLimit(limit)
	n.downlink.SetLimit(limit)
}

// Serve runs server at address until the test ends. It must precede every Dial.
func (n *Network) Serve(address string, server *grpc.Server) {
	listener := bufconn.Listen(segmentSize)
	n.listeners[address] = listener
	go func() { _ = server.Serve(listener) }()
	n.t.Cleanup(server.Stop)
}

// Dial implements host.Host.Dial.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(time.Duration(n.roundTrip.Load()))
	if n.listeners[address] == nil {
		return nil, syscall.ECONNREFUSED
	}
	server, err := n.listeners[address].DialContext(ctx)
	if err != nil {
		return nil, err
	}
	client, relay := net.Pipe()
	go n.forwardSegments(server, relay, n.uplink)
	go n.forwardSegments(relay, server, n.downlink)
	return client, nil
}

func (n *Network) forwardSegments(destination, source net.Conn, limiter *rate.Limiter) {
	deliveries := make(chan func(), maxSegmentsInFlight)
	defer close(deliveries)
	go func() {
		defer destination.Close()
		for deliver := range deliveries {
			deliver()
		}
	}()
	for {
		segment := make([]byte, segmentSize)
		size, err := source.Read(segment)
		if err != nil {
			return
		}
		// Concurrent receives from expired timers in one bubble crash the race detector (Go issue 78156).
		arrival := time.Now().Add(time.Duration(n.roundTrip.Load()) / 2)
		deliveries <- func() {
			time.Sleep(time.Until(arrival))
			for packet := range slices.Chunk(segment[:size], packetSize) {
				time.Sleep(limiter.ReserveN(time.Now(), len(packet)).Delay())
				if _, err := destination.Write(packet); err != nil {
					return
				}
			}
		}
	}
}
