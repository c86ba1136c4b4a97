package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Assignment holds the meshes and neighborhoods that the center has assigned to this node.
type Assignment struct {
	// Meshes is in ascending order.
	Meshes []*Mesh

	host          *Host
	neighborhoods map[uint32]*Neighborhood
	// formerNeighborhoods holds those of which this node is a former replica. It keeps their records for as long as
	// the center says, and gives them to the current replicas, because they may include receipted reports.
	formerNeighborhoods map[uint32]*rpc.FormerNeighborhood
	// keepsUnassignedRecords is as in rpc.Assignment.
	keepsUnassignedRecords bool
	// certificates has this node's latest one for each neighborhood whose records it keeps.
	certificates    map[uint32]*rpc.ReplicaCertificate
	certificateKeys [][]byte
	// unassignedAt is the time of the last envelope or Sync from a node that is no replica here, or 0.
	unassignedAt time.Duration
	// provisionalIncarnation is 0 until GetPeerIncarnation has needed it.
	provisionalIncarnation uint64
}

// NewAssignment returns the empty assignment of an unregistered node.
func NewAssignment(h *Host) *Assignment {
	a := &Assignment{host: h, certificates: map[uint32]*rpc.ReplicaCertificate{}}
	a.loadCertificateKeys()
	return a
}

// FindNeighborhood returns the assigned neighborhood with the given number, or nil.
func (a *Assignment) FindNeighborhood(number uint32) *Neighborhood { return a.neighborhoods[number] }

// CountNeighborhoods returns the number of assigned neighborhoods.
func (a *Assignment) CountNeighborhoods() int { return len(a.neighborhoods) }

// MeshUpdate holds the arguments of a call of Mesh.SetState.
type MeshUpdate struct {
	Mesh          *Mesh
	State         *rpc.MeshState
	Neighborhoods []*Neighborhood
}

// Apply replaces the peers, meshes and neighborhoods by those of encoded. The caller applies the updates, ends its
// term in each mesh without one, and then calls DeleteUnassignedRecords.
func (a *Assignment) Apply(encoded *rpc.Assignment) (updates []MeshUpdate) {
	h := a.host
	a.certificateKeys, a.keepsUnassignedRecords = encoded.CertificateKeys, encoded.KeepsUnassignedRecords
	a.storeCertificateKeys()
	h.Peers.Assign(encoded.Peers, h.Timer.Now, h.Delays.HeartbeatTolerance)

	neighborhoods, neighborhoodsByMesh := map[uint32]*Neighborhood{}, map[uint32][]*Neighborhood{}
	for _, assigned := range encoded.Neighborhoods {
		neighborhoodsByMesh[assigned.Mesh] = append(neighborhoodsByMesh[assigned.Mesh], a.updateNeighborhood(assigned))
	}
	var meshes []*Mesh
	for _, state := range encoded.Meshes {
		m, members := a.ensureMesh(state.Mesh.GetNumber()), neighborhoodsByMesh[state.Mesh.GetNumber()]
		slices.SortFunc(members, func(a, b *Neighborhood) int { return cmp.Compare(a.Number, b.Number) })
		for _, n := range members {
			n.Mesh, neighborhoods[n.Number] = m, n
		}
		meshes, updates = append(meshes, m), append(updates, MeshUpdate{m, state, members})
	}
	slices.SortFunc(meshes, func(a, b *Mesh) int { return cmp.Compare(a.Number, b.Number) })
	a.replaceReplicas(meshes, neighborhoods)
	a.formerNeighborhoods = map[uint32]*rpc.FormerNeighborhood{}
	for _, former := range encoded.FormerNeighborhoods {
		a.formerNeighborhoods[former.Neighborhood] = former
	}
	return updates
}

func (a *Assignment) ensureMesh(number uint32) *Mesh {
	if index := slices.IndexFunc(a.Meshes, func(m *Mesh) bool { return m.Number == number }); index >= 0 {
		return a.Meshes[index]
	}
	return newMesh(a.host, number)
}

func (a *Assignment) updateNeighborhood(assigned *rpc.AssignedNeighborhood) *Neighborhood {
	n := a.neighborhoods[assigned.Neighborhood]
	// Fences of different meshes are not comparable, so a neighborhood that moves gets a new replica.
	if n == nil || n.Mesh.Number != assigned.Mesh {
		n = newNeighborhood(a.host, assigned.Neighborhood)
	}
	n.latestConfigVersion, n.ReplicaSince = assigned.ConfigVersion, assigned.ReplicaSince
	if n.Certificate = assigned.Certificate; n.Certificate != nil {
		a.certificates[n.Number] = n.Certificate
	}
	n.assignFormerReplicas(assigned.FormerReplicas)
	return n
}

// connectRoundTripCount allows for two TLS connections, a former replica's poll of the center and two heartbeats.
const connectRoundTripCount = 12

func (n *Neighborhood) assignFormerReplicas(nodes []uint32) {
	h := n.Host
	peers := slices.DeleteFunc(slices.Clone(h.Peers.All), func(p *peer.Peer) bool {
		return !slices.Contains(nodes, p.Node)
	})
	n.SetFormerReplicas(peers, h.Timer.Now+h.Delays.StallTimeout+connectRoundTripCount*h.Center.GetRoundTrip())
}

func (a *Assignment) replaceReplicas(meshes []*Mesh, neighborhoods map[uint32]*Neighborhood) {
	for number, n := range a.neighborhoods {
		n.isRemoved = neighborhoods[number] != n
	}
	a.Meshes, a.neighborhoods = meshes, neighborhoods
}

// DeleteUnassignedRecords deletes the records of the neighborhoods that are neither assigned nor former.
func (a *Assignment) DeleteUnassignedRecords() {
	if a.keepsUnassignedRecords {
		return
	}
	isUnassigned := func(number uint32) bool {
		return a.neighborhoods[number] == nil && a.formerNeighborhoods[number] == nil && number != localGroupNumber
	}
	a.host.Log.State.DeleteGroups(isUnassigned)
	maps.DeleteFunc(a.certificates, func(number uint32, _ *rpc.ReplicaCertificate) bool { return isUnassigned(number) })
}

// Discard follows the center's refusal of this node's incarnation. The stored records stay, and the next registration
// names them, because the cause may be a restore that lacks this node's assignment.
func (a *Assignment) Discard() {
	a.host.Center.ReplicaCertificates = slices.SortedFunc(maps.Values(a.certificates),
		func(x, y *rpc.ReplicaCertificate) int { return cmp.Compare(x.Neighborhood, y.Neighborhood) })
	a.replaceReplicas(nil, nil)
	a.host.Peers.All = nil
}

// MayBeFormerReplica reports whether a node that may have replaced this one has called since the center last
// answered. That node may not reach this one, and would then seal without this node's records.
func (a *Assignment) MayBeFormerReplica() bool {
	return a.unassignedAt > a.host.Center.GetResponseTime()
}

// DeriveLinkKeys derives one batch of link keys ahead of their first use, and reports whether it found any. It starts
// with the neighborhoods that this node leads.
func (a *Assignment) DeriveLinkKeys() bool {
	for _, isLed := range []bool{true, false} {
		for _, m := range a.Meshes {
			for _, n := range m.Neighborhoods {
				if n.Config != nil && m.IsLeading() == isLed &&
					slices.ContainsFunc(n.Config.Epochs, a.host.Keys.DeriveBatch) {
					return true
				}
			}
		}
	}
	a.host.HasUnderivedLinkKeys = false
	return false
}
