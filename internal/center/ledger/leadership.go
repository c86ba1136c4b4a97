package ledger

// Invariants:
//   - The fence of a mesh never decreases, and at most one process leads under each
//     value. That process is a replica.
//   - The fence of a neighborhood's mesh also rises when it moves to another mesh.
//   - Only the leader under the current fence freezes, counts or withholds.
//
// The handlers in this file and in freeze.go return nil on success.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// ListCurrentMembers returns the leader of mesh, and then its other members that have
// not restarted. It returns nil if the mesh has no leader, or the leader has restarted.
func (s *State) ListCurrentMembers(mesh *ledgerpb.Mesh) (nodes []uint32) {
	for index, member := range mesh.GetMembers() {
		if !s.hasRestarted(member) {
			nodes = append(nodes, member.Node)
		} else if index == 0 {
			return nil
		}
	}
	return nodes
}

func (s *State) hasRestarted(member *rpc.Member) bool {
	return member.Incarnation == 0 || member.Incarnation != s.GetFogNode(member.Node).GetIncarnation()
}

func (u *update) leadMesh(caller *rpc.Member, request *rpc.Lead) *rpc.Result {
	mesh := u.GetMesh(request.Mesh)
	switch {
	case !slices.Contains(mesh.GetDefinition().GetReplicas(), caller.Node):
		return Failf(rpc.Code_CODE_NOT_ASSIGNED, "fog node %d is not a replica of mesh %d", caller.Node, request.Mesh)
	case !isFirstMember(request.Members, caller):
		return Failf(rpc.Code_CODE_INVALID, "members[0] is not the caller, node %d at incarnation %d",
			caller.Node, caller.Incarnation)
	case request.Fence != mesh.Fence:
		return checkFence(mesh, caller, request.Fence)
	}
	mesh = proto.CloneOf(mesh)
	if !isFirstMember(mesh.Members, caller) {
		mesh.Fence++
		u.holdUntilFirstLeader(request.Mesh)
	}
	mesh.Members = selectReplicas(request.Members, mesh.Definition.Replicas)
	u.storeMesh(mesh)
	return nil
}

// fenceMove raises the fence of destination above that of source, which is 0 for a new
// neighborhood. A replica of both would otherwise keep following the leader of source.
func (u *update) fenceMove(source, destination uint32) {
	if source != 0 && source != destination {
		mesh := proto.CloneOf(u.GetMesh(destination))
		mesh.Fence = max(mesh.Fence, u.GetMesh(source).Fence+1)
		u.storeMesh(mesh)
	}
}

// selectReplicas returns the members that are in replicas, each node once. It returns
// nil if the leader is not among them.
func selectReplicas(members []*rpc.Member, replicas []uint32) (selected []*rpc.Member) {
	unselected := slices.Clone(replicas)
	for _, member := range members {
		if index := slices.Index(unselected, member.Node); index >= 0 {
			selected = append(selected, &rpc.Member{Node: member.Node, Incarnation: member.Incarnation})
			unselected = slices.Delete(unselected, index, index+1)
		} else if len(selected) == 0 {
			return nil
		}
	}
	return selected
}

func checkFence(mesh *ledgerpb.Mesh, caller *rpc.Member, fence uint64) *rpc.Result {
	switch {
	case fence != mesh.GetFence():
		return Failf(rpc.Code_CODE_FENCED, "fence is %d, expected %d", fence, mesh.GetFence())
	case !isFirstMember(mesh.GetMembers(), caller):
		return Failf(rpc.Code_CODE_FENCED, "node %d at incarnation %d does not lead under fence %d",
			caller.Node, caller.Incarnation, fence)
	}
	return nil
}

func isFirstMember(members []*rpc.Member, member *rpc.Member) bool {
	return len(members) > 0 && members[0].Node == member.Node && members[0].Incarnation == member.Incarnation
}
