package admin

// The procedures run against a real cluster in package operationstest.

import (
	"slices"
	"strconv"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// newRing returns nodeCount nodes and neighborhoods. Neighborhood k has the
// replicas k, k+1 and k+2, and its active view has those that are not in down.
func newRing(nodeCount uint32, down ...uint32) (topology Topology) {
	for number := range nodeCount {
		name := strconv.Itoa(int(number))
		fog := &rpc.FogNodeStatus{
			Node: &rpc.FogNode{Node: number, FailureDomain: name}, Incarnation: 1, ReplicaCount: 3,
		}
		if !slices.Contains(down, number) {
			fog.MemberCount = 3
		}
		replicas, view := []uint32{number, (number + 1) % nodeCount, (number + 2) % nodeCount}, &rpc.View{Number: 1}
		for _, node := range replicas {
			if !slices.Contains(down, node) {
				view.Members = append(view.Members, &rpc.Member{Node: node})
			}
		}
		topology.FogNodes = append(topology.FogNodes, fog)
		topology.Neighborhoods = append(topology.Neighborhoods, &rpc.NeighborhoodStatus{
			Neighborhood: &rpc.Neighborhood{Number: number, Id: name, Replicas: slices.Clone(replicas)},
			State:        &rpc.GroupState{Replicas: replicas, View: view, LastActiveView: view},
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
		if batch := chooseBatch(newRing(9, test.down...), pending, test.batchSize); !slices.Equal(batch,
			test.expected) {
			t.Errorf("with %v down the batch is %v, expected %v", test.down, batch, test.expected)
		}
	}
}

func TestPlaceReplicasAvoidsUnavailableNodes(t *testing.T) {
	topology := newRing(6, 1)
	topology.FogNodes[2].Lost = true
	topology.FogNodes[4].Node.FailureDomain = "0"
	n := &rpc.Neighborhood{Number: 9, Id: "new", Replicas: []uint32{0}}
	warnings, err := topology.PlaceReplicas([]Unplaced{{n, 500, 3}}, 3)
	if err != nil || !slices.Equal(n.Replicas, []uint32{0, 5, 4}) || len(warnings) != 1 {
		t.Errorf("replicas are %v with warnings %q and error %v, expected [0 5 4] and a warning of domain 0",
			n.Replicas, warnings, err)
	}
}

func TestFindUnroutable(t *testing.T) {
	topology := newRing(6)
	topology.Neighborhoods[0].ReplicaSince = []uint32{0, 100, 101}
	for _, test := range []struct {
		replicas   []uint32
		interval   uint32
		expectedID string
	}{
		{[]uint32{0, 4, 5}, 101, ""},
		{[]uint32{3, 1, 2}, 102, "0"},
		{[]uint32{3, 1, 2}, 103, ""},
		{[]uint32{3, 4, 5}, 999, "0"},
	} {
		if id := topology.findUnroutable([]*rpc.Neighborhood{{Id: "0", Replicas: test.replicas}},
			test.interval); id != test.expectedID {
			t.Errorf("replicas %v at interval %d give %q, expected %q",
				test.replicas, test.interval, id, test.expectedID)
		}
	}
}
