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
	err = c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		response, err := node.GetStatus(ctx, &rpc.GetStatusRequest{FindingLimit: math.MaxUint32, FindingKind: kind})
		findings = response.GetFindings()
		return err
	})
	// A center of an earlier release ignores FindingKind.
	return slices.DeleteFunc(findings, func(finding *rpc.Finding) bool { return finding.Kind != kind }), err
}
