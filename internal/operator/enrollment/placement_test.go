package enrollment

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func extractTopology(c *centertest.Center) (topology admin.Topology) {
	for _, fog := range c.Ledger().GetState().FogNodes() {
		topology.FogNodes = append(topology.FogNodes, &rpc.FogNodeStatus{Node: fog.Definition})
	}
	for _, mesh := range c.Ledger().GetState().Meshes() {
		topology.Meshes = append(topology.Meshes, &rpc.MeshStatus{Mesh: mesh.Definition})
	}
	for number := range c.Ledger().GetState().Groups() {
		topology.Neighborhoods = append(topology.Neighborhoods, &rpc.NeighborhoodStatus{
			Neighborhood: &rpc.Neighborhood{Number: number}, RosterVersion: 1,
		})
	}
	return topology
}

func TestApplyReplacesAReplicaThatWasRemovedAfterPlanning(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5), centertest.NewSpec(1, 5))
	placement := &rpc.ApplyRequest{Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(2, 3, 5, 4)}}
	extractTopology(c).AttachDefinitions(placement)
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{RemovedFogNodes: []uint32{5}}))
	signed := &enrollmentpb.SignedRosters{
		Rosters:   []*enrollmentpb.SignedRoster{{Roster: c.SignRoster(centertest.NewSpec(2, 5)), ResumeVersion: 1}},
		Placement: schemetest.Must(proto.Marshal(placement)),
	}
	schemetest.Must(c.CommitChange(schemetest.Must(BuildRequest(extractTopology(c), signed))))
	if replicas := c.GetGroup(2).Replicas; len(replicas) != 3 || !slices.Equal(replicas[:2], []uint32{3, 4}) {
		t.Errorf("replicas are %v, expected 3, 4 and another node", replicas)
	}
}
