package admin

// A restore starts a new cluster, which ignores every node that has kept its data. Such a
// node is running, so only the comparison of all nodes' answers shows why it does not count.

import (
	"fmt"
	"strings"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// markStaleMembers marks the members of current whose probe names another cluster.
func markStaleMembers(current *rpc.GetStatusResponse, probes []centerProbe) {
	for _, probe := range probes {
		if cluster := probe.status.GetCluster(); cluster == 0 || current.Cluster == 0 || cluster == current.Cluster {
			continue
		}
		for _, member := range current.CenterNodes {
			if member.Node == probe.status.Node {
				member.Stale, member.RestoredLater = true, probe.status.RestoredUnixMs > current.RestoredUnixMs
			}
		}
	}
}

// describeStaleMembers names the stale members with their remedy, or returns "".
func describeStaleMembers(status *rpc.GetStatusResponse) string {
	var names []string
	isRestoredLater := false
	for _, member := range status.CenterNodes {
		if member.Stale {
			names = append(names, newCenterIdentity(member.Node).String())
			isRestoredLater = isRestoredLater || member.RestoredLater
		}
	}
	const remedy = "stop each stale node, move its data directory away, and start it without a bootstrap or restore"
	switch list := strings.Join(names, ", "); {
	case isRestoredLater:
		return fmt.Sprintf("the nodes that kept their data have a quorum, and ignore the restore on %s; to keep "+
			"them, %s; to restore, stop all nodes and repeat it",
			list, remedy)
	case list != "":
		return fmt.Sprintf("the data on %s is not from the same restore or bootstrap as that on %s; %s",
			list, newCenterIdentity(status.Node), remedy)
	}
	return ""
}

// DescribeMissingQuorum returns the cause and the remedy for a status that is not ready.
func DescribeMissingQuorum(status *rpc.GetStatusResponse) string {
	if status.SupersedingHistory != 0 {
		return fmt.Sprintf("the archive has followed a center that was restored later than this one; stop this center "+
			"or, if it is the current one, repeat its restore with --after-history %d", status.SupersedingHistory)
	}
	if description := describeStaleMembers(status); description != "" {
		return "the center has no quorum: " + description
	}
	if absent := listAbsentMinority(status); len(absent) > 0 && status.Leader == nil {
		return fmt.Sprintf("the center has no quorum; after a restart, its nodes wait for %s, which may have the only "+
			"copy of a confirmed total; start each, or if its machine is lost, start its configuration elsewhere "+
			"with an empty data directory, which counts as a lost disk", strings.Join(absent, ", "))
	}
	return "the center has no quorum; start its nodes, all of them if a majority was stopped, or " +
		"restore it if most have lost their data"
}

// listAbsentMinority returns the voters that are not connected, or nil unless a majority is.
func listAbsentMinority(status *rpc.GetStatusResponse) (names []string) {
	connectedCount := 0
	for _, member := range status.CenterNodes {
		if member.Voter && member.Connected {
			connectedCount++
		} else if member.Voter {
			names = append(names, newCenterIdentity(member.Node).String())
		}
	}
	if connectedCount <= len(names) {
		return nil
	}
	return names
}
