package ledger

// A meter that reaches no replica asks its rendezvous nodes for the route. Any fog node can answer, so they are not
// stored, and a list that a meter has fetched earlier stays useful. See journal/self-repair.md.

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// rendezvousSampleSize bounds the fog nodes that one call of ListRendezvousNodes visits.
const rendezvousSampleSize = 48

// ListRendezvousNodes returns fog nodes that are no replicas of mesh, if possible each in a failure domain that no
// replica and no other of them has. They depend on the number of the mesh, and hardly on other fog nodes.
func (s *State) ListRendezvousNodes(mesh *rpc.Mesh) (nodes []uint32) {
	sample, domainCounts := rpc.SubtractNodes(s.sampleFogNodes(mesh.Number), mesh.Replicas), map[string]int{}
	getDomain := func(node uint32) string { return s.GetFogNode(node).Definition.FailureDomain }
	for _, node := range mesh.Replicas {
		domainCounts[getDomain(node)]++
	}
	for len(sample) > 0 && len(nodes) < rostersync.MaxRendezvousCount {
		node := slices.MinFunc(sample, func(a, b uint32) int {
			return domainCounts[getDomain(a)] - domainCounts[getDomain(b)]
		})
		domainCounts[getDomain(node)]++
		nodes, sample = append(nodes, node), rpc.SubtractNodes(sample, []uint32{node})
	}
	return nodes
}

// EncodeRendezvousNodes returns the rostersync.SectionRendezvous of group.
func (s *State) EncodeRendezvousNodes(group *Group) (section []byte, _ error) {
	endpoints, err := s.listEndpoints(s.ListRendezvousNodes(s.GetMesh(group.Mesh).Definition))
	for _, endpoint := range endpoints {
		section = endpoint.Append(section)
	}
	return section, err
}

// sampleFogNodes returns random fog nodes, possibly with repetitions, and all of them if there are few.
func (s *State) sampleFogNodes(seed uint32) (sample []uint32) {
	// The range of the draws changes only when the highest number doubles.
	last, _, _ := s.fogNodes.Max()
	random, mask := rand.NewPCG(uint64(seed), 0), uint64(1)<<bits.Len32(last)-1
	for range rendezvousSampleSize {
		if node := uint32(random.Uint64() & mask); s.GetFogNode(node) != nil {
			sample = append(sample, node)
		}
	}
	// Many replacements leave few numbers in use, and the highest ones.
	for node := range s.fogNodes.Descend(btreemap.Max[uint32](), btreemap.Min[uint32]()) {
		if sample = append(sample, node); len(sample) >= 2*rendezvousSampleSize {
			break
		}
	}
	return sample
}
