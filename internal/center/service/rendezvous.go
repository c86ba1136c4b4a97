package service

import (
	"slices"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *Service) encodeRendezvousNodes(state *ledger.State, mesh *rpc.Mesh) ([]byte, error) {
	return state.EncodeRendezvousNodes(mesh, func(node uint32) bool { return !s.isSilent(node) })
}

// listRendezvousNodes returns the list of each of meshes of which node is a replica.
func (s *Service) listRendezvousNodes(
	state *ledger.State, node uint32, meshes []uint32,
) (lists []*rpc.RendezvousList, _ error) {
	for _, mesh := range state.ListAssignedMeshes(node) {
		if slices.Contains(meshes, mesh.Definition.Number) {
			section, err := s.encodeRendezvousNodes(state, mesh.Definition)
			if err != nil {
				return nil, err
			}
			lists = append(lists, &rpc.RendezvousList{Mesh: mesh.Definition.Number, Nodes: section})
		}
	}
	return lists, nil
}
