package transport_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

var (
	serverIdentity = pki.Identity{Role: pki.RoleCenter, Node: 2}
	clientIdentity = pki.Identity{Role: pki.RoleFog, Node: 7}
)

// echoServer returns the caller's node number, and each operation's payload.
type echoServer struct {
	rpcgrpc.UnimplementedCenterServer
}

func (echoServer) Exchange(ctx context.Context, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	node, err := transport.RequireRole(ctx, pki.RoleFog)
	response := &rpc.ExchangeResponse{Incarnation: uint64(node)}
	for _, operation := range request.Operations {
		response.Results = append(response.Results, &rpc.Result{Route: operation.GetLocateMeter().GetMeterKey()})
	}
	return response, err
}

func newEchoRequest(payload []byte) *rpc.ExchangeRequest {
	return &rpc.ExchangeRequest{
		Operations: []*rpc.Operation{
			{Kind: &rpc.Operation_LocateMeter{LocateMeter: &rpc.LocateMeter{MeterKey: payload}}},
		},
	}
}

func serveEcho(t testing.TB, server *grpc.Server) (address string) {
	t.Helper()
	rpcgrpc.RegisterCenterServer(server, echoServer{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func startServer(t testing.TB, files pki.Files) (address string) {
	t.Helper()
	server, err := transport.NewServer(files)
	if err != nil {
		t.Fatal(err)
	}
	return serveEcho(t, server)
}

func dialServer(
	t testing.TB, h host.Host, files pki.Files, address string, expected pki.Identity,
) rpcgrpc.CenterClient {
	t.Helper()
	connection, err := transport.Dial(h, files, address, expected)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return rpcgrpc.NewCenterClient(connection)
}

func copyFile(t *testing.T, source, destination string) {
	t.Helper()
	content, err := os.ReadFile(source)
	if err == nil {
		err = os.WriteFile(destination, content, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestAuthentication(t *testing.T) {
	ca := pkitest.NewCA(t)
	address := startServer(t, pkitest.IssueFiles(t, ca, serverIdentity))
	fog := pkitest.IssueFiles(t, ca, clientIdentity)
	foreign := pkitest.IssueFiles(t, pkitest.NewCA(t), clientIdentity)
	for name, test := range map[string]struct {
		files        pki.Files
		server       pki.Identity
		expectedCode codes.Code
	}{
		"exact server":      {fog, serverIdentity, codes.OK},
		"any center":        {fog, pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode}, codes.OK},
		"other server node": {fog, pki.Identity{Role: pki.RoleCenter, Node: 1}, codes.Unavailable},
		"other server role": {fog, pki.Identity{Role: pki.RoleFog, Node: pki.AnyNode}, codes.Unavailable},
		"other client role": {
			pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleOperator}), serverIdentity, codes.PermissionDenied,
		},
		"client of another CA": {
			pki.Files{CA: fog.CA, Certificate: foreign.Certificate, Key: foreign.Key}, serverIdentity,
			codes.Unavailable,
		},
		"server of another CA": {
			pki.Files{CA: foreign.CA, Certificate: fog.Certificate, Key: fog.Key}, serverIdentity, codes.Unavailable,
		},
	} {
		t.Run(name, func(t *testing.T) {
			response, err := dialServer(t, host.System(), test.files, address, test.server).Exchange(t.Context(),
				&rpc.ExchangeRequest{})
			if status.Code(err) != test.expectedCode {
				t.Fatalf("error is %v, expected code %s", err, test.expectedCode)
			}
			if err == nil && response.Incarnation != uint64(clientIdentity.Node) {
				t.Errorf("the server saw node %d, expected %d", response.Incarnation, clientIdentity.Node)
			}
		})
	}
}

func TestServerReloadsRotatedFiles(t *testing.T) {
	oldCA, newCA := pkitest.NewCA(t), pkitest.NewCA(t)
	files, rotated := pkitest.IssueFiles(t, oldCA, serverIdentity), pkitest.IssueFiles(t, newCA, serverIdentity)
	address := startServer(t, files)
	callWith := func(ca *pki.CA) error {
		_, err := dialServer(t, host.System(), pkitest.IssueFiles(t, ca, clientIdentity), address,
			serverIdentity).Exchange(t.Context(), &rpc.ExchangeRequest{})
		return err
	}
	copyFile(t, rotated.CA, files.CA)
	copyFile(t, rotated.Certificate, files.Certificate)
	if err := callWith(oldCA); err != nil {
		t.Fatalf("with a certificate that does not match the key yet: %v", err)
	}
	copyFile(t, rotated.Key, files.Key)
	if err := callWith(newCA); err != nil {
		t.Fatalf("after the rotation: %v", err)
	}
	if callWith(oldCA) == nil {
		t.Fatal("the old CA is still accepted")
	}
}

func TestMessageSizeLimit(t *testing.T) {
	ca := pkitest.NewCA(t)
	address := startServer(t, pkitest.IssueFiles(t, ca, serverIdentity))
	client := dialServer(t, host.System(), pkitest.IssueFiles(t, ca, clientIdentity), address, serverIdentity)
	for _, size := range []int{1, 5000, transport.MaxMessageSize - 100} {
		payload := bytes.Repeat([]byte{byte(size)}, size)
		response, err := client.Exchange(t.Context(), newEchoRequest(payload))
		if err != nil || !bytes.Equal(response.Results[0].Route, payload) {
			t.Fatalf("a payload of %d bytes was not echoed: %v", size, err)
		}
	}
	_, err := client.Exchange(t.Context(), newEchoRequest(make([]byte, transport.MaxMessageSize)))
	if status.Code(err) != codes.ResourceExhausted {
		t.Errorf("error for an oversized message is %v, expected ResourceExhausted", err)
	}
}
