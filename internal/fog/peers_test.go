package fog

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// fakeCenter answers every exchange with its current assignment.
type fakeCenter struct {
	rpcgrpc.UnimplementedCenterServer
	assignment atomic.Pointer[rpc.Assignment]
}

func (c *fakeCenter) Exchange(context.Context, *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	return &rpc.ExchangeResponse{Incarnation: 1, Assignment: c.assignment.Load()}, nil
}

// fakePeer counts its open streams.
type fakePeer struct {
	rpcgrpc.UnimplementedFogServer
	streamCount atomic.Int32
}

func (p *fakePeer) Deliver(stream rpcgrpc.Fog_DeliverServer) error {
	p.streamCount.Add(1)
	defer p.streamCount.Add(-1)
	<-stream.Context().Done()
	return nil
}

func (p *fakePeer) waitForStreamCount(t *testing.T, expected int32) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); p.streamCount.Load() !=
		expected; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the peer has %d streams, expected %d", p.streamCount.Load(), expected)
		}
	}
}

// startService serves implementation as node 1 of role, and returns its address.
func startService(t *testing.T, ca *pki.CA, role pki.Role, description *grpc.ServiceDesc, implementation any) string {
	t.Helper()
	rpcServer, err := transport.NewServer(pkitest.IssueFiles(t, ca, pki.Identity{Role: role, Node: 1}))
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	rpcServer.RegisterService(description, implementation)
	go func() { _ = rpcServer.Serve(listener) }()
	t.Cleanup(rpcServer.Stop)
	return listener.Addr().String()
}

func TestConnectionToAFormerPeerIsClosed(t *testing.T) {
	ca, center, peer := pkitest.NewCA(t), &fakeCenter{}, &fakePeer{}
	peers := []*rpc.FogPeer{{Node: 1, RpcAddress: startService(t, ca, pki.RoleFog, &rpcgrpc.Fog_ServiceDesc, peer)}}
	center.assignment.Store(&rpc.Assignment{Version: 1, Peers: peers})
	nodeConfig := &config.Fog{
		Deployment: &deployment.Deployment{
			Timing: deployment.Timing{Interval: 3 * time.Second, Cutoff: time.Second, Deadline: 3 * time.Second},
		},
		Key:           schemetest.Must(keys.NewPrivate(make([]byte, keys.Size))),
		TLS:           pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleFog}),
		DataDirectory: t.TempDir(), MeterListen: "127.0.0.1:0", RPCListen: "127.0.0.1:0",
		Centers: []string{startService(t, ca, pki.RoleCenter, &rpcgrpc.Center_ServiceDesc, center)},
	}
	result := make(chan error)
	go func() { result <- Run(t.Context(), nodeConfig, host.System(), slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})

	peer.waitForStreamCount(t, 1)
	center.assignment.Store(&rpc.Assignment{Version: 2})
	peer.waitForStreamCount(t, 0)
	center.assignment.Store(&rpc.Assignment{Version: 3, Peers: peers})
	peer.waitForStreamCount(t, 1)
}
