package ledger

// Package repair plans the moves, and this file applies them as an operator's change of replicas.
// Invariants, from cluster version 5 on:
//   - Mesh.HomeReplicas is empty, or has as many distinct fog nodes as Mesh.Replicas, and not the same ones.
//   - A move applies only to the definition from which it was planned, so it never undoes an operator's change.
//   - No node that has been removed from the deployment has received the current mesh key.

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// maxStoredMoveCount is the number of moves that the record of a mesh keeps.
const maxStoredMoveCount = 8

// repairUpdate has the steps of an update that concern automatic moves.
type repairUpdate struct{ *update }

// IsRepairSuspended reports whether, at now, no move may add or remove node.
func (s *State) IsRepairSuspended(node uint32, now time.Time) bool {
	return now.UnixMilli() <
		max(s.Metadata.RepairSuspendedUntilUnixMs, s.GetFogNode(node).GetRepairSuspendedUntilUnixMs())
}

func (u repairUpdate) applyRepair(repair *ledgerpb.Repair) error {
	u.recordsFormerReplicas = true
	return applyEach(repair.GetMoves(), u.applyMove)
}

func (u repairUpdate) applyMove(move *ledgerpb.Repair_Move) error {
	previous, stored := move.Previous, u.GetMesh(move.Previous.GetNumber())
	if stored == nil || !proto.Equal(stored.Definition, previous) || len(move.Replicas) != len(previous.Replicas) ||
		u.validateReplicas(move.Replicas) != nil {
		return nil
	}
	home := previous.ListHomeReplicas()
	applied := &ledgerpb.ReplicaMove{
		Mesh: previous.Number, UnixMs: u.now.UnixMilli(),
		RemovedNodes: rpc.SubtractNodes(previous.Replicas, move.Replicas),
		AddedNodes:   rpc.SubtractNodes(move.Replicas, previous.Replicas),
	}
	applied.IsReturn = len(rpc.SubtractNodes(applied.AddedNodes, home)) == 0
	isSuspended := func(node uint32) bool { return u.IsRepairSuspended(node, u.now) }
	if len(applied.AddedNodes) == 0 ||
		slices.ContainsFunc(slices.Concat(applied.RemovedNodes, applied.AddedNodes), isSuspended) {
		return nil
	}
	mesh := proto.CloneOf(stored)
	mesh.Definition.Replicas, mesh.Definition.HomeReplicas = move.Replicas, selectDisplacedHome(home, move.Replicas)
	mesh.Members = selectReplicas(mesh.Members, move.Replicas)
	mesh.Moves = append(mesh.Moves[max(len(mesh.Moves)+1-maxStoredMoveCount, 0):], applied)
	u.storeMesh(mesh)
	u.result.Moves = append(u.result.Moves, applied)
	return auditUpdate(u).appendRecords(&rpc.AuditRecord{Actor: "center", Action: "move_replicas", Values: []string{
		fmt.Sprintf("mesh=%q", previous.Name), fmt.Sprint("previous_replicas=", previous.Replicas),
		fmt.Sprint("replicas=", move.Replicas), fmt.Sprint("is_return=", applied.IsReturn),
	}})
}

// selectDisplacedHome returns home, or nil if replicas has all its nodes.
func selectDisplacedHome(home, replicas []uint32) []uint32 {
	if len(rpc.SubtractNodes(home, replicas)) == 0 {
		return nil
	}
	return home
}

// adjustHomeReplicas carries the operator's change from previous to definition.Replicas over to the home replicas.
// The successor of a home replica is one too, and that of a substitute is a substitute.
func (u repairUpdate) adjustHomeReplicas(definition *rpc.Mesh, previous []uint32) {
	if !u.HasVersion(clusterversion.V5) || len(definition.HomeReplicas) == 0 {
		return
	}
	replicas := definition.Replicas
	removed := rpc.SubtractNodes(previous, replicas)
	added := rpc.SubtractNodes(replicas, slices.Concat(previous, definition.HomeReplicas))
	var home []uint32
	for _, node := range u.SelectFogNodes(definition.HomeReplicas) {
		switch isRemoved := slices.Contains(removed, node); {
		case isRemoved && len(added) > 0:
			home, added = append(home, added[0]), added[1:]
		case !isRemoved && !slices.Contains(home, node):
			home = append(home, node)
		}
	}
	for _, node := range slices.Concat(added, replicas) {
		if len(home) < len(replicas) && !slices.Contains(home, node) {
			home = append(home, node)
		}
	}
	for index := len(home) - 1; index >= 0 && len(home) > len(replicas); index-- {
		if !slices.Contains(replicas, home[index]) {
			home = slices.Delete(home, index, index+1)
		}
	}
	definition.HomeReplicas = selectDisplacedHome(home, replicas)
}

// dropRemovedNodes makes a substitute permanent for each home replica that is no longer a fog node, and changes
// each mesh key that such a node has received as a substitute.
func (u repairUpdate) dropRemovedNodes() {
	hasRemoved := func(nodes []uint32) bool { return len(u.SelectFogNodes(nodes)) < len(nodes) }
	for _, stored := range u.clone().Meshes() {
		mesh := proto.CloneOf(stored)
		if hasRemoved(mesh.Definition.HomeReplicas) {
			u.adjustHomeReplicas(mesh.Definition, mesh.Definition.Replicas)
		}
		if hasRemoved(mesh.KeyHolders) {
			mesh.KeyGeneration, mesh.KeyHolders = mesh.KeyGeneration+1, nil
		}
		if !proto.Equal(mesh, stored) {
			u.storeMesh(mesh)
		}
	}
}

func (u repairUpdate) suspendRepairs(suspension *rpc.RepairSuspension) error {
	if !u.HasVersion(clusterversion.V5) || suspension == nil {
		return nil
	}
	if durationMs := suspension.DurationMs; durationMs < 0 || durationMs > rpc.MaxSuspension.Milliseconds() {
		return Rejectf("repair_suspension: duration_ms is %d, expected 0 to %d",
			durationMs, rpc.MaxSuspension.Milliseconds())
	}
	nodes, untilUnixMs := suspension.Nodes, int64(0)
	if suspension.DurationMs > 0 {
		untilUnixMs = u.now.UnixMilli() + suspension.DurationMs
	}
	if len(nodes) == 0 {
		u.Metadata.RepairSuspendedUntilUnixMs = untilUnixMs
		for node, record := range u.FogNodes() {
			if untilUnixMs == 0 && record.RepairSuspendedUntilUnixMs != 0 {
				nodes = append(nodes, node)
			}
		}
	}
	for _, node := range nodes {
		record := proto.CloneOf(u.GetFogNode(node))
		if record == nil {
			return Rejectf("repair_suspension: fog node %d does not exist", node)
		}
		record.RepairSuspendedUntilUnixMs = untilUnixMs
		u.storeFogNode(record)
	}
	return nil
}
