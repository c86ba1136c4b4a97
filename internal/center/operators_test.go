package center

import (
	"io"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

func TestRemovedOperatorLosesEveryMethodOnOpenConnections(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	ctx, operator := t.Context(), pki.Identity{Role: pki.RoleOperator, Node: 7}
	var checks []func()
	for node := range uint32(clusterSize) {
		connection := c.dialNode(node, operator)
		admin := rpcgrpc.NewAdminClient(connection)
		schemetest.Must(retryUnavailable(t, func() (struct{}, error) {
			return struct{}{}, rpcgrpc.DownloadBackup(ctx, admin, io.Discard)
		}))
		stream := schemetest.Must(admin.ApplyStream(ctx))
		schemetest.Must(0, stream.Send(&rpc.ApplyRequest{RevokedTokenNames: []string{"test"}}))
		checks = append(checks, func() {
			for _, method := range append([]string{rpcgrpc.Admin_GetStatus_FullMethodName},
				listMethods(func(string) bool { return true })...) {
				if err := connection.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{}); status.Code(err) !=
					codes.PermissionDenied {
					t.Errorf("%s on node %d returned %v, expected PermissionDenied", method, node, err)
				}
			}
			if _, err := stream.CloseAndRecv(); err == nil {
				t.Errorf("node %d has applied a change that began before the removal", node)
			}
		})
	}
	c.applyChange(&rpc.ApplyRequest{RemovedOperators: []uint32{7}})
	for _, check := range checks {
		check()
	}
	if tokens := schemetest.Must(c.admins[0].ListTokens(ctx, &rpc.ListTokensRequest{})).Tokens; len(tokens) != 1 {
		t.Errorf("the tokens are %v, expected the one that the removed operator tried to revoke", tokens)
	}
	if lines := c.listAudit(0); !slices.Contains(lines, "operator-0 change removed_operators=7") {
		t.Errorf("the log is %q, expected the removal", lines)
	}

	// A node without a quorum knows the removal after a restart, and so refuses a new certificate too.
	c.stopNodes()
	c.startNodes(0)
	_, err := retryUnavailable(t, func() (*rpc.GetStatusResponse, error) {
		return rpcgrpc.NewAdminClient(c.dialNode(0, operator)).GetStatus(ctx, &rpc.GetStatusRequest{})
	})
	if status.Code(err) != codes.PermissionDenied {
		t.Errorf("a restarted node returned %v, expected PermissionDenied", err)
	}
}
