package admin

import (
	"context"
	"math"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const omittedMetersNotice = "the findings name no meters, because the center cannot record this read in its audit log"

// FetchFindings returns every finding of one kind.
func (c *Client) FetchFindings(ctx context.Context, kind string) (findings []*rpc.Finding, err error) {
	findings, err = fetchPages(func(page *rpc.Page) ([]*rpc.Finding, *rpc.Page, error) {
		response, err := callUnary(ctx, c, getStatusWithMeters,
			&rpc.GetStatusRequest{FindingLimit: math.MaxUint32, FindingKind: kind, FindingPage: page})
		return response.GetFindings(), response.GetNextFindingPage(), err
	})
	// A center of an earlier release ignores FindingKind.
	return slices.DeleteFunc(findings, func(finding *rpc.Finding) bool { return finding.Kind != kind }), err
}

// getStatusWithMeters is AdminClient.GetStatus for a caller that would take omitted meters for none.
func getStatusWithMeters(
	node rpcgrpc.AdminClient, ctx context.Context, request *rpc.GetStatusRequest, //nolint:revive // As unaryMethod.
	options ...grpc.CallOption,
) (*rpc.GetStatusResponse, error) {
	response, err := node.GetStatus(ctx, request, options...)
	if response.GetOmitsMeterIds() {
		return nil, status.Error(codes.Unavailable, omittedMetersNotice)
	}
	return response, err
}
