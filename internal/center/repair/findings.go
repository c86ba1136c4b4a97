package repair

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// moveReportPeriod is the time for which the status lists a move, unless its mesh still has a substitute.
const moveReportPeriod = 24 * time.Hour

// leaderDelaysLifetime covers three polls of the leader.
const leaderDelaysLifetime = 3 * time.Second

// ListFindings returns the moves, the newest first, and what keeps the center from making others.
func (c *Controller) ListFindings(state *ledger.State, now time.Time) []*rpc.Finding {
	findings := slices.Concat(c.listMoves(state, now), listSuspensions(state, now))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.leaderDelays != nil && c.clock.GetMonotonicTime() < c.leaderDelaysExpireAt {
		return append(findings, c.leaderDelays.Findings...)
	}
	return append(findings, c.listDelays(state)...)
}

// DescribeDelays returns what keeps this node from making moves, for the other nodes while it leads.
func (c *Controller) DescribeDelays(state *ledger.State) *rpc.RepairDelays {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &rpc.RepairDelays{Findings: c.listDelays(state)}
}

// RecordLeaderDelays makes ListFindings report the leader's DescribeDelays for the next seconds, in place of this
// node's own observation, which moves nothing.
func (c *Controller) RecordLeaderDelays(delays *rpc.RepairDelays) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaderDelays, c.leaderDelaysExpireAt = delays, c.clock.GetMonotonicTime()+leaderDelaysLifetime
}

func (c *Controller) listDelays(state *ledger.State) (findings []*rpc.Finding) {
	if reason := c.findDoubt(); reason != noDoubt && state.HasVersion(clusterversion.V5) && c.hasDelayedMove(state) {
		findings = append(findings, &rpc.Finding{
			Kind: "repair_paused", Subject: "center",
			Detail: fmt.Sprintf("No replica moves for another %s at least, because %s.",
				(c.startedAt + GetFailureDelay(c.timing) - c.observedAt).Round(time.Second), reason),
		})
	}
	for _, mesh := range c.blocked {
		findings = append(findings, &rpc.Finding{
			Kind: "repair_blocked", Subject: "mesh " + mesh.Name,
			Detail: "A replica has failed, and no other live fog node has the capacity for it.",
		})
	}
	return findings
}

// hasDelayedMove reports whether a mesh has a replica that has stopped, or a substitute.
func (c *Controller) hasDelayedMove(state *ledger.State) bool {
	hasStopped := func(node uint32) bool {
		history := c.nodes[node]
		return history.isSilent && history.incarnation != 0 && c.observedAt > clock.GetContactTimeout(c.timing.Interval)
	}
	for _, mesh := range state.Meshes() {
		if len(mesh.Definition.HomeReplicas) > 0 || slices.ContainsFunc(mesh.Definition.Replicas, hasStopped) {
			return true
		}
	}
	return false
}

func (c *Controller) listMoves(state *ledger.State, now time.Time) (findings []*rpc.Finding) {
	var moves []*ledgerpb.ReplicaMove
	oldestUnixMs := now.Add(-c.timing.ScalePeriod(moveReportPeriod)).UnixMilli()
	for _, mesh := range state.Meshes() {
		substitutes := rpc.SubtractNodes(mesh.Definition.Replicas, mesh.Definition.ListHomeReplicas())
		for _, move := range slices.Backward(mesh.Moves) {
			remaining := rpc.SubtractNodes(substitutes, move.AddedNodes)
			if move.UnixMs >= oldestUnixMs || len(remaining) < len(substitutes) {
				moves = append(moves, move)
			}
			substitutes = remaining
		}
	}
	slices.SortStableFunc(moves, func(a, b *ledgerpb.ReplicaMove) int { return cmp.Compare(b.UnixMs, a.UnixMs) })
	for _, move := range moves {
		finding := &rpc.Finding{
			Kind: "replica_moved", Subject: "mesh " + state.GetMesh(move.Mesh).Definition.Name, Reason: "failure",
			Detail: fmt.Sprintf("At %s, %s.", formatUnixMs(move.UnixMs), DescribeMove(move)),
		}
		if findings = append(findings, finding); move.IsReturn {
			finding.Reason = "return"
		}
	}
	return findings
}

// DescribeMove returns a clause such as "fog-3 replaced the failed fog-0".
func DescribeMove(move *ledgerpb.ReplicaMove) string {
	if move.IsReturn {
		return formatNodes(move.AddedNodes...) + " returned and replaced " + formatNodes(move.RemovedNodes...)
	}
	return formatNodes(move.AddedNodes...) + " replaced the failed " + formatNodes(move.RemovedNodes...)
}

func listSuspensions(state *ledger.State, now time.Time) (findings []*rpc.Finding) {
	addSuspension := func(subject string, untilUnixMs int64) {
		if now.UnixMilli() < untilUnixMs {
			findings = append(findings, &rpc.Finding{
				Kind: "repair_paused", Subject: subject,
				Detail: "An operator has suspended the moves until " + formatUnixMs(untilUnixMs) + ".",
			})
		}
	}
	addSuspension("all fog nodes", state.Metadata.RepairSuspendedUntilUnixMs)
	for node, record := range state.FogNodes() {
		if record.RepairSuspendedUntilUnixMs != 0 {
			addSuspension(formatNodes(node), record.RepairSuspendedUntilUnixMs)
		}
	}
	return findings
}

func formatNodes(nodes ...uint32) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = pki.Identity{Role: pki.RoleFog, Node: node}.String()
	}
	return strings.Join(names, ", ")
}

func formatUnixMs(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }
