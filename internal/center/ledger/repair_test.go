package ledger_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// commitMove reports whether the ledger has applied the move.
func commitMove(c *centertest.Center, previous *rpc.Mesh, replicas ...uint32) bool {
	repair := &ledgerpb.Repair{Moves: []*ledgerpb.Repair_Move{{Previous: previous, Replicas: replicas}}}
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Repair{Repair: repair}}
	return len(schemetest.Must(c.ProposeCommand(context.Background(), command)).Moves) == 1
}

func TestMoveKeepsTheHomeAndTheFormerReplicas(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	original := c.GetMesh(0).Definition
	for _, invalid := range [][]uint32{nil, {1, 2}, {1, 2, 2}, {1, 2, 99}, {2, 1, 0}} {
		if commitMove(c, original, invalid...) || commitMove(c, nil, invalid...) {
			t.Errorf("the move to %v was applied", invalid)
		}
	}
	if !commitMove(c, original, 1, 2, 3) || commitMove(c, original, 1, 2, 4) {
		t.Fatal("expected only the first of two moves from one definition to apply")
	}
	checkReload(t, c)
	moved, group := c.GetMesh(0).Definition, c.Ledger().GetState().GetGroup(0)
	if !slices.Equal(moved.HomeReplicas, original.Replicas) || !slices.Equal(group.FormerReplicas, []uint32{0}) {
		t.Errorf("the mesh is %v, with the former replicas %v", moved, group.FormerReplicas)
	}
	if !commitMove(c, moved, 0, 1, 2) || !proto.Equal(c.GetMesh(0).Definition, original) ||
		!c.GetMesh(0).Moves[1].IsReturn {
		t.Errorf("after the return, the mesh is %v", c.GetMesh(0))
	}
}

func buildRoute(c *centertest.Center) *roster.Route {
	centerKey := schemetest.Must(keys.NewPrivate(bytes.Repeat([]byte{1}, keys.Size)))
	route, _, err := c.Ledger().GetState().BuildRoute(c.GetGroup(0), centerKey)
	return schemetest.Must(route, err)
}

func TestMeshKeyChangesWithTheHomeReplicasAndNotWithAMove(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	original := buildRoute(c)
	commitMove(c, c.GetMesh(0).Definition, 1, 2, 3)
	moved := buildRoute(c)
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{RemovedFogNodes: []uint32{0}}))
	if drained := buildRoute(c); moved.MeshKey != original.MeshKey || drained.MeshKey == moved.MeshKey ||
		drained.Version <= moved.Version {
		t.Errorf("the routes are %+v, %+v after the move and %+v after the removal", original, moved, drained)
	}
}

// Node 3 is a substitute until the operator drains it, its successor 4 until the return, and node 5 never.
func TestRemovalOfASubstituteChangesTheMeshKey(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	routes := []*roster.Route{buildRoute(c)}
	removeNode := func(node uint32, expectsNewKey bool) {
		before := buildRoute(c)
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{RemovedFogNodes: []uint32{node}}))
		after := buildRoute(c)
		isNewKey := !slices.ContainsFunc(routes, func(r *roster.Route) bool { return r.MeshKey == after.MeshKey })
		if isNewKey != expectsNewKey || (after.Version > before.Version) != expectsNewKey {
			t.Errorf("the removal of node %d changes the route from %+v to %+v", node, before, after)
		}
		routes = append(routes, after)
		checkReload(t, c)
	}
	setReplicas := func(replicas ...uint32) {
		definition := proto.CloneOf(c.GetMesh(0).Definition)
		definition.Replicas = replicas
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{definition}}))
	}
	commitMove(c, c.GetMesh(0).Definition, 1, 2, 3)
	removeNode(5, false)
	setReplicas(1, 2, 4)
	removeNode(3, true)
	commitMove(c, c.GetMesh(0).Definition, 0, 1, 2)
	setReplicas(0, 1, 2)
	removeNode(4, true)
}

