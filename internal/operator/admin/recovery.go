package admin

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// SetStandby replaces the standby addresses, each as for provision.NewCenterNode, and returns them with their ports.
func (c *Client) SetStandby(ctx context.Context, addresses []string) (rpcAddresses []string, err error) {
	for _, address := range addresses {
		node, err := provision.NewCenterNode(0, address)
		if err != nil {
			return nil, err
		}
		rpcAddresses = append(rpcAddresses, node.RPCAddress)
	}
	return rpcAddresses, c.changeRecovery(ctx, &rpc.ApplyRequest{Standby: &rpc.AddressList{Addresses: rpcAddresses}})
}

// ConfirmArchived returns once the archive, if there is one, has every change. A command calls it when it finds its
// change already applied, because the attempt that applied it may have failed while it waited for the archive.
func (c *Client) ConfirmArchived(ctx context.Context) error { return c.Apply(ctx, &rpc.ApplyRequest{}) }

// ForgetArchive ends the wait of changes for an archive, until one reports again.
func (c *Client) ForgetArchive(ctx context.Context) error {
	return c.changeRecovery(rpcgrpc.SkipArchive(ctx), &rpc.ApplyRequest{HasArchive: new(false)})
}

func (c *Client) changeRecovery(ctx context.Context, request *rpc.ApplyRequest) error {
	version, err := c.GetClusterVersion(ctx)
	if err == nil {
		err = version.Require(clusterversion.V5, "a setting for restores")
	}
	if err != nil {
		return err
	}
	return c.Apply(ctx, request)
}

// mergeArchiveStatus gives status the most recent report of the archive to any node of its cluster. The node that
// has answered may be cut off from the archive, have just started, or run a release without archives.
func mergeArchiveStatus(status *rpc.GetStatusResponse, probes []centerProbe) {
	for _, probe := range probes {
		if other := probe.status; other.GetArchivedIndex() > 0 && other.Cluster == status.Cluster &&
			(status.ArchivedIndex == 0 || other.ArchiveLagMs < status.ArchiveLagMs) {
			status.ArchivedIndex, status.ArchiveLagMs = other.ArchivedIndex, other.ArchiveLagMs
		}
	}
}

// maxArchiveLag is the lag up to which status calls an archive current.
const maxArchiveLag = 10 * time.Second

// writeRecovery prints the lines of status about the archive and the latest restore.
func writeRecovery(output io.Writer, status *rpc.GetStatusResponse) {
	description := "none, so a restore would lose the changes since the last backup (fogsum center archive)"
	switch lag := (time.Duration(status.ArchiveLagMs) * time.Millisecond).Round(time.Second); {
	case status.ArchivedIndex > 0 && lag <= maxArchiveLag && status.FindingCounts["archive_incomplete"] > 0:
		description = fmt.Sprintf("INCOMPLETE: it lacks segments, at log entry %d", status.ArchivedIndex)
	case status.ArchivedIndex > 0 && lag <= maxArchiveLag:
		description = fmt.Sprintf("current, at log entry %d", status.ArchivedIndex)
	case status.ArchivedIndex > 0 && (status.Recovery == nil || status.Recovery.HasArchive): // It is not forgotten.
		description = fmt.Sprintf("BEHIND by %s, at log entry %d", lag, status.ArchivedIndex)
	case status.Recovery.GetHasArchive():
		description = fmt.Sprintf("BEHIND: it has reported no snapshot of this center for %s", lag)
	}
	if status.Recovery.GetIsDrill() {
		description = "none: this center is a DRILL, which serves no fog node"
	}
	fmt.Fprintf(output, "Archive:        %s\n", description)
	if standby := status.Recovery.GetStandbyAddresses(); len(standby) > 0 {
		fmt.Fprintf(output, "Standby:        %s\n", strings.Join(standby, ", "))
	}
	if status.RestorePhase != "" && status.RestorePhase != "serving" {
		fmt.Fprintf(output, "Restore:        %s\n", status.RestorePhase)
	}
}

// DismissHolds ends the restore_hold finding of the named neighborhoods, or of all if there
// is no name. It signs nothing, and a fog node's copy still fills the held intervals.
func (c *Client) DismissHolds(ctx context.Context, names []string) error {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return err
	}
	request := &rpc.ApplyRequest{}
	for _, name := range names {
		status, err := topology.FindNeighborhood(name)
		if err != nil {
			return err
		}
		request.DismissedHolds = append(request.DismissedHolds, status.Neighborhood.Number)
	}
	if len(names) == 0 {
		for _, status := range topology.Neighborhoods {
			request.DismissedHolds = append(request.DismissedHolds, status.Neighborhood.Number)
		}
	}
	return c.Apply(ctx, request)
}
