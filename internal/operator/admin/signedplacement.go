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

// AddNeighborhoods adds neighborhoods, which are from placement, to request, and each mesh that both t and request
// lack. A replica that has been removed since the planning gives way to its successor, or else to another node.
// meterCounts is indexed by neighborhood.
func (t Topology) AddNeighborhoods(
	request, placement *rpc.ApplyRequest, neighborhoods []*rpc.Neighborhood, meterCounts map[uint32]int,
) error {
	var added []*rpc.Neighborhood
	var unplaced []Unplaced
	for _, planned := range neighborhoods {
		n := proto.CloneOf(planned)
		n.Replicas, added = t.listSuccessors(request, placement, planned.Replicas), append(added, n)
		if count := min(len(planned.Replicas), len(t.FogNodes)); len(n.Replicas) < count &&
			t.findFogNode(n.Replicas[0]) != nil {
			unplaced = append(unplaced,
				Unplaced{Neighborhood: n, MeterCount: meterCounts[n.Number], ReplicaCount: count})
		}
	}
	if err := t.fillReplicas(unplaced); err != nil {
		return err
	}
	for index, n := range added {
		n.Mesh = neighborhoods[index].Mesh
		t.addNeighborhood(request, placement, n)
	}
	return nil
}

// listSuccessors returns the successor of each of replicas, and omits those after the first that have none.
func (t Topology) listSuccessors(request, placement *rpc.ApplyRequest, replicas []uint32) (successors []uint32) {
	for index, node := range replicas {
		successor := t.findSuccessor(request, placement, node)
		if (index == 0 || t.hasFogNode(request, successor)) && !slices.Contains(successors, successor) {
			successors = append(successors, successor)
		}
	}
	return successors
}

// fillReplicas is PlaceReplicas, and takes nodes that are down if too few are up, as during a restore.
func (t Topology) fillReplicas(unplaced []Unplaced) error {
	if len(unplaced) == 0 {
		return nil
	}
	_, err := t.PlaceReplicas(unplaced)
	if err != nil {
		t.Neighborhoods = nil
		_, err = t.PlaceReplicas(unplaced)
	}
	return err
}

// addNeighborhood adds n, whose mesh has its number in placement, to request.
func (t Topology) addNeighborhood(request, placement *rpc.ApplyRequest, n *rpc.Neighborhood) {
	request.Neighborhoods = append(request.Neighborhoods, n)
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
	if index >= 0 && !t.hasFogNode(request, node) {
		if successor, found := t.MapSubstations()[placement.FogNodes[index].Name]; found {
			return successor
		}
	}
	return node
}

// hasFogNode reports whether t or request has node.
func (t Topology) hasFogNode(request *rpc.ApplyRequest, node uint32) bool {
	return t.findFogNode(node) != nil ||
		slices.ContainsFunc(request.FogNodes, func(added *rpc.FogNode) bool { return added.Node == node })
}
