package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ParseSuspension converts a length such as 90m, 6h or 2d into the duration for SuspendRepairs.
func ParseSuspension(text string) (time.Duration, error) {
	length, err := parseLength(strings.ToLower(strings.TrimSpace(text)))
	if err != nil || length < time.Second || length > rpc.MaxSuspension {
		return 0, fmt.Errorf("--for is %q, expected a length from 1s to 10y, such as 90m, 6h or 2d", text)
	}
	return length, nil
}

// SuspendRepairs applies an rpc.RepairSuspension.
func SuspendRepairs(ctx context.Context, c *Client, nodes []uint32, duration time.Duration) error {
	version, err := c.GetClusterVersion(ctx)
	if err == nil {
		err = version.Require(clusterversion.V5, "a suspension of repairs")
	}
	if err != nil {
		return err
	}
	return c.Apply(ctx, &rpc.ApplyRequest{
		RepairSuspension: &rpc.RepairSuspension{Nodes: nodes, DurationMs: duration.Milliseconds()},
	})
}
