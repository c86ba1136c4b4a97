package repair

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/placement"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// newMesh returns an idle mesh whose meters know all of replicas.
func newMesh(meterCount int, replicas ...uint32) Mesh {
	return Mesh{
		Definition: &rpc.Mesh{Replicas: replicas}, MeterCount: meterCount, KnownReplicas: replicas,
		ListRendezvousNodes: func(*rpc.Mesh) []uint32 { return nil },
		HasReported:         true, HasReportedSinceChange: true, IsIdle: true,
	}
}

// Each case has the nodes 0 to 7 in the failure domains a, b, c, a, b, d, e and f, and the mesh 0, 1, 2.
func TestPlan(t *testing.T) {
	setStates := func(s *Snapshot, state NodeState, nodes ...uint32) {
		for _, node := range nodes {
			s.Nodes[node].State = state
			s.Meshes[0].Members = rpc.SubtractNodes(s.Meshes[0].Members, []uint32{node})
		}
	}
	displace := func(s *Snapshot, replicas ...uint32) {
		s.Meshes[0] = newMesh(100, replicas...)
		s.Meshes[0].Definition.HomeReplicas, s.Meshes[0].Members = []uint32{0, 1, 2}, replicas
	}
	for name, test := range map[string]struct {
		modify    func(s *Snapshot)
		expected  []uint32
		isBlocked bool
	}{
		"silent node": {modify: func(s *Snapshot) { setStates(s, Silent, 0) }},
		"another domain than any replica's": {
			modify: func(s *Snapshot) { setStates(s, Failed, 0) }, expected: []uint32{1, 2, 5},
		},
		"the failed node's domain before a live one's": {
			modify: func(s *Snapshot) { setStates(s, Failed, 1, 5, 6, 7) }, expected: []uint32{0, 2, 4},
		},
		"least loaded": {modify: func(s *Snapshot) {
			setStates(s, Failed, 0)
			s.Meshes = append(s.Meshes, newMesh(10, 5, 6, 3))
		}, expected: []uint32{1, 2, 7}},
		"no capacity": {modify: func(s *Snapshot) {
			setStates(s, Failed, 0, 4, 5, 6, 7)
			for range 2 {
				other := newMesh(60, 3)
				other.Definition.HomeReplicas = []uint32{uint32(3 + len(s.Meshes))}
				s.Meshes = append(s.Meshes, other)
			}
		}, isBlocked: true},
		"one node for two failed ones": {
			modify: func(s *Snapshot) { setStates(s, Failed, 0, 1, 4, 5, 6, 7) }, expected: []uint32{0, 2, 3},
			isBlocked: true,
		},
		"a member of the leader": {modify: func(s *Snapshot) { s.Nodes[2].State = Failed }},
		"during a collection": {modify: func(s *Snapshot) {
			setStates(s, Failed, 0)
			s.Meshes[0].IsIdle = false
		}},
		"another replica is about to fail": {modify: func(s *Snapshot) {
			setStates(s, Failed, 0)
			setStates(s, Failing, 1)
		}},
		"suspended node": {modify: func(s *Snapshot) {
			setStates(s, Failed, 0)
			s.Nodes[0].IsSuspended = true
		}},
		"suspended substitute": {modify: func(s *Snapshot) {
			setStates(s, Failed, 0)
			s.Nodes[5].IsSuspended = true
		}, expected: []uint32{1, 2, 6}},
		"all replicas, to the rendezvous nodes": {modify: func(s *Snapshot) {
			setStates(s, Failed, 0, 1, 2)
			s.Meshes[0].IsIdle = false
			s.Meshes[0].ListRendezvousNodes = func(*rpc.Mesh) []uint32 { return []uint32{7, 6} }
		}, expected: []uint32{7, 6, 5}},
		"all replicas of meters with only a route file": {modify: func(s *Snapshot) {
			setStates(s, Failed, 0, 1, 2)
			s.Meshes[0].HasReported = false
		}},
		"return": {modify: func(s *Snapshot) { displace(s, 1, 2, 5) }, expected: []uint32{0, 1, 2}},
		"no return before the node is stable": {modify: func(s *Snapshot) {
			displace(s, 1, 2, 5)
			s.Nodes[0].State = Live
		}},
		"return in place of a failed substitute": {modify: func(s *Snapshot) {
			displace(s, 1, 2, 5)
			setStates(s, Failed, 5)
			s.Nodes[0].State = Live
		}, expected: []uint32{0, 1, 2}},
		"one return at a time, within its domain": {
			modify: func(s *Snapshot) { displace(s, 3, 5, 6) }, expected: []uint32{0, 5, 6},
		},
		"no return before the meters know the last one": {modify: func(s *Snapshot) {
			displace(s, 0, 5, 6)
			s.Meshes[0].KnownReplicas = []uint32{5, 6}
		}},
		"no return while a replica lacks the records": {modify: func(s *Snapshot) {
			displace(s, 1, 2, 5)
			s.Meshes[0].Members = []uint32{5, 1}
		}},
		"return to a stranded mesh": {modify: func(s *Snapshot) {
			displace(s, 5, 6, 7)
			setStates(s, Live, 0, 1, 2)
			s.Meshes[0].KnownReplicas, s.Meshes[0].HasReportedSinceChange, s.Meshes[0].IsIdle = nil, false, false
		}, expected: []uint32{0, 1, 5}},
	} {
		snapshot := Snapshot{Meshes: []Mesh{newMesh(100, 0, 1, 2)}}
		for number, domain := range "abcabdef" {
			snapshot.Nodes = append(snapshot.Nodes, Node{uint32(number), string(domain), Stable, false})
		}
		snapshot.Meshes[0].Members = []uint32{0, 1, 2}
		test.modify(&snapshot)
		moves, blocked := Plan(snapshot)
		var actual []uint32
		for _, move := range moves {
			actual = append(actual, move.Replicas...)
		}
		if !slices.Equal(actual, test.expected) || (len(blocked) > 0) != test.isBlocked {
			t.Errorf("%s: the replicas become %v, with %d blocked meshes; expected %v",
				name, actual, len(blocked), test.expected)
		}
	}
}

