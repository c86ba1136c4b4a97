package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/platform/transport/transporttest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const serverName = "center.invalid:7000"

var serverAddress = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7000}

// lossyConnection discards everything written once isBroken is set.
type lossyConnection struct {
	net.Conn
	isBroken atomic.Bool
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if c.isBroken.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (*lossyConnection) RemoteAddr() net.Addr { return serverAddress }

// linkFixture is a client of serverName on an in-memory network.
type linkFixture struct {
	*transporttest.Network
	client rpcgrpc.CenterClient
	latest atomic.Pointer[lossyConnection]
}

// newLinkFixture calls beforeDial at the start of each connection attempt.
func newLinkFixture(t *testing.T, beforeDial func(ctx context.Context, address string) error) *linkFixture {
	ca, fixture := pkitest.NewCA(t), &linkFixture{Network: transporttest.NewNetwork(t)}
	server, err := transport.NewServer(pkitest.IssueFiles(t, ca, serverIdentity))
	if err != nil {
		t.Fatal(err)
	}
	rpcgrpc.RegisterCenterServer(server, echoServer{})
	fixture.Serve(serverAddress.String(), server)
	h := host.Host{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if err := beforeDial(ctx, address); err != nil {
			return nil, err
		}
		connection, err := fixture.Dial(ctx, serverAddress.String())
		lossy := &lossyConnection{Conn: connection}
		fixture.latest.Store(lossy)
		return lossy, err
	}}
	fixture.client = dialServer(t, h, pkitest.IssueFiles(t, ca, clientIdentity), serverName, serverIdentity)
	return fixture
}

func (f *linkFixture) expectCall(t *testing.T, timeout time.Duration, expected codes.Code) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if _, err := f.client.Exchange(ctx, &rpc.ExchangeRequest{}, grpc.WaitForReady(true)); status.Code(err) != expected {
		t.Fatalf("the call returned %v, expected code %s within %s", err, expected, timeout)
	}
}

func sleepUnlessCanceled(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newLinkFixture(t, func(context.Context, string) error { return nil })
		link.expectCall(t, time.Second, codes.OK)
		link.latest.Load().isBroken.Store(true)
		link.expectCall(t, 30*time.Second, codes.Unavailable)
		link.expectCall(t, time.Second, codes.OK)
	})
}

func TestConnectsWithASilentFirstDNSServerAndTheLongestRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resolverTimeout = 5 * time.Second
		link := newLinkFixture(t, func(ctx context.Context, _ string) error {
			return sleepUnlessCanceled(ctx, resolverTimeout)
		})
		link.SetRoundTrip(transport.MaxRoundTrip)
		link.expectCall(t, resolverTimeout+5*transport.MaxRoundTrip, codes.OK)
	})
}

func TestReconnectsWithoutAnyDNSServer(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var lookupCount atomic.Int32
			link := newLinkFixture(t, func(ctx context.Context, address string) error {
				if address != serverName || lookupCount.Add(1) == 1 {
					return nil
				}
				return &net.DNSError{Name: address, UnwrapErr: sleepUnlessCanceled(ctx, failureDelay)}
			})
			link.expectCall(t, time.Second, codes.OK)
			_ = link.latest.Load().Close()
			synctest.Wait()
			link.expectCall(t, 2*time.Second, codes.OK)
			if lookupCount.Load() != 2 {
				t.Errorf("%d lookups, expected 2", lookupCount.Load())
			}
		})
	}
}

func TestConnectsPromptlyAfterAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionDuration = 20 * time.Second
		start := time.Now()
		link := newLinkFixture(t, func(ctx context.Context, _ string) error {
			if time.Since(start) < partitionDuration {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		link.expectCall(t, partitionDuration+2*time.Second, codes.OK)
	})
}
