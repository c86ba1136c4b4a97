package admin

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
)

// ListNodes returns a table of the center and fog nodes.
func (c *Client) ListNodes(ctx context.Context) (*Table, error) {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return nil, err
	}
	status, err := c.FetchStatus(ctx, 0)
	if err != nil {
		return nil, err
	}
	table := &Table{columns: []string{
		"node", "state", "address", "substation", "failure_domain", "replicas", "serving", "leading", "version",
		"last_contact",
	}}
	states, versions := c.probeMembers(ctx, status.CenterNodes)
	for index, member := range status.CenterNodes {
		table.addRow(newCenterIdentity(member.Node).String(), states[index], member.RpcAddress,
			nil, nil, nil, nil, nil, versions[index], nil)
	}
	for _, fog := range topology.FogNodes {
		softwareVersion, _ := clusterversion.ParseProgram(fog.Version)
		state := describeFogState(fog)
		if state == fogStateUp && fog.LastContactUnixMs == 0 {
			state = "unknown" // The center has restarted, and the ledger predates that.
		}
		table.addRow(newFogIdentity(fog.Node.Node).String(), state, fog.Node.RpcAddress,
			fog.Node.Name, fog.Node.FailureDomain, fog.ReplicaCount, fog.MemberCount, fog.LeaderCount,
			softwareVersion, makeTimeCell(fog.LastContactUnixMs))
	}
	return table, nil
}

// makeTimeCell returns nil for 0.
func makeTimeCell(unixMs int64) any {
	if unixMs == 0 {
		return nil
	}
	return formatTime(time.UnixMilli(unixMs))
}

// DescribeRosters returns the latest roster of a neighborhood, with the meters of its
// current and scheduled epochs.
func (c *Client) DescribeRosters(ctx context.Context, name string) (*Description, error) {
	rosters, err := c.FetchSchedule(ctx, name)
	if err != nil {
		return nil, err
	} else if len(rosters) == 0 {
		return nil, fmt.Errorf("neighborhood %q has no roster", name)
	}
	table := &Table{columns: []string{"meter", "from", "until", "holder", "public_key", "epoch", "label"}}
	for _, r := range rosters.SelectFrom(c.getOpenInterval()) {
		for slot, member := range r.Members {
			table.addRow(member.ID, c.makeIntervalCell(member.From), c.makeIntervalCell(member.Until),
				slices.Contains(r.Committee, slot), member.Key.String(), r.Epoch, r.GetLabel(slot))
		}
	}
	r := rosters[len(rosters)-1]
	return &Description{fields: []field{
		{"version", r.Version},
		{"epoch", r.Epoch},
		{"scheme", r.Scheme.String()},
		{"from", c.makeIntervalCell(r.FirstInterval)},
		{"expires", c.makeIntervalCell(r.ExpiryInterval)},
		{"holders", r.CommitteeSize},
		{"threshold", r.Threshold},
		{"subtotals", r.Partition.String()},
		{"reactive", r.HasReactive},
		{"closing", r.IsClosing()},
		{"meters", table},
	}}, nil
}

// TabulateTokens returns a table of the API tokens.
func (c *Client) TabulateTokens(ctx context.Context) (*Table, error) {
	tokens, err := c.ListTokens(ctx)
	table := &Table{columns: []string{"name", "scopes", "expires"}}
	for _, token := range tokens {
		table.addRow(token.Name, token.Scopes, makeTimeCell(token.ExpiryUnixMs))
	}
	return table, err
}

// ExportRoutes writes each neighborhood's signed route to outputDirectory, in a
// file named after its ID. It returns the number of files.
func (c *Client) ExportRoutes(ctx context.Context, outputDirectory string) (int, error) {
	neighborhoods, err := c.FetchRoutes(ctx)
	if err != nil {
		return 0, err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return 0, err
	}
	for _, status := range neighborhoods {
		path := filepath.Join(outputDirectory, formatRouteName(status.Neighborhood.Id))
		if err := atomicfile.Write(path, status.Route, 0o644); err != nil {
			return 0, err
		}
	}
	return len(neighborhoods), nil
}

// formatRouteName percent-encodes id. If a file system would refuse that name, it encodes only what it must, and
// failing that keeps a prefix and a hash.
func formatRouteName(id string) string {
	const maxStemSize = 229 // The suffix and the temporary file add up to 26 bytes.
	stem := url.PathEscape(id)
	if len(stem) > maxStemSize {
		stem = strings.NewReplacer("%", "%25", "/", "%2F").Replace(id)
	}
	if len(stem) > maxStemSize {
		stem = fmt.Sprintf("%.100s-%.16x", url.PathEscape(id), sha256.Sum256([]byte(id)))
	}
	return stem + ".route"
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
