package admin

import (
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestLoneLeaderServesOnlyIfNoOtherReplicaRuns(t *testing.T) {
	for name, c := range map[string]struct {
		members                []uint32
		isPeerSilent, expected bool
	}{
		"follower":      {members: []uint32{1, 3}, expected: true},
		"not a member":  {members: []uint32{1}, isPeerSilent: true},
		"cut off":       {members: []uint32{3}},
		"sole survivor": {members: []uint32{3}, isPeerSilent: true, expected: true},
	} {
		mesh := &rpc.MeshStatus{Mesh: &rpc.Mesh{Replicas: []uint32{3, 1, 2}}, Members: c.members}
		nodes := []*rpc.FogNodeStatus{
			{Node: &rpc.FogNode{Node: 0}, Incarnation: 1},
			{Node: &rpc.FogNode{Node: 1}, Incarnation: 2, Silent: c.isPeerSilent},
			{Node: &rpc.FogNode{Node: 2}},
			{Node: &rpc.FogNode{Node: 3}, Incarnation: 3},
		}
		if actual := isServing(mesh, 3, nodes); actual != c.expected {
			t.Errorf("%s: isServing is %t, expected %t", name, actual, c.expected)
		}
	}
}
