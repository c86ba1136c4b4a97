package admin

import (
	"context"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// GetClusterVersion returns the cluster version. A command checks it before it sends a field of a later
// version than clusterversion.Oldest, because a center node of an earlier release would ignore that field.
func (c *Client) GetClusterVersion(ctx context.Context) (clusterversion.Version, error) {
	revision, err := callUnary(ctx, c, rpcgrpc.AdminClient.GetRevision, &rpc.GetRevisionRequest{})
	return clusterversion.Decode(revision.GetClusterVersion()), err
}
