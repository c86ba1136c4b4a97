// Package transport builds the gRPC servers and connections between nodes:
// mutual TLS, bounded messages, and quick recovery from a partition. The
// measurements behind its constants are in journal/transport.md.
package transport

import (
	"context"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/keepalive"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
)

// MaxMessageSize bounds an encoded message in either direction.
const MaxMessageSize = 16 << 20

// Compressor names the compression that a server reads from cluster version 5 on. MaxMessageSize bounds its output.
const Compressor = gzip.Name

// MaxRoundTrip is the longest round trip to which timeouts adapt.
const MaxRoundTrip = 1500 * time.Millisecond

const (
	// Static windows disable gRPC's bandwidth estimator, which answers an
	// isolated message with a ping and so wakes both processes again.
	streamWindowSize     = 2 << 20
	connectionWindowSize = 8 << 20
	// crypto/tls already buffers whole records.
	readBufferSize       = 0
	maxConcurrentStreams = 256

	// minStallTimeout is the stall timeout of a connection without delay.
	minStallTimeout = 3 * time.Second
	// stallRoundTripCount allows three retransmissions, after 1, 3 and 7 round trips.
	stallRoundTripCount = 8
	// keepaliveInterval is the minimum that gRPC accepts from a client.
	keepaliveInterval = 10 * time.Second
	// backhaulKeepaliveInterval is below the idle timeout of common firewalls.
	backhaulKeepaliveInterval = 2 * time.Minute
	// handshakeTimeout includes name resolution. It is long, because abandoning a
	// handshake with an overloaded server only adds to its load.
	handshakeTimeout = 30 * time.Second
)

// getStallTimeout returns the time after which unacknowledged data closes a
// connection. Without it, TCP's exponential backoff leaves a connection silent
// long after a partition has ended.
func getStallTimeout(roundTrip time.Duration) time.Duration {
	return minStallTimeout + stallRoundTripCount*min(roundTrip, MaxRoundTrip)
}

var reconnectBackoff = backoff.Config{
	BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.3, MaxDelay: 750 * time.Millisecond,
}

// NewServer returns a server that accepts every certificate of the deployment.
// Each handler must call RequireRole.
func NewServer(files pki.Files, options ...grpc.ServerOption) (*grpc.Server, error) {
	return NewAdmittingServer(files, nil, options...)
}

// NewAdmittingServer is NewServer for a server whose handshakes compute only with the permission of acquire.
func NewAdmittingServer(files pki.Files, acquire AcquireFunc, options ...grpc.ServerOption) (*grpc.Server, error) {
	source, err := files.Load()
	if err != nil {
		return nil, fmt.Errorf("load TLS files: %w", err)
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(serverCredentials{credentials.NewTLS(source.NewServerConfig()), acquire}),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxSendMsgSize(MaxMessageSize),
		grpc.MaxConcurrentStreams(maxConcurrentStreams),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(readBufferSize),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			// An earlier ping would restart the timeout of a client that can only receive.
			Time: backhaulKeepaliveInterval + 2*getStallTimeout(MaxRoundTrip), Timeout: getStallTimeout(MaxRoundTrip),
		}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}, options...)...), nil
}

// Dial returns a connection to address that is established on first use, and
// only with the identity expected, whose Node may be pki.AnyNode.
func Dial(h host.Host, files pki.Files, address string, expected pki.Identity) (*grpc.ClientConn, error) {
	return newClient(h, files, address, expected, keepaliveInterval, &Traffic{}, nil)
}

// DialBackhaul is Dial with rare pings, for a caller that sends heartbeats or polls while it
// waits. The stall timeout then detects a broken connection.
func DialBackhaul(h host.Host, files pki.Files, address string, expected pki.Identity) (*grpc.ClientConn, error) {
	return newClient(h, files, address, expected, backhaulKeepaliveInterval, &Traffic{}, nil)
}

// DialObservedBackhaul is DialBackhaul, and also returns the traffic from address. awaitRedial, unless nil, delays
// each connection attempt that follows a failed one. Calls fail at once meanwhile.
func DialObservedBackhaul(
	h host.Host, files pki.Files, address string, expected pki.Identity, awaitRedial func(context.Context),
) (*grpc.ClientConn, *Traffic, error) {
	traffic := &Traffic{start: time.Now()}
	conn, err := newClient(h, files, address, expected, backhaulKeepaliveInterval, traffic, awaitRedial)
	return conn, traffic, err
}

// Listen returns a listener for NewServer. gRPC's pings replace TCP's keepalives.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
}

func newClient(
	h host.Host, files pki.Files, address string, expected pki.Identity, pingInterval time.Duration, traffic *Traffic,
	awaitRedial func(context.Context),
) (*grpc.ClientConn, error) {
	source, err := files.Load()
	if err != nil {
		return nil, fmt.Errorf("load TLS files: %w", err)
	}
	rejections := &rejectionBackoff{source: source}
	d := &dialer{dialTCP: h.Dial, address: address, backoff: rejections, awaitRedial: awaitRedial}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(d.dial),
		grpc.WithTransportCredentials(
			clientCredentials{credentials.NewTLS(nil), source, expected, rejections, traffic}),
		grpc.WithDefaultCallOptions(
			grpc.MaxCallRecvMsgSize(MaxMessageSize),
			grpc.MaxCallSendMsgSize(MaxMessageSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithReadBufferSize(readBufferSize),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: handshakeTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time: pingInterval, Timeout: getStallTimeout(MaxRoundTrip), PermitWithoutStream: true,
		}),
		grpc.WithIdleTimeout(0),
	)
}