// The home replicas are 0, 1 and 2, and node 3 has replaced node 0.
func TestOperatorChangeDuringARepair(t *testing.T) {
	for name, test := range map[string]struct {
		replicas, removedNodes, expectedHome []uint32
	}{
		"same replicas":              {[]uint32{1, 2, 3}, nil, []uint32{0, 1, 2}},
		"substitute is drained":      {[]uint32{1, 2, 4}, nil, []uint32{0, 1, 2}},
		"home replica is drained":    {[]uint32{2, 3, 4}, nil, []uint32{0, 4, 2}},
		"failed node is put back":    {[]uint32{1, 2, 0}, nil, nil},
		"five replicas":              {[]uint32{1, 2, 3, 4, 5}, nil, []uint32{0, 1, 2, 4, 5}},
		"fewer replicas":             {[]uint32{1, 2}, nil, nil},
		"failed node is removed":     {[]uint32{1, 2, 3}, []uint32{0}, nil},
		"failed node replaces other": {[]uint32{0, 2, 3}, nil, nil},
	} {
		c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
		commitMove(c, c.GetMesh(0).Definition, 1, 2, 3)
		definition := proto.CloneOf(c.GetMesh(0).Definition)
		definition.Replicas, definition.ExpectedPrevious = test.replicas, c.GetMesh(0).Definition
		for range 2 { // The second is a retry.
			schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{definition}}))
		}
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{RemovedFogNodes: test.removedNodes}))
		if stored := c.GetMesh(0).Definition; !slices.Equal(stored.HomeReplicas, test.expectedHome) ||
			!slices.Equal(stored.Replicas, test.replicas) {
			t.Errorf("%s: the mesh is %v, expected the home replicas %v", name, stored, test.expectedHome)
		}
		checkReload(t, c)
	}
}

func TestSuspensionStopsAMoveThatWasPlannedBeforeIt(t *testing.T) {
	for _, nodes := range [][]uint32{nil, {0}, {3}} {
		c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
		suspend := func(nodes []uint32, duration time.Duration) error {
			_, err := c.CommitChange(&rpc.ApplyRequest{
				RepairSuspension: &rpc.RepairSuspension{Nodes: nodes, DurationMs: duration.Milliseconds()},
			})
			return err
		}
		if suspend([]uint32{99}, time.Hour) == nil || suspend(nodes, -time.Hour) == nil {
			t.Error("an unknown node or a negative duration was accepted")
		}
		if err := suspend(nodes, time.Hour); err != nil || commitMove(c, c.GetMesh(0).Definition, 1, 2, 3) {
			t.Errorf("the suspension of %v has the error %v, or has not stopped the move", nodes, err)
		}
		checkReload(t, c)
		if err := suspend(nil, 0); err != nil || !commitMove(c, c.GetMesh(0).Definition, 1, 2, 3) {
			t.Errorf("the suspension of %v has not ended: %v", nodes, err)
		}
	}
}

func TestRendezvousNodesAreLiveAndOutsideTheHomeRoute(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	requireNodes := func(silent []uint32, expected ...uint32) {
		t.Helper()
		isLive := func(node uint32) bool { return !slices.Contains(silent, node) }
		nodes := c.Ledger().GetState().ListRendezvousNodes(c.GetMesh(0).Definition, isLive)
		if slices.Sort(nodes); !slices.Equal(nodes, expected) {
			t.Errorf("with the silent nodes %v, the rendezvous nodes are %v, expected %v", silent, nodes, expected)
		}
	}
	requireNodes(nil, 3, 4, 5)
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(12)}))
	requireNodes(nil, 3, 4, 5) // The added nodes have never started.
	c.RegisterNodes(6, 7)
	requireNodes([]uint32{3, 7}, 4, 5, 6)
	if !commitMove(c, c.GetMesh(0).Definition, 3, 4, 5) {
		t.Fatal("the move has been refused")
	}
	requireNodes([]uint32{3, 4}, 5, 6, 7) // The home replicas are live again, and will return.
}
