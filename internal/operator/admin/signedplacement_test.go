package admin

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestNewNeighborhoodGetsTheSuccessorOfItsReplacedPrimary(t *testing.T) {
	request, placement := &rpc.ApplyRequest{}, &rpc.ApplyRequest{FogNodes: []*rpc.FogNode{{Node: 9, Name: "3"}}}
	newRing(6).AddNeighborhood(request, placement, &rpc.Neighborhood{Replicas: []uint32{9, 4, 5}})
	if replicas := request.Neighborhoods[0].Replicas; !slices.Equal(replicas, []uint32{3, 4, 5}) {
		t.Errorf("replicas are %v, expected [3 4 5]", replicas)
	}
}