// newFleet returns one mesh for each node, with log-normal sizes. The first failedCount nodes have failed.
func newFleet(nodeCount, domainCount, failedCount int) (snapshot Snapshot) {
	random := rand.New(rand.NewPCG(1, 2))
	var nodes []placement.Node
	var groups []*placement.Group
	for index := range nodeCount {
		node := Node{Number: uint32(index), FailureDomain: fmt.Sprint(index * domainCount / nodeCount)}
		if index >= failedCount {
			node.State = Stable
		}
		snapshot.Nodes = append(snapshot.Nodes, node)
		nodes = append(nodes, placement.Node{Number: node.Number, FailureDomain: node.FailureDomain})
		groups = append(groups, &placement.Group{
			MeterCount: int(1760 * math.Exp(random.NormFloat64()/2)), Replicas: []uint32{node.Number}, ReplicaCount: 3,
		})
	}
	schemetest.Must(0, placement.AddMissingReplicas(nodes, groups))
	for index, group := range groups {
		snapshot.Meshes = append(snapshot.Meshes, newMesh(group.MeterCount, group.Replicas...))
		snapshot.Meshes[index].Definition.Number = uint32(index)
	}
	return snapshot
}

func TestLossOfAFailureDomainIsRepairedEvenlyAtALimitedRate(t *testing.T) {
	const nodeCount, failedCount = 1200, 100
	snapshot, roundCount := newFleet(nodeCount, nodeCount/failedCount, failedCount), 0
	findMaxLoad := func() int {
		loads := make([]int, nodeCount)
		for _, m := range snapshot.Meshes {
			for _, node := range m.Definition.Replicas {
				loads[node] += m.MeterCount
			}
		}
		return slices.Max(loads)
	}
	initialLoad := findMaxLoad()
	for moves, _ := Plan(snapshot); len(moves) > 0; moves, _ = Plan(snapshot) {
		if roundCount++; len(moves) > nodeCount/meshesPerMove || roundCount > nodeCount {
			t.Fatalf("round %d has %d moves", roundCount, len(moves))
		}
		for _, move := range moves {
			move.Previous.HomeReplicas, move.Previous.Replicas = move.Previous.ListHomeReplicas(), move.Replicas
		}
	}
	for _, m := range snapshot.Meshes {
		domains := map[uint32]bool{0: true}
		for _, node := range m.Definition.Replicas {
			domains[node/failedCount] = true
		}
		if len(domains) != 4 {
			t.Fatalf("the replicas %v share a failure domain, or have a failed node", m.Definition.Replicas)
		}
	}
	t.Logf("%d rounds; the highest load went from %d to %d", roundCount, initialLoad, findMaxLoad())
	if load := findMaxLoad(); load > capacityFactor*initialLoad {
		t.Errorf("the highest load went from %d to %d", initialLoad, load)
	}
}

func BenchmarkPlan(b *testing.B) {
	for _, size := range []struct{ nodeCount, domainCount int }{{1200, 12}, {12_000, 12}, {12_000, 12_000}} {
		b.Run(fmt.Sprintf("nodes=%d/domains=%d", size.nodeCount, size.domainCount), func(b *testing.B) {
			snapshot := newFleet(size.nodeCount, size.domainCount, size.nodeCount/3)
			for b.Loop() {
				Plan(snapshot)
			}
		})
	}
}
