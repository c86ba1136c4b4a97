package admin

import (
	"context"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// FetchFindings returns every finding of one kind.
func (c *Client) FetchFindings(ctx context.Context, kind string) (findings []*rpc.Finding, err error) {
	findings, err = fetchPages(func(page *rpc.Page) ([]*rpc.Finding, *rpc.Page, error) {
		response, err := callUnary(ctx, c, rpcgrpc.AdminClient.GetStatus,
			&rpc.GetStatusRequest{FindingLimit: math.MaxUint32, FindingKind: kind, FindingPage: page})
		return response.GetFindings(), response.GetNextFindingPage(), err
	})
	// A center of an earlier release ignores FindingKind.
	return slices.DeleteFunc(findings, func(finding *rpc.Finding) bool { return finding.Kind != kind }), err
}
