package service

import (
	"crypto/ed25519"
	"slices"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *Service) buildAssignment(state *ledger.State, node uint32) *rpc.Assignment {
	assignment := &rpc.Assignment{
		Version: state.GetFogNode(node).AssignmentVersion, KeepsUnassignedRecords: s.isRestoreRecent(state),
	}
	var peers []uint32
	groups := state.ListAssignedGroups(node)
	for _, group := range groups {
		formerReplicas := state.SelectFogNodes(group.FormerReplicas)
		assignment.Neighborhoods = append(assignment.Neighborhoods, &rpc.AssignedNeighborhood{
			Neighborhood: group.Number, ConfigVersion: group.ConfigVersion, Mesh: group.Mesh,
			ReplicaSince: group.ReplicaSince, FormerReplicas: formerReplicas,
			Certificate: s.signCertificate(state, group, node),
		})
		peers = append(peers, formerReplicas...)
	}
	formerGroups := state.ListFormerGroups(node)
	for _, group := range formerGroups {
		assignment.FormerNeighborhoods = append(assignment.FormerNeighborhoods, &rpc.FormerNeighborhood{
			Neighborhood: group.Number, Replicas: group.Replicas, ConfigVersion: group.ConfigVersion,
		})
		peers = append(peers, group.Replicas...)
	}
	assignment.CertificateKeys = s.listSigningKeys(slices.Concat(groups, formerGroups))
	for _, mesh := range state.ListAssignedMeshes(node) {
		assignment.Meshes = append(assignment.Meshes, &rpc.MeshState{
			Mesh: mesh.Definition, Fence: mesh.Fence, Members: mesh.Members,
		})
		peers = append(peers, mesh.Definition.Replicas...)
	}
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		if peer != node {
			assignment.Peers = append(assignment.Peers, &rpc.FogPeer{
				Node: peer, RpcAddress: state.GetFogNode(peer).Definition.RpcAddress,
			})
		}
	}
	return assignment
}

func (s *Service) isRestoreRecent(state *ledger.State) bool {
	return state.IsRestoreRecent(s.config.Deployment.Timing, state.Metadata.LatestInterval)
}

// listCertifiedNeighborhoods returns those of which node is no replica, and was one before a recent restore. A former
// replica can delay a total, so a claim without a certificate does not count.
func (s *Service) listCertifiedNeighborhoods(
	state *ledger.State, node uint32, certificates []*rpc.ReplicaCertificate,
) (numbers []uint32) {
	if !state.HasVersion(clusterversion.V6) || !s.isRestoreRecent(state) {
		return nil
	}
	isChecked := map[uint32]bool{}
	for _, certificate := range certificates {
		group := state.GetGroup(certificate.Neighborhood)
		if group == nil || isChecked[group.Number] || slices.Contains(group.Replicas, node) ||
			certificate.ConfigVersion >= state.Metadata.History {
			continue
		}
		isChecked[group.Number] = true
		if certificate.IsValidFor(node, s.config.Deployment.ID, s.listSigningKeys([]*ledger.Group{group})) {
			numbers = append(numbers, group.Number)
		}
	}
	return numbers
}

// signCertificate uses the oldest key that an unsettled interval needs, because a replica that is cut off
// may not know a newer one. It returns nil for a group without a roster.
func (s *Service) signCertificate(state *ledger.State, group *ledger.Group, node uint32) *rpc.ReplicaCertificate {
	rosters := group.ListUnsettledRosters()
	if len(rosters) == 0 {
		return nil
	}
	certificate := &rpc.ReplicaCertificate{
		Neighborhood: group.Number, ConfigVersion: group.ConfigVersion,
		Node: node, RpcAddress: state.GetFogNode(node).Definition.RpcAddress,
	}
	if mesh := state.GetMesh(group.Mesh); len(mesh.GetMembers()) > 0 && mesh.Members[0].Node == node {
		certificate.Fence = mesh.Fence
	}
	certificate.Sign(s.config.Deployment.ID, s.getSecrets(rosters[0].Center.Serial).Signing)
	return certificate
}

// listSigningKeys returns the distinct public signing keys of the rosters of groups.
func (s *Service) listSigningKeys(groups []*ledger.Group) (publicKeys [][]byte) {
	var serials []uint16
	for _, group := range groups {
		for _, r := range group.Rosters {
			if serial := r.Center.Serial; !slices.Contains(serials, serial) {
				serials = append(serials, serial)
				publicKeys = append(publicKeys, s.getSecrets(serial).Signing[ed25519.SeedSize:])
			}
		}
	}
	return publicKeys
}
