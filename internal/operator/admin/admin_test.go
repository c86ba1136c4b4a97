package admin

// The procedures run against a real cluster in package operationstest.

import (
	"slices"
	"strconv"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// newRing returns nodeCount nodes, each with a mesh of one neighborhood. The mesh of
// node k has the replicas k, k+1 and k+2, and those that are not in down serve it.
func newRing(nodeCount uint32, down ...uint32) (topology Topology) {
	for number := range nodeCount {
		name := strconv.Itoa(int(number))
		fog := &rpc.FogNodeStatus{
			Node: &rpc.FogNode{Node: number, Name: name, FailureDomain: name}, Incarnation: 1, ReplicaCount: 3,
		}
		if !slices.Contains(down, number) {
			fog.MemberCount = 3
		}
		replicas := []uint32{number, (number + 1) % nodeCount, (number + 2) % nodeCount}
		topology.FogNodes = append(topology.FogNodes, fog)
		topology.Meshes = append(topology.Meshes, &rpc.MeshStatus{
			Mesh: &rpc.Mesh{Number: number + 1, Name: name, Replicas: replicas}, NeighborhoodCount: 1,
			Members: slices.DeleteFunc(slices.Clone(replicas), func(node uint32) bool {
				return slices.Contains(down, node)
			}),
		})
		topology.Neighborhoods = append(topology.Neighborhoods, &rpc.NeighborhoodStatus{
			Neighborhood: &rpc.Neighborhood{Number: number, Id: name, Replicas: replicas, Mesh: number + 1},
		})
	}
	return topology
}

func TestChooseBatch(t *testing.T) {
	pending := []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8}
	for _, test := range []struct {
		down, expected []uint32
		batchSize      int
	}{
		{nil, []uint32{0, 3, 6}, 9},
		{nil, []uint32{0, 3}, 2},
		{[]uint32{1}, []uint32{1, 4, 7}, 9},
		{[]uint32{1, 2}, []uint32{5}, 9},
	} {
		batch := chooseBatch(newRing(9, test.down...), pending, test.batchSize)
		if !slices.Equal(batch, test.expected) {
			t.Errorf("with %v down the batch is %v, expected %v", test.down, batch, test.expected)
		}
	}
}

func TestPlaceReplicasAvoidsUnavailableNodes(t *testing.T) {
	topology := newRing(6, 1, 2)
	topology.Meshes, topology.draining = topology.Meshes[1:], topology.FogNodes[3]
	topology.FogNodes[4].Node.FailureDomain = "0"
	n := &rpc.Neighborhood{Number: 9, Id: "new", Replicas: []uint32{0}}
	warnings, err := topology.PlaceReplicas([]Unplaced{{n, 500, 3}})
	if err != nil || !slices.Equal(n.Replicas, []uint32{0, 5, 4}) || len(warnings) != 1 {
		t.Errorf("replicas are %v with warnings %q and error %v, expected [0 5 4] and a warning of domain 0",
			n.Replicas, warnings, err)
	}
}

func TestNeighborhoodJoinsItsSubstationsMesh(t *testing.T) {
	n := &rpc.Neighborhood{Number: 9, Id: "new", Replicas: []uint32{2}}
	warnings, err := newRing(6).PlaceReplicas([]Unplaced{{n, 400, 5}})
	if err != nil || n.Mesh != 3 || !slices.Equal(n.Replicas, []uint32{2, 3, 4}) || len(warnings) > 0 {
		t.Errorf("the result is %v, warnings %q and error %v, expected mesh 3 and no warning", n, warnings, err)
	}
}

func TestRoutabilityNeedsAKnownReplica(t *testing.T) {
	topology := newRing(6)
	status := topology.Neighborhoods[0]
	status.ReplicaSince, status.PassedBefore = []uint32{0, 100, 101}, 999
	for _, test := range []struct {
		replicas []uint32
		interval uint32
		expected bool
	}{
		{[]uint32{0, 4, 5}, 101, true},
		{[]uint32{3, 1, 2}, 102, false},
		{[]uint32{3, 1, 2}, 103, true},
		{[]uint32{3, 4, 5}, 999, false},
	} {
		if actual := topology.isRoutable(status, test.replicas, test.interval); actual != test.expected {
			t.Errorf("replicas %v at interval %d give %t", test.replicas, test.interval, actual)
		}
	}
}

func TestRoutabilityNeedsARunningReplicaAndReports(t *testing.T) {
	for name, test := range map[string]struct {
		// Node 0 has been a replica since interval 100, and nodes 1 and 2 from the start.
		down, replicas                []uint32
		passedBefore, closingInterval uint32
		isLeaderless, expected        bool
	}{
		"only a dead replica remains":  {down: []uint32{2}, replicas: []uint32{0, 4, 2}, passedBefore: 101},
		"the same without a leader":    {down: []uint32{2}, replicas: []uint32{0, 4, 2}, isLeaderless: true},
		"a dead replica is replaced":   {down: []uint32{2}, replicas: []uint32{0, 1, 4}, expected: true},
		"all known replicas are dead":  {down: []uint32{1, 2}, replicas: []uint32{0, 4, 2}, expected: true},
		"no reports since the change":  {replicas: []uint32{0, 4, 5}, passedBefore: 101},
		"reports since the change":     {replicas: []uint32{0, 4, 5}, passedBefore: 102, expected: true},
		"closed, so it has no reports": {replicas: []uint32{0, 4, 5}, closingInterval: 50, expected: true},
	} {
		topology := newRing(6, test.down...)
		status := topology.Neighborhoods[0]
		status.ReplicaSince = []uint32{100, 0, 0}
		status.PassedBefore, status.ClosingInterval = test.passedBefore, test.closingInterval
		if test.isLeaderless {
			topology.Meshes[0].Members, topology.FogNodes[2].Silent = nil, true
		}
		if actual := topology.isRoutable(status, test.replicas, 110); actual != test.expected {
			t.Errorf("%s: the result is %t, expected %t", name, actual, test.expected)
		}
	}
}
