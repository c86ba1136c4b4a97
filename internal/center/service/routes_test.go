package service_test

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// fetchKeyedRoute returns the route of a neighborhood, after checking that node gets its mesh key.
func fetchKeyedRoute(t *testing.T, c *centertest.Center, node, neighborhood uint32) *roster.Route {
	t.Helper()
	config := c.RunOperation(node, neighborhood, &rpc.GetConfig{}).Config
	route := schemetest.Must(roster.ParseRoute(config.Route))
	if key := schemetest.Must(keys.NewPrivate(config.MeshPrivateKey)).Public(); key != route.MeshKey {
		t.Errorf("mesh_private_key has the public key %s, and the route has %s", key, route.MeshKey)
	}
	return route
}

func TestMeshKeyIsKnownOnlyToCurrentReplicas(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5), centertest.NewSpec(1, 5))
	initial := fetchKeyedRoute(t, c, 1, 0)
	if fetchKeyedRoute(t, c, 1, 1).MeshKey == initial.MeshKey {
		t.Error("two meshes have the same key")
	}

	schemetest.Must(c.CommitChange(c.BuildReplicaChange(0, 2, 1, 0)))
	reordered := fetchKeyedRoute(t, c, 2, 0)
	if reordered.MeshKey != initial.MeshKey {
		t.Error("the order of the replicas changed the mesh key")
	}

	schemetest.Must(c.CommitChange(c.BuildReplicaChange(0, 2, 1)))
	reduced := fetchKeyedRoute(t, c, 1, 0)
	if reduced.MeshKey == initial.MeshKey || reduced.Version <= reordered.Version {
		t.Errorf("route is %+v after a replica left, expected a new key and a version above %d",
			reduced, reordered.Version)
	}
	if result := c.RunOperation(0, 0, &rpc.GetConfig{}); result.Config != nil {
		t.Errorf("the removed replica got %v", result)
	}

	other := centertest.NewCenter(c.Store)
	other.Incarnations = c.Incarnations
	if key := fetchKeyedRoute(t, other, 1, 0).MeshKey; key != reduced.MeshKey {
		t.Errorf("another center node has the mesh key %s, expected %s", key, reduced.MeshKey)
	}
}
