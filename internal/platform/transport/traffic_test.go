package transport_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/platform/transport/transporttest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const segmentTime = 100 * time.Millisecond

// slowConnection takes segmentTime for each 1,000 bytes.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(data []byte) (int, error) {
	for segment := range slices.Chunk(data, 1000) {
		time.Sleep(segmentTime)
		if _, err := c.Conn.Write(segment); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// trafficServer keeps the Traffic of its last caller.
type trafficServer struct {
	echoServer
	traffic   atomic.Pointer[transport.Traffic]
	callCount atomic.Int32
}

func (s *trafficServer) Exchange(ctx context.Context, _ *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	s.traffic.Store(transport.GetTraffic(ctx))
	s.callCount.Add(1)
	return &rpc.ExchangeResponse{}, nil
}

func TestTrafficShowsAnIncompleteMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca, network, service := pkitest.NewCA(t), transporttest.NewNetwork(t), &trafficServer{}
		server := schemetest.Must(transport.NewServer(pkitest.IssueFiles(t, ca, serverIdentity)))
		rpcgrpc.RegisterCenterServer(server, service)
		network.Serve(serverName, server)
		h := host.Host{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := network.Dial(ctx, address)
			return slowConnection{connection}, err
		}}
		client := dialServer(t, h, pkitest.IssueFiles(t, ca, clientIdentity), serverName, serverIdentity)
		schemetest.Must(client.Exchange(t.Context(), &rpc.ExchangeRequest{}))
		time.Sleep(5 * time.Second)
		if idleTime := service.traffic.Load().GetIdleTime(); idleTime < 4*time.Second {
			t.Errorf("the idle time is %s, expected at least 4s", idleTime)
		}
		go func() { _, _ = client.Exchange(t.Context(), newEchoRequest(make([]byte, 50_000))) }()
		for range 4 {
			time.Sleep(time.Second)
			idleTime := service.traffic.Load().GetIdleTime()
			if idleTime > segmentTime || service.callCount.Load() > 1 {
				t.Errorf("the idle time is %s after %d calls, expected at most %s after 1",
					idleTime, service.callCount.Load(), segmentTime)
			}
		}
		time.Sleep(5 * time.Second)
	})
}

func TestHandshakeHoldsNoPermissionWhileItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca, network := pkitest.NewCA(t), transporttest.NewNetwork(t)
		var acquiredCount, heldTime atomic.Int64
		files := pkitest.IssueFiles(t, ca, serverIdentity)
		server := schemetest.Must(transport.NewAdmittingServer(files, func() func() {
			start := time.Now()
			acquiredCount.Add(1)
			heldTime.Add(int64(time.Hour)) // A missing release leaves this.
			return func() { heldTime.Add(int64(time.Since(start) - time.Hour)) }
		}))
		rpcgrpc.RegisterCenterServer(server, &trafficServer{})
		network.Serve(serverName, server)
		h := host.Host{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := network.Dial(ctx, address)
			return slowConnection{connection}, err
		}}
		client := dialServer(t, h, pkitest.IssueFiles(t, ca, clientIdentity), serverName, serverIdentity)
		schemetest.Must(client.Exchange(t.Context(), &rpc.ExchangeRequest{}))
		handshakeCount := acquiredCount.Load()
		schemetest.Must(client.Exchange(t.Context(), &rpc.ExchangeRequest{}))
		if handshakeCount == 0 || acquiredCount.Load() != handshakeCount || heldTime.Load() != 0 {
			t.Errorf("the handshake took %d permissions for %v, and a call %d, expected some for 0s, and none",
				handshakeCount, time.Duration(heldTime.Load()), acquiredCount.Load()-handshakeCount)
		}
		time.Sleep(5 * time.Second)
	})
}
