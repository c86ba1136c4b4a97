package ledger

// A meter that reaches no replica asks its rendezvous nodes for the route. Any fog node can answer, so they are not
// stored, and a list that a meter has fetched earlier stays useful.
//
// Invariant: a meter that has reported knows a live node outside its route, if the fleet has one, whose route it
// accepts. The center prefers live nodes outside every route that the mesh is due to have, the replicas keep their
// copy current, and the meter keeps the nodes of its list and its route distinct. See journal/self-repair.md.

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// rendezvousSampleSize bounds the fog nodes that one call of ListRendezvousNodes visits.
const rendezvousSampleSize = 48

// rendezvousRank orders the candidates, from the best to the worst.
type rendezvousRank int

const (
	rankLive rendezvousRank = iota
	// rankSubstitute is a replica that leaves the route when the home replicas return.
	rankSubstitute
	rankSilent
	rankNeverStarted
	// rankAbsentHome is a home replica that has a substitute. It joins the route again once it is stable.
	rankAbsentHome
)

// ListRendezvousNodes returns the best-ranked fog nodes that are not both home and current replicas of mesh, if
// possible each in a failure domain that no replica and no other of them has. They depend on the number of the mesh,
// and hardly on other fog nodes.
func (s *State) ListRendezvousNodes(mesh *rpc.Mesh, isLive func(node uint32) bool) (nodes []uint32) {
	type candidate struct {
		node   uint32
		rank   rendezvousRank
		domain string
	}
	var candidates []candidate
	home, domainCounts := mesh.ListHomeReplicas(), map[string]int{}
	for _, node := range slices.Concat(s.sampleFogNodes(mesh.Number), mesh.Replicas) {
		record, rank := s.GetFogNode(node), rankLive
		switch isHome, isReplica := slices.Contains(home, node), slices.Contains(mesh.Replicas, node); {
		case isHome && isReplica:
			continue
		case isHome:
			rank = rankAbsentHome
		case record.Incarnation == 0:
			rank = rankNeverStarted
		case !isLive(node):
			rank = rankSilent
		case isReplica:
			rank = rankSubstitute
		}
		candidates = append(candidates, candidate{node, rank, record.Definition.FailureDomain})
	}
	for _, node := range mesh.Replicas {
		domainCounts[s.GetFogNode(node).Definition.FailureDomain]++
	}
	for len(candidates) > 0 && len(nodes) < rostersync.MaxRendezvousCount {
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			return cmp.Or(cmp.Compare(a.rank, b.rank), domainCounts[a.domain]-domainCounts[b.domain])
		})
		domainCounts[best.domain]++
		nodes = append(nodes, best.node)
		candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c == best })
	}
	return nodes
}

// EncodeRendezvousNodes returns the rostersync.SectionRendezvous of mesh.
func (s *State) EncodeRendezvousNodes(mesh *rpc.Mesh, isLive func(node uint32) bool) (section []byte, _ error) {
	endpoints, err := s.listEndpoints(s.ListRendezvousNodes(mesh, isLive))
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
