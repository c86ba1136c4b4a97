package node

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (n *Node) applyAssignment(assignment *rpc.Assignment) {
	n.certificateKeys = assignment.CertificateKeys
	n.storeCertificateKeys()
	n.assignPeers(assignment.Peers)

	groups, groupsByMesh := map[uint32]*group{}, map[uint32][]*group{}
	for _, assigned := range assignment.Neighborhoods {
		g := n.groups[assigned.Neighborhood]
		// Fences of different meshes are not comparable, so a neighborhood that moves starts anew.
		if g == nil || g.mesh.getNumber() != assigned.Mesh {
			g = newGroup(n, assigned.Neighborhood)
		}
		g.latestConfigVersion, g.replicaSince = assigned.ConfigVersion, assigned.ReplicaSince
		g.Certificate = assigned.Certificate
		g.assignFormerReplicas(assigned.FormerReplicas)
		groupsByMesh[assigned.Mesh] = append(groupsByMesh[assigned.Mesh], g)
	}
	var meshes []*mesh
	for _, state := range assignment.Meshes {
		m := n.findMesh(state.Mesh.GetNumber())
		if m == nil {
			m = newMesh(n, state.Mesh.GetNumber())
		}
		members := groupsByMesh[state.Mesh.GetNumber()]
		slices.SortFunc(members, func(a, b *group) int { return cmp.Compare(a.neighborhood, b.neighborhood) })
		for _, g := range members {
			g.mesh, groups[g.neighborhood] = m, g
		}
		m.applyState(state, members)
		meshes = append(meshes, m)
	}
	for _, m := range n.meshes {
		if !slices.Contains(meshes, m) {
			m.resign()
		}
	}
	slices.SortFunc(meshes, func(a, b *mesh) int { return cmp.Compare(a.getNumber(), b.getNumber()) })
	n.meshes, n.groups = meshes, groups
	clear(n.relayGroups)
	n.formerNeighborhoods = map[uint32]*rpc.FormerNeighborhood{}
	for _, former := range assignment.FormerNeighborhoods {
		n.formerNeighborhoods[former.Neighborhood] = former
	}
	n.log.State.DeleteGroups(func(neighborhood uint32) bool {
		return groups[neighborhood] == nil && n.formerNeighborhoods[neighborhood] == nil &&
			neighborhood != localGroupNumber
	})
}

func (n *Node) assignPeers(assigned []*rpc.FogPeer) {
	var peers []*peer.Peer
	for _, entry := range assigned {
		p := n.findPeer(entry.Node)
		if p == nil {
			p = peer.New(entry.Node, n.timer.Now, n.delays.HeartbeatTolerance)
		}
		if p.Address = entry.RpcAddress; n.unassignedSenders[p.Node] {
			p.ResetSession()
		}
		peers = append(peers, p)
	}
	n.setPeers(peers)
	clear(n.unassignedSenders)
}

func (n *Node) setPeers(peers []*peer.Peer) {
	slices.SortFunc(peers, func(a, b *peer.Peer) int { return cmp.Compare(a.Node, b.Node) })
	n.peers = peers
}

// findPeer returns the peer with the given node number, or nil.
func (n *Node) findPeer(node uint32) *peer.Peer {
	return findSorted(n.peers, node, func(p *peer.Peer) uint32 { return p.Node })
}

// findMesh returns the mesh with the given number, or nil.
func (n *Node) findMesh(number uint32) *mesh { return findSorted(n.meshes, number, (*mesh).getNumber) }

func findSorted[T any](sorted []*T, key uint32, getKey func(*T) uint32) *T {
	index, found := slices.BinarySearchFunc(sorted, key, func(element *T, key uint32) int {
		return cmp.Compare(getKey(element), key)
	})
	if !found {
		return nil
	}
	return sorted[index]
}

// HasPeer reports whether the assignment names node. Only HandleExchange
// changes the result.
func (n *Node) HasPeer(node uint32) bool { return n.findPeer(node) != nil }
