package service_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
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

func TestMeshKeySurvivesARestore(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	before := fetchKeyedRoute(t, c, 1, 0)
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
	c.RegisterNodes(1)
	if after := fetchKeyedRoute(t, c, 1, 0); after.MeshKey != before.MeshKey || after.Version <= before.Version {
		t.Errorf("route is %+v after the restore, and was %+v", after, before)
	}
}

func TestMeshKeyFollowsTheCenterKeysOfItsNeighborhood(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20), centertest.NewSpec(1, 20))
	source, destination := fetchKeyedRoute(t, c, 1, 0), fetchKeyedRoute(t, c, 1, 1)
	rotateCenterKeys(c)

	// Neighborhood 0 rotates, and a meter moves from it to neighborhood 1, which does not.
	rotated, mover := centertest.NewSpec(0, 19), centertest.NewMember("n0-m19")
	rotated.Epoch, rotated.Version, rotated.FirstInterval = 2, 2, 105
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{
		c.SignRoster(rotated),
		c.SignAmendment(c.ReadLatestRoster(1), roster.Amendment{Interval: 105, Add: []roster.Member{mover}}),
	}}))
	if route := fetchKeyedRoute(t, c, 1, 0); route.KeySerial != 1 || route.MeshKey == source.MeshKey {
		t.Errorf("the rotated route is %+v, expected serial 1 and a new mesh key", route)
	}
	if route := fetchKeyedRoute(t, c, 1, 1); route.KeySerial != 0 || route.MeshKey != destination.MeshKey {
		t.Errorf("the other route is %+v, expected %+v", route, destination)
	}
	result := c.RunOperation(1, 0, &rpc.LocateMeter{MeterKey: mover.Key[:]})
	forwarded := schemetest.Must(roster.ParseRoute(result.Route))
	err := forwarded.Verify(c.Deployment.ID, c.Deployment.ListCenterSigningKeys(c.Now)[:1])
	if err != nil || forwarded.KeySerial != 1 || forwarded.Version >= destination.Version {
		t.Errorf("the forwarded route is %+v with error %v, expected serial 1 and a version below %d",
			forwarded, err, destination.Version)
	}
}

func rotateCenterKeys(c *centertest.Center) {
	secrets, previous := c.Secrets, c.Deployment.GetCenterKeys()
	secrets.Previous = []config.CenterSecrets{c.Secrets}
	secrets.Agreement, secrets.Signing = centertest.DeriveKey("next"), ed25519.NewKeyFromSeed(make([]byte, 32))
	c.Deployment.PreviousCenterKeys = []deployment.PreviousCenterKeys{{
		SigningKey: previous.Signing, AgreementKey: previous.Agreement,
	}}
	c.Deployment.CenterAgreementKey = secrets.Agreement.Public()
	c.Deployment.CenterSigningKey = deployment.Hex(secrets.Signing[ed25519.SeedSize:])
	c.Service = service.New(service.Config{Deployment: c.Deployment, Secrets: secrets})
	schemetest.Must(0, c.Ledger().Reload(c.Store))
}

func TestRedirectVerifiesUnderEachCenterKey(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	rotateCenterKeys(c)
	rotated, member := centertest.NewSpec(0, 20), centertest.NewMember("n0-m0")
	rotated.Epoch, rotated.Version, rotated.FirstInterval = 2, 2, 105
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(rotated)}}))
	current := fetchKeyedRoute(t, c, 1, 0)
	routes := roster.SplitRoutes(c.RunOperation(3, 0, &rpc.LocateMeter{MeterKey: member.Key[:]}).Route)
	if len(routes) != 2 {
		t.Fatalf("the redirect has %d routes, expected 2", len(routes))
	}
	for serial, center := range c.Deployment.ListCenterKeys() {
		route := schemetest.Must(roster.ParseRoute(routes[serial]))
		err := route.Verify(c.Deployment.ID, []ed25519.PublicKey{center.Signing[:]})
		if err != nil || route.KeySerial != center.Serial || route.Version != current.Version {
			t.Errorf("route %d is %+v with error %v, expected version %d", serial, route, err, current.Version)
		}
	}
}

func TestForwardRouteOfAClosedNeighborhoodIsSignedUnderEachLaterKey(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5), centertest.NewSpec(1, 20))
	closure, merged, member := centertest.NewSpec(0, 0), centertest.NewSpec(1, 20), centertest.NewMember("n0-m0")
	closure.Epoch, closure.Version, closure.FirstInterval = 2, 2, 105
	merged.Epoch, merged.Version, merged.FirstInterval = 2, 2, 105
	merged.Members = append(merged.Members, member)
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(closure), c.SignRoster(merged)}}))
	c.LeadMesh(1, 1, 2, 3)
	var freezes []*rpc.Freeze
	var publishes []*rpc.Publish
	for interval := range uint32(2) {
		freeze, publish := c.BuildInterval(1, 1, 106+interval, slotset.NewFull(21))
		freezes, publishes = append(freezes, freeze), append(publishes, publish)
	}
	rotateCenterKeys(c)
	isUsed := map[uint16]bool{}
	for index, freeze := range freezes {
		c.SetClock(freeze.Interval, time.Minute)
		centertest.RequireOK(c.RunOperation(1, 1, freeze))
		centertest.RequireOK(c.RunOperation(1, 1, publishes[index]))
		result := c.RunOperation(0, 0, &rpc.LocateMeter{MeterKey: member.Key[:]})
		route := schemetest.Must(roster.ParseRoute(result.Route))
		center := c.Deployment.ListCenterKeys()[route.KeySerial]
		isUsed[route.KeySerial] = route.Verify(c.Deployment.ID, []ed25519.PublicKey{center.Signing[:]}) == nil
	}
	if !isUsed[0] || !isUsed[1] {
		t.Errorf("the valid signatures by key serial are %v, expected those of 0 and 1", isUsed)
	}
}
