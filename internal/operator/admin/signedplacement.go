package admin

// A signed file is applied some time after its planning, or to a restored center. A restore can
// number meshes differently, so only the name identifies a mesh.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// AttachDefinitions adds to placement the meshes and fog nodes that its neighborhoods name.
func (t Topology) AttachDefinitions(placement *rpc.ApplyRequest) {
	isMeshUsed, isReplica := map[uint32]bool{}, map[uint32]bool{}
	for _, n := range placement.Neighborhoods {
		isMeshUsed[n.Mesh] = true
		for _, node := range n.Replicas {
			isReplica[node] = true
		}
	}
	for _, status := range t.Meshes {
		if isMeshUsed[status.Mesh.Number] {
			placement.Meshes = append(placement.Meshes, status.Mesh)
		}
	}
	for _, status := range t.FogNodes {
		if isReplica[status.Node.Node] {
			placement.FogNodes = append(placement.FogNodes, status.Node)
		}
	}
}

// AddNeighborhood adds n, which is from placement, to request, and its mesh if both t and request
// lack that. It omits the replicas after the first that neither has as a fog node.
func (t Topology) AddNeighborhood(request, placement *rpc.ApplyRequest, n *rpc.Neighborhood) {
	n = proto.CloneOf(n)
	request.Neighborhoods = append(request.Neighborhoods, n)
	if len(n.Replicas) > 0 {
		primary := t.findSuccessor(request, placement, n.Replicas[0])
		backups := slices.DeleteFunc(n.Replicas[1:], func(node uint32) bool { return node == primary })
		n.Replicas = append([]uint32{primary}, t.SelectKnownNodes(request, backups)...)
	}
	index := slices.IndexFunc(placement.Meshes, func(mesh *rpc.Mesh) bool { return mesh.Number == n.Mesh })
	if index < 0 {
		// The file of an earlier release has only the number. With 0, the center uses the first replica's substation.
		if !slices.ContainsFunc(t.findMesh(n.Mesh).GetMesh().GetReplicas(), func(node uint32) bool {
			return slices.Contains(n.Replicas, node)
		}) {
			n.Mesh = 0
		}
		return
	}
	mesh := proto.CloneOf(placement.Meshes[index])
	mesh.Number, mesh.Replicas = 1, n.Replicas
	meshes := slices.Clone(request.Meshes)
	for _, status := range t.Meshes {
		meshes = append(meshes, status.Mesh)
	}
	for _, other := range meshes {
		if other.Name == mesh.Name {
			n.Mesh = other.Number
			return
		}
		mesh.Number = max(mesh.Number, other.Number+1)
	}
	mesh.ExpectedPrevious = &rpc.Mesh{}
	n.Mesh, request.Meshes = mesh.Number, append(request.Meshes, mesh)
}

// findSuccessor returns node, which is from placement, or its substation's current node if it has been removed.
func (t Topology) findSuccessor(request, placement *rpc.ApplyRequest, node uint32) uint32 {
	index := slices.IndexFunc(placement.FogNodes, func(planned *rpc.FogNode) bool { return planned.Node == node })
	if index >= 0 && len(t.SelectKnownNodes(request, []uint32{node})) == 0 {
		if successor, found := t.MapSubstations()[placement.FogNodes[index].Name]; found {
			return successor
		}
	}
	return node
}

// SelectKnownNodes returns the elements of nodes that t or request has as a fog node.
func (t Topology) SelectKnownNodes(request *rpc.ApplyRequest, nodes []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool {
		return t.findFogNode(node) == nil &&
			!slices.ContainsFunc(request.FogNodes, func(added *rpc.FogNode) bool { return added.Node == node })
	})
}
