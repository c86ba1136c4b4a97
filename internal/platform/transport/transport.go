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
	"google.golang.org/grpc/keepalive"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
)

// MaxMessageSize bounds an encoded message in either direction.
const MaxMessageSize = 16 << 20

const (
	// Static windows disable gRPC's bandwidth estimator, which answers an
	// isolated message with a ping and so wakes both processes again.
	streamWindowSize     = 2 << 20
	connectionWindowSize = 8 << 20
	// crypto/tls already buffers whole records.
	readBufferSize       = 0
	maxConcurrentStreams = 256

	// stallTimeout closes a connection whose data or ping is unacknowledged;
	// gRPC also applies it as TCP_USER_TIMEOUT. Without it, TCP's exponential
	// backoff leaves a connection silent long after a partition has ended.
	stallTimeout = 3 * time.Second
	// keepaliveInterval is the minimum that gRPC accepts from a client.
	keepaliveInterval = 10 * time.Second
	// dialTimeout allows one retransmitted SYN, and avoids the backoff of more.
	dialTimeout = 1500 * time.Millisecond
	// handshakeTimeout is long, because abandoning a handshake with an
	// overloaded server only adds to its load.
	handshakeTimeout = 15 * time.Second
)

var reconnectBackoff = backoff.Config{
	BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.3, MaxDelay: 750 * time.Millisecond,
}

// NewServer returns a server that accepts every certificate of the deployment.
// Each handler must call RequireRole.
func NewServer(files pki.Files, options ...grpc.ServerOption) (*grpc.Server, error) {
	source, err := files.Load()
	if err != nil {
		return nil, fmt.Errorf("load TLS files: %w", err)
	}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(credentials.NewTLS(source.NewServerConfig())),
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxSendMsgSize(MaxMessageSize),
		grpc.MaxConcurrentStreams(maxConcurrentStreams),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(readBufferSize),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * keepaliveInterval, Timeout: stallTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}, options...)...), nil
}

// Dial returns a connection to address that is established on first use, and
// only with the identity expected, whose Node may be pki.AnyNode.
func Dial(h host.Host, files pki.Files, address string, expected pki.Identity) (*grpc.ClientConn, error) {
	source, err := files.Load()
	if err != nil {
		return nil, fmt.Errorf("load TLS files: %w", err)
	}
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return h.Dial(ctx, address)
		}),
		grpc.WithTransportCredentials(clientCredentials{credentials.NewTLS(nil), source, expected}),
		grpc.WithDefaultCallOptions(
			grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageSize),
			grpc.MaxCallSendMsgSize(MaxMessageSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithReadBufferSize(readBufferSize),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: handshakeTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{
			Time: keepaliveInterval, Timeout: stallTimeout, PermitWithoutStream: true,
		}),
		grpc.WithIdleTimeout(0),
	)
}
