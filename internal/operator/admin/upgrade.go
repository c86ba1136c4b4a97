package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// GetClusterVersion returns the cluster version. A command checks it before it sends a field of a later
// version than clusterversion.Oldest, because a center node of an earlier release would ignore that field.
func (c *Client) GetClusterVersion(ctx context.Context) (clusterversion.Version, error) {
	revision, err := callUnary(ctx, c, rpcgrpc.AdminClient.GetRevision, &rpc.GetRevisionRequest{})
	return clusterversion.Decode(revision.GetClusterVersion()), err
}

// maxListedNodeCount is the number of nodes that a row of DescribeUpgrade names.
const maxListedNodeCount = 20

// DescribeUpgrade returns the cluster version and the versions of the nodes and meters. With a neighborhoodID,
// it lists the meters of that neighborhood instead of counting all. It also works with nodes of the earlier release.
func (c *Client) DescribeUpgrade(ctx context.Context, neighborhoodID string) (*Description, error) {
	version, err := c.GetClusterVersion(ctx)
	if err != nil {
		return nil, err
	}
	nodes, outdatedCount, err := c.tabulateNodeVersions(ctx)
	if err != nil {
		return nil, err
	}
	nextStep := "none"
	switch {
	case outdatedCount > 0:
		nextStep = fmt.Sprintf("start or upgrade each node that is not known to support version %d (%d)",
			clusterversion.Latest, outdatedCount)
	case version < clusterversion.Latest:
		nextStep = "run fogsum upgrade finalize, which rules out a rollback"
	}
	fields := []field{{"cluster_version", version}, {"next_step", nextStep}, {"nodes", nodes}}
	if err := version.Require(clusterversion.V5, "a list of the meters' capabilities"); err != nil {
		if neighborhoodID != "" {
			return nil, err
		}
		note := field{"note", "the center records the meters' capabilities only after the finalization"}
		return &Description{slices.Insert(fields, 2, note)}, nil
	}
	meters, err := c.tabulateCapabilities(ctx, neighborhoodID)
	return &Description{append(fields, field{"meters", meters})}, err
}

// program is what the nodes in one row of DescribeUpgrade have in common. latest is zero if it is unknown.
type program struct {
	role, softwareVersion string
	latest                clusterversion.Version
}

// tabulateNodeVersions also counts the nodes that prevent a finalization.
func (c *Client) tabulateNodeVersions(ctx context.Context) (table *Table, outdatedCount int, err error) {
	clusterStatus, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return nil, 0, err
	}
	fogNodes, err := c.fetchFogNodes(ctx)
	if err != nil {
		return nil, 0, err
	}
	namesByProgram := map[program][]string{}
	members := clusterStatus.CenterNodes
	for index, probe := range c.probeCenters(ctx, listAddresses(members), 0, probeTimeout) {
		p := program{role: "center", softwareVersion: "unreachable"}
		if probe.err == nil && probe.status.Node == members[index].Node {
			p.softwareVersion, p.latest = probe.status.Version, clusterversion.Decode(probe.status.LatestClusterVersion)
		}
		if p.latest < clusterversion.Latest {
			outdatedCount++
		}
		namesByProgram[p] = append(namesByProgram[p], newCenterIdentity(members[index].Node).String())
	}
	for _, fog := range fogNodes {
		p := program{role: "fog", softwareVersion: "never started"}
		if fog.Version != "" {
			p.softwareVersion, p.latest = clusterversion.ParseProgram(fog.Version)
			if p.latest < clusterversion.Latest {
				outdatedCount++
			}
		}
		namesByProgram[p] = append(namesByProgram[p], newFogIdentity(fog.Node.Node).String())
	}
	table = &Table{columns: []string{"role", "software", "supports", "count", "nodes"}}
	for _, p := range slices.SortedFunc(maps.Keys(namesByProgram), func(a, b program) int {
		return cmp.Or(cmp.Compare(a.role, b.role), cmp.Compare(a.latest, b.latest),
			cmp.Compare(a.softwareVersion, b.softwareVersion))
	}) {
		var latest any
		if p.latest != 0 {
			latest = p.latest
		}
		names := namesByProgram[p]
		table.addRow(p.role, p.softwareVersion, latest, len(names), names[:min(len(names), maxListedNodeCount)])
	}
	return table, outdatedCount, nil
}

// FetchCapabilities returns what the meters of a neighborhood have stated, by ID. It needs cluster version 5.
func (c *Client) FetchCapabilities(ctx context.Context, neighborhoodID string) (map[string]wire.Capabilities, error) {
	response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListCapabilities,
		&rpc.ListCapabilitiesRequest{NeighborhoodId: neighborhoodID})
	stated := map[string]wire.Capabilities{}
	for _, class := range response.GetClasses() {
		for _, id := range class.MeterIds {
			stated[id] = wire.Capabilities(class.Capabilities)
		}
	}
	return stated, err
}

func (c *Client) tabulateCapabilities(ctx context.Context, neighborhoodID string) (*Table, error) {
	response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ListCapabilities,
		&rpc.ListCapabilitiesRequest{NeighborhoodId: neighborhoodID})
	table := &Table{columns: []string{"meter_capabilities", "count"}}
	if neighborhoodID != "" {
		table.columns = append(table.columns, "meters")
	}
	for _, class := range response.GetClasses() {
		cells := []any{wire.Capabilities(class.Capabilities).ListNames(), class.MeterCount, class.MeterIds}
		table.addRow(cells[:len(table.columns)]...)
	}
	return table, err
}

// FinalizeUpgrade raises the cluster version to clusterversion.Latest, unless a node lacks support for it.
func (c *Client) FinalizeUpgrade(ctx context.Context) error {
	return c.callCenter(ctx, func(node rpcgrpc.AdminClient) error {
		ctx, cancel := context.WithTimeout(ctx, c.timeout/2)
		defer cancel()
		request := &rpc.FinalizeUpgradeRequest{ClusterVersion: uint32(clusterversion.Latest)}
		_, err := node.FinalizeUpgrade(ctx, request)
		if status.Code(err) == codes.Unimplemented {
			return fmt.Errorf("the center node at %s supports only version %d; fogsum upgrade status lists the nodes "+
				"to upgrade first", c.Centers[c.preferredIndex], clusterversion.V4)
		}
		return err
	})
}
