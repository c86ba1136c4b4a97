package ledger_test

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestMeshChangeFromAStaleRecordIsRefused(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	first, second, creation := c.BuildReplicaChange(0, 0, 1), c.BuildReplicaChange(0, 0, 2), c.BuildReplicaChange(0, 3)
	previous := c.GetMesh(0).Definition
	first.Meshes[0].ExpectedPrevious, second.Meshes[0].ExpectedPrevious = previous, previous
	creation.Meshes[0].ExpectedPrevious = &rpc.Mesh{}
	for index, change := range []*rpc.ApplyRequest{first, second, creation, first} {
		if _, err := c.CommitChange(change); (err == nil) != (change == first) {
			t.Errorf("change %d gives the error %v", index, err)
		}
	}
}
