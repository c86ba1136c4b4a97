package ledger_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func fetchRoute(c *centertest.Center) *roster.Route {
	route := schemetest.Must(roster.ParseRoute(c.RunOperation(1, 0, &rpc.GetConfig{}).Config.Route))
	return schemetest.Must(route, route.Verify(c.Deployment.ID, c.Deployment.ListCenterSigningKeys(c.Now)))
}

func TestRouteVersionRisesExactlyWhenItsContentChanges(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	previous := fetchRoute(c)
	expectRoute := func(change string, expectsNewVersion bool, expected roster.Link) {
		t.Helper()
		route := fetchRoute(c)
		if route.Version > previous.Version != expectsNewVersion || route.Link != expected {
			t.Errorf("after %s, the route has version %d after %d and link %+v, expected %+v",
				change, route.Version, previous.Version, route.Link, expected)
		}
		previous = route
		checkReload(t, c)
	}
	mesh := proto.CloneOf(c.Ledger().GetState().GetMesh(1).Definition)
	commitMesh := func() { schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{mesh}})) }

	mesh.DeadlineMs = 200_000
	commitMesh()
	link := roster.Link{Deadline: 200 * time.Second}
	expectRoute("a new deadline", true, link)

	mesh.Name = "renamed"
	commitMesh()
	expectRoute("a new name", false, link)

	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{
		Neighborhoods: []*rpc.Neighborhood{{Number: 1, Id: "n1", Mesh: 1}},
		Rosters:       [][]byte{c.SignRoster(centertest.NewSpec(1, 20))},
	}))
	expectRoute("a second neighborhood", false, link)

	mesh.Radio, link.HasNAT = &rpc.Radio{Nat: true}, true
	commitMesh()
	expectRoute("a NAT", true, link)

	c.RegisterNodes(0)
	expectRoute("a registration", false, link)
}

func TestEveryReplicaLearnsOfANewLeader(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	poll := &rpc.ExchangeRequest{Incarnation: c.Incarnations[2]}
	poll.AssignmentVersion = schemetest.Must(c.Exchange(2, poll)).Assignment.Version
	request := c.NewRequest(1, 0, &rpc.Lead{Mesh: 1, Members: c.ListMembers(1, 0, 2)})
	for _, response := range []*rpc.ExchangeResponse{
		schemetest.Must(c.Exchange(1, request)), schemetest.Must(c.Exchange(2, poll)),
	} {
		if meshes := response.Assignment.GetMeshes(); len(meshes) != 1 || meshes[0].Fence != 1 ||
			meshes[0].Members[0].Node != 1 {
			t.Errorf("assignment is %v, expected leader 1 under fence 1", response.Assignment)
		}
	}
	if status := schemetest.Must(c.GetStatus(c.Store, 0, c.Now)); status.CompleteGroupCount != 1 {
		t.Errorf("status is %v, expected 1 complete group", status)
	}
}

func TestMovedNeighborhoodGetsAHigherFenceAndTheOtherLeader(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5), centertest.NewSpec(1, 5))
	for _, leader := range []uint32{0, 2, 1} {
		c.LeadMesh(0, leader)
	}
	c.LeadMesh(1, 2)
	c.SetClock(100, 0)
	freeze, _ := c.BuildInterval(1, 0, 100, schemetest.NewSlotRange(0, 5))
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Neighborhoods: []*rpc.Neighborhood{{Id: "n0", Mesh: 2}}}))
	if fence := c.GetMesh(0).Fence; fence <= freeze.Fence {
		t.Errorf("the fence is %d after the move, and was %d", fence, freeze.Fence)
	}
	if code := c.RunOperation(1, 0, freeze).Code; code != rpc.Code_CODE_FENCED {
		t.Errorf("the previous mesh's leader got %s, expected CODE_FENCED", code)
	}
	c.PublishInterval(2, 0, 100, freeze.Included)
	checkReload(t, c)
}
