package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// FindNeighborhood returns the neighborhood with an ID, or a past or present name.
func (t Topology) FindNeighborhood(name string) (*rpc.NeighborhoodStatus, error) {
	for _, status := range t.Neighborhoods {
		if slices.ContainsFunc(site.BuildHistory(status.SiteChanges), func(s site.Site) bool {
			return s.Name == name
		}) {
			return status, nil
		}
	}
	if normalized := table.NormalizeID(name); normalized != name {
		return t.FindNeighborhood(normalized)
	}
	return nil, fmt.Errorf("neighborhood %q does not exist", name)
}

// checkNameUnused refuses a name that a neighborhood other than owner has had, in any letter case.
func (t Topology) checkNameUnused(owner *rpc.NeighborhoodStatus, name string) error {
	for _, status := range t.Neighborhoods {
		for _, change := range status.SiteChanges {
			if status != owner && name != "" && strings.EqualFold(change.Name, name) {
				return fmt.Errorf("neighborhood %q has or had the name %q", status.Neighborhood.Id, change.Name)
			}
		}
	}
	return nil
}

func (c *Client) getOpenInterval() uint32 { return c.Deployment.Timing.IntervalAt(time.Now()) }

// ListNeighborhoods returns a table of the neighborhoods.
func (c *Client) ListNeighborhoods(ctx context.Context) (*Table, error) {
	topology, err := c.FetchTopology(ctx)
	table := &Table{columns: []string{
		"neighborhood", "feeder", "meters", "epoch", "version", "replicas", "serving", "substation", "name", "closes",
	}}
	for _, status := range topology.Neighborhoods {
		n, current := status.Neighborhood, site.BuildHistory(status.SiteChanges).FindSite(c.getOpenInterval())
		table.addRow(n.Id, current.Feeder, status.EnrolledCount, status.Epoch, status.RosterVersion,
			strings.Fields(formatFogNodes(n.Replicas)), len(topology.findMesh(n.Mesh).GetMembers()),
			current.Substation, current.Name, c.makeIntervalCell(status.ClosingInterval))
	}
	return table, err
}

// DescribeNeighborhood returns the past, present and scheduled sites of a neighborhood.
func (c *Client) DescribeNeighborhood(ctx context.Context, name string) (*Description, error) {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	status, err := topology.FindNeighborhood(name)
	if err != nil {
		return nil, err
	}
	table := &Table{columns: []string{"from", "name", "feeder", "substation"}}
	for _, s := range site.BuildHistory(status.SiteChanges) {
		table.addRow(c.makeIntervalCell(s.FirstInterval), s.Name, s.Feeder, s.Substation)
	}
	// The table of sites omits an entry that changes nothing, which would still end a change that is put before it.
	scheduled := &Table{columns: []string{"from", "field", "value"}}
	for _, entry := range site.ListEntries(status.SiteChanges...) {
		if entry.FirstInterval >= c.getOpenInterval() {
			scheduled.addRow(c.makeIntervalCell(entry.FirstInterval), string(entry.Field), entry.Value)
		}
	}
	return &Description{fields: []field{
		{"neighborhood", status.Neighborhood.Id},
		{"meters", status.EnrolledCount},
		{"closes", c.makeIntervalCell(status.ClosingInterval)},
		{"sites", table},
		{"scheduled", scheduled},
	}}, nil
}

// ChangeSite applies change to the neighborhood with name, and moves it to the mesh of
// a new substation at once. It calls confirm before it creates a feeder.
func (c *Client) ChangeSite(
	ctx context.Context, name string, change *rpc.SiteChange, confirm func(question string) error,
) (warnings []string, err error) {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	status, err := topology.FindNeighborhood(name)
	if err != nil {
		return nil, err
	}
	if err := topology.checkNameUnused(status, change.Name); err != nil {
		return nil, err
	}
	feeders, err := FetchFeeders(ctx, c)
	if err != nil {
		return nil, err
	}
	directory := newFeederDirectory(c.Deployment.Timing, c.getOpenInterval(), topology.Neighborhoods, feeders.List())
	if directory.version, err = c.GetClusterVersion(ctx); err != nil {
		return nil, err
	}
	if change.Feeder, err = directory.resolveMove(change.Feeder, confirm); err != nil {
		return nil, err
	}
	n := proto.CloneOf(status.Neighborhood)
	change.Neighborhood = n.Number
	request := &rpc.ApplyRequest{SiteChanges: []*rpc.SiteChange{change}}
	if change.Substation != "" && change.Substation != topology.findMesh(n.Mesh).GetMesh().GetName() {
		if warnings, err = c.moveNeighborhood(topology, status, n, change.Substation); err != nil {
			return nil, err
		}
		request.Neighborhoods = []*rpc.Neighborhood{n}
	}
	if directory.version < clusterversion.V5 {
		return warnings, c.applySiteChangeAtV4(ctx, name, request)
	}
	return warnings, c.Apply(ctx, request)
}

