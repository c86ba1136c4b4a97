package admin

import (
	"context"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// outageServer is a center node whose findings exceed one message. Like a real one, it pages only on request.
type outageServer struct {
	rpcgrpc.UnimplementedAdminServer
	findings []*rpc.Finding
}

func (s *outageServer) GetStatus(_ context.Context, request *rpc.GetStatusRequest) (*rpc.GetStatusResponse, error) {
	const pageLength = 4
	response := &rpc.GetStatusResponse{Ready: true, Findings: s.findings[:request.FindingLimit]}
	if page := request.FindingPage; page != nil {
		if response.Findings = response.Findings[page.First:]; len(response.Findings) > pageLength {
			response.Findings = response.Findings[:pageLength]
			response.NextFindingPage = &rpc.Page{First: page.First + pageLength}
		}
	}
	return response, nil
}

func TestStatusHasFindingsThatExceedOneMessage(t *testing.T) {
	const findingSize = 1 << 20
	const findingCount = transport.MaxMessageSize/findingSize + 2
	node, meterIDs := &outageServer{}, []string{strings.Repeat("m", findingSize)}
	for index := range findingCount {
		node.findings = append(node.findings, &rpc.Finding{NeighborhoodId: strconv.Itoa(index), MeterIds: meterIDs})
	}
	ca := pkitest.NewCA(t)
	server := schemetest.Must(transport.NewServer(pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleCenter})))
	rpcgrpc.RegisterAdminServer(server, node)
	listener := schemetest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	client := NewClient(&config.Operator{
		TLS:     pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleOperator}),
		Centers: []string{listener.Addr().String()},
	}, time.Minute)
	defer client.Close()

	status, err := client.FetchStatus(t.Context(), findingCount)
	if err != nil || len(status.Findings) != findingCount || status.NextFindingPage != nil {
		t.Fatalf("the status has %d findings and the error %v, expected %d",
			len(status.GetFindings()), err, findingCount)
	}
	for index, finding := range status.Findings {
		if finding.NeighborhoodId != strconv.Itoa(index) {
			t.Errorf("finding %d is that of neighborhood %s", index, finding.NeighborhoodId)
		}
	}
}
