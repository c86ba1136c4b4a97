package node

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/leadership"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// HandleExchange processes the center's response to the exchange with the given id. A nil response means that the
// exchange failed, and may or may not have been applied.
func (n *Node) HandleExchange(id uint64, encoded *rpc.ExchangeResponse) {
	response := n.host.Center.HandleResponse(id, encoded)
	if response.IsIncarnationStale {
		n.discardAssignment()
	}
	if response.IsRegistration {
		n.host.Peers.All = nil
	}
	if response.Assignment != nil {
		n.applyAssignment(response.Assignment)
	}
	if n.host.Center.Finish(response); response.IsSuccess {
		n.recordConfigCheck(response.SentAt)
		for _, m := range n.meshes {
			m.follower.HandleResponse(encoded, response.SentAt)
		}
		for _, list := range encoded.RendezvousLists {
			if m := n.findMesh(list.Mesh); m != nil {
				m.SetRendezvousNodes(list.Nodes)
			}
		}
	}
}

func (n *Node) applyAssignment(encoded *rpc.Assignment) {
	var meshes []*mesh
	for _, update := range n.assignment.Apply(encoded) {
		m := n.findMesh(update.Mesh.Number)
		if m == nil {
			m = &mesh{Mesh: update.Mesh, follower: leadership.NewFollower(update.Mesh, n.gateway)}
		}
		n.applyMeshState(m, update.State, update.Neighborhoods)
		meshes = append(meshes, m)
	}
	slices.SortFunc(meshes, func(a, b *mesh) int { return cmp.Compare(a.Number, b.Number) })
	n.replaceMeshes(meshes)
	n.assignment.DeleteUnassignedRecords()
}

// discardAssignment forgets everything but the store.
func (n *Node) discardAssignment() {
	n.assignment.Discard()
	n.replaceMeshes(nil)
}

func (n *Node) replaceMeshes(meshes []*mesh) {
	for _, m := range n.meshes {
		if !slices.Contains(meshes, m) {
			m.resign(nil)
			n.unlisted.RemoveMesh(m.Mesh)
		}
	}
	n.meshes = meshes
	n.gateway.HandleAssignment()
}

// findMesh returns the mesh with the given number, or nil.
func (n *Node) findMesh(number uint32) *mesh {
	index, found := slices.BinarySearchFunc(n.meshes, number, func(m *mesh, number uint32) int {
		return cmp.Compare(m.Number, number)
	})
	if !found {
		return nil
	}
	return n.meshes[index]
}

// recordConfigCheck follows the center's response to an exchange that was sent at sentAt.
func (n *Node) recordConfigCheck(sentAt time.Duration) {
	for _, m := range n.meshes {
		for _, neighborhood := range m.Neighborhoods {
			neighborhood.RecordConfigCheck(sentAt)
		}
		if l := m.leader; l != nil {
			l.mesh.HandleConfigCheck()
		}
	}
}
