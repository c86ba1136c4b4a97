package admin

import (
	"cmp"
	"context"
	"fmt"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// applySiteChangeAtV4 applies request, which has one SiteChange, unless CheckSiteChangeAtV4 refuses it.
func (c *Client) applySiteChangeAtV4(ctx context.Context, name string, request *rpc.ApplyRequest) error {
	change := request.SiteChanges[0]
	change.FirstInterval = cmp.Or(change.FirstInterval, c.getOpenInterval()) // The check needs the exact interval.
	return c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		// The revision precedes the topology, so another operator's change after the check causes a retry.
		revision, err := node.GetRevision(ctx, &rpc.GetRevisionRequest{})
		if err != nil {
			return err
		}
		topology, err := c.FetchTopology(ctx)
		if err != nil {
			return err
		}
		status, err := topology.FindNeighborhood(name)
		if err != nil {
			return err
		}
		request.SiteChanges = omitUnchangedFields(status.SiteChanges, change)
		if len(request.SiteChanges)+len(request.Neighborhoods) == 0 {
			return nil
		}
		for _, remaining := range request.SiteChanges {
			if err := CheckSiteChangeAtV4(status.SiteChanges, remaining); err != nil {
				return err
			}
		}
		request.ExpectedChangeCount = &revision.ChangeCount
		_, err = rpcgrpc.ApplyParts(ctx, node, request)
		return err
	})
}

// omitUnchangedFields returns change, unless it is then empty, without each field that has that value both before and
// in its first interval.
func omitUnchangedFields(stored []*rpc.SiteChange, change *rpc.SiteChange) []*rpc.SiteChange {
	history, remaining := site.BuildHistory(stored), []*rpc.SiteChange{change}
	previous, current := history.FindSite(change.FirstInterval-1), history.FindSite(change.FirstInterval)
	for _, entry := range site.ListEntries(change) {
		if entry.Value == previous.GetValue(entry.Field) && entry.Value == current.GetValue(entry.Field) {
			remaining, _ = site.Withdraw(remaining, entry.Field, change.FirstInterval)
		}
	}
	return remaining
}

// CheckSiteChangeAtV4 refuses a change that sets a field to the value that it has just before. Cluster version 4 may
// take that for a withdrawal, at once or at a retry. It applies every other change as version 5 does.
func CheckSiteChangeAtV4(stored []*rpc.SiteChange, change *rpc.SiteChange) error {
	previous := site.BuildHistory(stored).FindSite(change.FirstInterval - 1)
	for _, entry := range site.ListEntries(change) {
		if entry.Value == previous.GetValue(entry.Field) {
			return clusterversion.V4.Require(clusterversion.V5,
				fmt.Sprintf("the %s is %q before that time already, and setting it again", entry.Field, entry.Value))
		}
	}
	return nil
}
