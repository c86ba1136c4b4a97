package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/pki"
)

func newTable(output io.Writer, columns ...string) *tabwriter.Writer {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(columns, "\t"))
	return table
}

// WriteNodes writes a table of the center and fog nodes.
func (c *Client) WriteNodes(ctx context.Context, output io.Writer) error {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return err
	}
	status, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return err
	}
	table := newTable(output, "NODE", "STATE", "ADDRESS", "SUBSTATION", "FAILURE DOMAIN", "REPLICAS", "SERVING",
		"LEADING")
	for index, state := range c.describeCenterStates(ctx, status.CenterNodes) {
		member := status.CenterNodes[index]
		fmt.Fprintf(table, "%s\t%s\t%s\t-\t-\t-\t-\t-\n", newCenterIdentity(member.Node), state, member.RpcAddress)
	}
	for _, fog := range topology.FogNodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\n", newFogIdentity(fog.Node.Node), describeFogState(fog),
			fog.Node.RpcAddress, fog.Node.Name, fog.Node.FailureDomain, fog.ReplicaCount, fog.MemberCount,
			fog.LeaderCount)
	}
	return table.Flush()
}

// WriteNeighborhoods writes a table of the neighborhoods.
func (c *Client) WriteNeighborhoods(ctx context.Context, output io.Writer) error {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return err
	}
	table := newTable(output, "NEIGHBORHOOD", "FEEDER", "METERS", "EPOCH", "VERSION", "REPLICAS", "SERVING")
	for _, status := range topology.Neighborhoods {
		n := status.Neighborhood
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%s\t%d\n", n.Id, n.Feeder, status.EnrolledCount,
			status.Epoch, status.RosterVersion, formatFogNodes(n.Replicas), len(topology.findMesh(n.Mesh).GetMembers()))
	}
	return table.Flush()
}

// WriteRoster writes the latest roster of a neighborhood.
func (c *Client) WriteRoster(ctx context.Context, output io.Writer, neighborhoodID string) error {
	rosters, err := c.FetchRosters(ctx, []string{neighborhoodID})
	if err != nil {
		return err
	} else if len(rosters) == 0 {
		return fmt.Errorf("neighborhood %q has no roster", neighborhoodID)
	}
	r := rosters[0]
	fmt.Fprintf(output, "Version %d, epoch %d, scheme %s, from %s until %s. A total needs %d of %d share holders.\n\n",
		r.Version, r.Epoch, r.Scheme, c.formatInterval(r.FirstInterval), c.formatInterval(r.ExpiryInterval),
		r.Threshold, r.CommitteeSize)
	table := newTable(output, "METER", "FROM", "UNTIL", "HOLDER", "PUBLIC KEY")
	for slot, member := range r.Members {
		until := "-"
		if member.Until != 0 {
			until = c.formatInterval(member.Until)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%s\n",
			member.ID, c.formatInterval(member.From), until, slices.Contains(r.Committee, slot), member.Key)
	}
	return table.Flush()
}

// WriteTokens writes a table of the API tokens.
func (c *Client) WriteTokens(ctx context.Context, output io.Writer) error {
	tokens, err := c.ListTokens(ctx)
	if err != nil {
		return err
	}
	table := newTable(output, "NAME", "SCOPES", "EXPIRES")
	for _, token := range tokens {
		expiry := "never"
		if token.ExpiryUnixMs != 0 {
			expiry = formatTime(time.UnixMilli(token.ExpiryUnixMs))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", token.Name, strings.Join(token.Scopes, ","), expiry)
	}
	return table.Flush()
}

// ExportRoutes writes each neighborhood's signed route to outputDirectory, in a
// file named after its percent-encoded ID. It returns the number of files.
func (c *Client) ExportRoutes(ctx context.Context, outputDirectory string) (int, error) {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return 0, err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return 0, err
	}
	for _, status := range topology.Neighborhoods {
		path := filepath.Join(outputDirectory, url.PathEscape(status.Neighborhood.Id)+".route")
		if err := atomicfile.Write(path, status.Route, 0o644); err != nil {
			return 0, err
		}
	}
	return len(topology.Neighborhoods), nil
}

// WriteScrapeTargets writes the metrics addresses of the nodes in directory, in
// the format of Prometheus's file-based service discovery.
func WriteScrapeTargets(output io.Writer, directory *provision.Directory) error {
	fogNodes, err := directory.ListFogNodes()
	if err != nil {
		return err
	}
	var groups []map[string]any
	addTarget := func(identity pki.Identity, address string, labels map[string]string) {
		labels["node"], labels["role"] = identity.String(), string(identity.Role)
		groups = append(groups, map[string]any{"targets": []string{address}, "labels": labels})
	}
	for _, center := range directory.Centers {
		addTarget(newCenterIdentity(center.Node), center.MetricsAddress, map[string]string{})
	}
	for _, fog := range fogNodes {
		addTarget(newFogIdentity(fog.Node), fog.MetricsAddress, map[string]string{
			"substation": fog.Name, "failure_domain": fog.FailureDomain,
		})
	}
	return json.NewEncoder(output).Encode(groups)
}
