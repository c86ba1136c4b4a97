package admin

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestNewNeighborhoodKeepsItsReplicaCountAfterNodesHaveBeenRemoved(t *testing.T) {
	// Node 9 has been replaced by node 3, node 8 by node 1, and node 7 has been drained.
	placement := &rpc.ApplyRequest{FogNodes: []*rpc.FogNode{{Node: 9, Name: "3"}, {Node: 8, Name: "1"}, {Node: 7}}}
	for name, test := range map[string]struct{ planned, down, expected []uint32 }{
		"replaced primary":       {[]uint32{9, 4, 5}, nil, []uint32{3, 4, 5}},
		"replaced backups":       {[]uint32{4, 9, 8}, nil, []uint32{4, 3, 1}},
		"drained backup":         {[]uint32{4, 7, 5}, []uint32{0, 1, 3}, []uint32{4, 5, 2}},
		"successor is a replica": {[]uint32{3, 9, 5}, []uint32{0, 1, 2}, []uint32{3, 5, 4}},
		"all others are down":    {[]uint32{4, 7, 5}, []uint32{0, 1, 2, 3}, []uint32{4, 5, 0}},
	} {
		topology, request := newRing(6, test.down...), &rpc.ApplyRequest{}
		topology.Meshes = nil
		err := topology.AddNeighborhoods(request, placement, []*rpc.Neighborhood{{Replicas: test.planned}}, nil)
		if err != nil || !slices.Equal(request.Neighborhoods[0].Replicas, test.expected) {
			t.Errorf("%s: the request is %v with the error %v, expected the replicas %v",
				name, request, err, test.expected)
		}
	}
}