// WithdrawSiteChange deletes the entry of field at firstInterval. If that entry has moved the
// neighborhood to another mesh, it moves to the mesh of its last remaining substation.
func (c *Client) WithdrawSiteChange(
	ctx context.Context, name string, field site.Field, firstInterval uint32,
) (warnings []string, err error) {
	version, err := c.GetClusterVersion(ctx)
	if err := cmp.Or(field.Validate(), err, version.Require(clusterversion.V5, "a withdrawal")); err != nil {
		return nil, err
	}
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	status, err := topology.FindNeighborhood(name)
	if err != nil {
		return nil, err
	}
	remaining, isFound := site.Withdraw(status.SiteChanges, field, firstInterval)
	if !isFound {
		return nil, fmt.Errorf("neighborhood %q has no change of its %s at %s; fogsum neighborhood show lists "+
			"the scheduled ones", name, field, c.formatInterval(firstInterval))
	}
	n := proto.CloneOf(status.Neighborhood)
	request := &rpc.ApplyRequest{SiteWithdrawals: []*rpc.SiteWithdrawal{
		{Neighborhood: n.Number, FirstInterval: firstInterval, Field: string(field)},
	}}
	if field == site.FieldFeeder {
		feeders, err := FetchFeeders(ctx, c)
		if err != nil {
			return nil, err
		}
		history := site.BuildHistory(status.SiteChanges)
		previous := history.FindSite(max(firstInterval, 1) - 1).Feeder
		if feeders.IsRename(history, firstInterval) {
			return nil, fmt.Errorf("that change renames feeder %q; to undo it, use fogsum feeder rename", previous)
		} else if feeders.GetCurrentName(previous) != previous {
			// An earlier version would leave the neighborhood on the former name for good.
			if err := version.Require(clusterversion.V6, "a return to a renamed feeder"); err != nil {
				return nil, err
			}
		}
	}
	withdrawn := site.BuildHistory(status.SiteChanges).FindSite(firstInterval).Substation
	last := site.BuildHistory(remaining).FindSite(math.MaxUint32).Substation
	_, hasFogNode := topology.MapSubstations()[last]
	hasMoved := withdrawn != last && withdrawn == topology.findMesh(n.Mesh).GetMesh().GetName()
	switch {
	case field != site.FieldSubstation || !hasMoved:
	case !hasFogNode:
		warnings = []string{fmt.Sprintf("substation %q has no fog node, so %q stays in its mesh", last, name)}
	default:
		if warnings, err = c.moveNeighborhood(topology, status, n, last); err != nil {
			return nil, err
		}
		request.Neighborhoods = []*rpc.Neighborhood{n}
	}
	return warnings, c.Apply(ctx, request)
}

// moveNeighborhood puts n, a copy of status.Neighborhood, into the mesh of substation.
func (c *Client) moveNeighborhood(
	topology Topology, status *rpc.NeighborhoodStatus, n *rpc.Neighborhood, substation string,
) (warnings []string, err error) {
	primary, ok := topology.MapSubstations()[substation]
	if !ok {
		return nil, fmt.Errorf("substation %q has no fog node", substation)
	}
	// A new mesh takes its backups from the replicas that the meters know.
	replicaCount := len(n.Replicas)
	backups := slices.DeleteFunc(n.Replicas, func(node uint32) bool { return node == primary })
	n.Replicas = append([]uint32{primary}, backups...)[:replicaCount]
	if warnings, err = topology.PlaceReplicas([]Unplaced{{n, int(status.EnrolledCount), replicaCount}}); err != nil {
		return nil, err
	}
	return warnings, c.checkRoutable(topology, status, n.Replicas)
}
