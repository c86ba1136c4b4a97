package service_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// newServingCenter returns a center whose neighborhood 0 has a leader, after
// the deadline of interval 100.
func newServingCenter(meterCount int) *centertest.Center {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, meterCount))
	c.LeadMesh(0, 0, 1, 2)
	c.SetClock(100, 2*time.Minute)
	return c
}

func TestOperationOutsideTheCallersGroupsRevealsNothing(t *testing.T) {
	c := newServingCenter(10)
	freeze, publish := c.BuildInterval(0, 0, 100, schemetest.NewSlotRange(0, 10))
	expectedState := centertest.RequireOK(c.RunOperation(0, 0, freeze)).State
	kinds := []proto.Message{
		&rpc.SetDiagnosis{}, &rpc.CheckDiagnostic{Epoch: 1},
		&rpc.GetState{}, &rpc.GetConfig{}, &rpc.GetFrozen{Interval: 100}, &rpc.LocateMeter{}, &rpc.StoreEpochKey{},
		&rpc.AddressBackup{}, &rpc.StoreCapabilities{}, &rpc.GetCapabilities{},
		freeze, &rpc.Count{Fence: 1, Interval: 100, Epoch: 1}, publish,
	}
	lead := &rpc.Lead{Mesh: 1, Members: c.ListMembers(3)}
	if result := c.RunOperation(3, 0, lead); result.Code != rpc.Code_CODE_NOT_ASSIGNED || result.State != nil {
		t.Errorf("%T returned %v", lead, result)
	}
	if kindCount := (&rpc.Operation{}).ProtoReflect().Descriptor().Oneofs().Get(0).Fields().Len() - 1; len(kinds) !=
		kindCount {
		t.Fatalf("the test covers %d of %d operations", len(kinds), kindCount)
	}
	for _, kind := range kinds {
		for _, neighborhood := range []uint32{0, 7} {
			if result := c.RunOperation(3, neighborhood, kind); !proto.Equal(result,
				ledger.NewNotAssignedResult(3, neighborhood)) {
				t.Errorf("%T returned %v", kind, result)
			}
		}
	}
	if state := c.GetGroup(0).State; !proto.Equal(expectedState, state) {
		t.Errorf("state changed to %v", state)
	}
	for _, request := range []*rpc.ExchangeRequest{{}, {Incarnation: 1}} {
		if _, err := c.Exchange(9, request); ledger.AsRejection(err) == nil || !ledger.AsRejection(err).IsTransient {
			t.Errorf("request %v of an unknown node returned %v, expected a transient rejection", request, err)
		}
	}
}

func TestHoldersAreAuthorizedOnlyForTheSetThatWon(t *testing.T) {
	c := newServingCenter(100)
	first, second := schemetest.NewSlotRange(0, 95), schemetest.NewSlotRange(0, 96)
	freeze := &rpc.Freeze{Fence: 1, Interval: 100, Epoch: 1, Included: first, Aggregate: []byte("first")}
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	freeze.Included, freeze.Aggregate = second, []byte("second")
	frozen := c.RunOperation(0, 0, freeze).Frozen
	if string(frozen.Aggregate) != "first" {
		t.Errorf("aggregate is %q", frozen.Aggregate)
	}
	r := c.ReadLatestRoster(0)
	context := r.ComputeContext(c.Deployment.ID)
	for holder, slot := range r.Committee {
		secret := schemetest.Must(centertest.DeriveEpochKey(r.Members[slot].ID).Agree(c.Deployment.CenterAgreementKey))
		key := centerlink.DeriveAuthorizationKey(secret, context)
		tag := keys.Tag(frozen.Authorizations[holder*keys.TagSize:])
		if !centerlink.VerifySet(&key, 100, centerlink.HashIncludedSet(context, r.ListEpochKeys(), first), tag) {
			t.Errorf("the authorization of holder %d is not for the first set", holder)
		}
	}
}

func TestLaggingNodeDoesNotMisreportAPublish(t *testing.T) {
	c := newServingCenter(10)
	lagging := centertest.NewCenter(c.Store.Clone())
	freeze, publish := c.BuildInterval(0, 0, 100, schemetest.NewSlotRange(0, 10))
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	publish.Conclusive = true
	request := c.NewRequest(0, 0, publish)
	if !lagging.IsBehind(0, request) || c.IsBehind(0, request) {
		t.Error("IsBehind does not tell the lagging node from the current one")
	}

	entry := schemetest.Must(lagging.Prepare(lagging.Store, 0, request, c.ReadClock))
	lagging.CommitEntry(c.Log[len(c.Log)-1])
	applied := lagging.CommitEntry(entry)
	result := schemetest.Must(lagging.Respond(t.Context(), lagging.Store, 0, request, applied)).Results[0]
	if result.Code != rpc.Code_CODE_TOO_EARLY || !slices.Equal(result.State.Frozen, []uint32{100}) {
		t.Fatalf("result is %v, expected TOO_EARLY with the interval still frozen", result)
	}
	schemetest.Must(lagging.Exchange(0, request))
	if record := schemetest.Must(ledger.ReadRecord(lagging.Store, 0, 100)); record.TotalWh != 55 {
		t.Errorf("the repeated Publish stored %+v, expected 55 Wh", record)
	}
}

func TestRequestDecryptsEachIntervalOnce(t *testing.T) {
	c := newServingCenter(10)
	freeze, _ := c.BuildInterval(0, 0, 100, schemetest.NewSlotRange(0, 10))
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	request := c.NewRequest(0, 0, &rpc.Publish{Interval: 100})
	request.Operations = slices.Repeat(request.Operations, 2)
	if results := schemetest.Must(c.Exchange(0, request)).Results; results[0].Code != rpc.Code_CODE_UNDECODABLE ||
		results[1].Code != rpc.Code_CODE_TOO_EARLY {
		t.Errorf("results are %v, expected one failed decryption", results)
	}
}

func TestPollCarriesEachNewAssignmentWithoutALogEntry(t *testing.T) {
	c := newServingCenter(20)
	c.RunOperation(0, 0, &rpc.GetState{}) // The first exchange of an interval has an entry.
	held := &rpc.Assignment{}
	checkPoll := func(expected string) {
		t.Helper()
		logLength, actual := len(c.Log), "unchanged"
		if next := schemetest.Must(c.Exchange(2, &rpc.ExchangeRequest{
			Incarnation: c.Incarnations[2], AssignmentVersion: held.Version,
		})).Assignment; next != nil {
			var fields []any
			for _, assigned := range next.Neighborhoods {
				fields = append(fields, "config", assigned.ConfigVersion)
			}
			for _, peer := range next.Peers {
				fields = append(fields, peer.RpcAddress)
			}
			held, actual = next, fmt.Sprint(fields)
		}
		if actual != expected || len(c.Log) != logLength {
			t.Errorf("assignment is %s with %d log entries, expected %s with none",
				actual, len(c.Log)-logLength, expected)
		}
	}
	checkPoll("[config 2 127.0.0.1:1 127.0.0.1:2]")
	c.LeadMesh(0, 1, 2, 0)
	checkPoll("[config 2 127.0.0.1:1 127.0.0.1:2]")
	c.SetClock(100, 0)
	c.PublishInterval(1, 0, 100, c.GetGroup(0).GetLatestRoster().Enrolled(100))
	checkPoll("unchanged")

	moved := centertest.NewFogNodes(1)
	moved[0].RpcAddress = "127.0.0.1:9"
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{FogNodes: moved}))
	checkPoll("[config 2 127.0.0.1:9 127.0.0.1:2]")
	moved[0].MeterAddress = "127.0.0.1:8"
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{FogNodes: moved}))
	checkPoll("[config 3 127.0.0.1:9 127.0.0.1:2]")
	route := schemetest.Must(roster.ParseRoute(c.RunOperation(2, 0, &rpc.GetConfig{}).Config.Route))
	err := route.Verify(c.Deployment.ID, c.Deployment.ListCenterSigningKeys(c.Now))
	if err != nil || route.Version != 2 || route.Replicas[0].Address.Port() != 8 {
		t.Errorf("route is %+v with error %v, expected version 2 with the new address", route, err)
	}

	amended := c.SignAmendment(c.ReadLatestRoster(0),
		roster.Amendment{Interval: 110, Remove: []string{"n0-m0"}})
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{amended}}))
	checkPoll("[config 4 127.0.0.1:9 127.0.0.1:2]")
	schemetest.Must(c.CommitChange(c.BuildReplicaChange(0, 0, 1, 2, 3)))
	checkPoll("[config 5 127.0.0.1:9 127.0.0.1:2 127.0.0.1:4]")
	schemetest.Must(c.CommitChange(c.BuildReplicaChange(0, 0, 1, 3)))
	// A former replica keeps its peers until the intervals that were open at the change are settled.
	checkPoll("[127.0.0.1:9 127.0.0.1:2 127.0.0.1:4]")
	for _, interval := range []uint32{101, 102} {
		checkPoll("unchanged")
		c.SetClock(interval, 0)
		c.PublishInterval(1, 0, interval, c.GetGroup(0).GetLatestRoster().Enrolled(interval))
	}
	checkPoll("[]")
}

func TestLocateMeterFindsOnlyMetersThatLeftTheCallersNeighborhood(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 40), centertest.NewSpec(1, 40),
		centertest.NewSpec(2, 40))
	checkDestination := func(source uint32, meterID string, expected int) {
		t.Helper()
		key, actual := centertest.NewMember(meterID).Key, -1
		result := c.RunOperation(2, source, &rpc.LocateMeter{MeterKey: key[:]})
		if result.Code != rpc.Code_CODE_NOT_FOUND {
			actual = int(schemetest.Must(roster.ParseRoute(result.Route)).Neighborhood)
		}
		if actual != expected {
			t.Errorf("%s moves from neighborhood %d to %d, expected %d", meterID, source, actual, expected)
		}
	}
	checkDestination(0, "n0-m0", -1)
	rotated := centertest.NewSpec(2, 39)
	rotated.Epoch, rotated.Version, rotated.FirstInterval = 2, 2, 105
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{
		c.SignAmendment(c.ReadLatestRoster(0), roster.Amendment{
			Interval: 105, Remove: []string{"n0-m0", "n0-m1"},
		}),
		c.SignAmendment(c.ReadLatestRoster(1), roster.Amendment{
			Interval: 105, Add: []roster.Member{centertest.NewMember("n0-m0"), centertest.NewMember("n2-m39")},
		}),
		c.SignRoster(rotated),
	}}))
	checkDestination(0, "n0-m0", 1)
	checkDestination(2, "n2-m39", 1)
	checkDestination(0, "n0-m1", -1)
	checkDestination(2, "n2-m0", -1)
	checkDestination(0, "n2-m39", -1)
	checkDestination(0, "n1-m0", -1)
}

func TestRequestsAndResponsesAreBounded(t *testing.T) {
	c := newServingCenter(1000)
	request := c.NewRequest(0, 0, &rpc.GetConfig{})
	request.Operations = slices.Repeat(request.Operations, service.MaxOperationCount)
	response := schemetest.Must(c.Exchange(0, request))
	if last := response.Results[service.MaxOperationCount-1]; proto.Size(response) > transport.MaxMessageSize ||
		response.Results[0].Config == nil || last.Code != rpc.Code_CODE_TOO_EARLY {
		t.Errorf("response has %d bytes, and its last code is %s", proto.Size(response), last.Code)
	}
	request.Operations = append(request.Operations, request.Operations[0])
	for _, oversized := range []*rpc.ExchangeRequest{
		request, c.NewRequest(0, 0, &rpc.Freeze{Aggregate: make([]byte, service.MaxOperationSize)}),
	} {
		if _, err := c.Exchange(0, oversized); ledger.AsRejection(err) == nil {
			t.Errorf("a request of %d bytes returned %v, expected a rejection", proto.Size(oversized), err)
		}
	}
}

func TestOnlyEpochsInForceHaveKeysInMemory(t *testing.T) {
	c := newServingCenter(20)
	// expected has the versions that need keys, and then those that need secrets.
	prepareKeys := func(expected string) {
		t.Helper()
		c.EvictKeys(c.Now)
		inForce, others := c.ListUnpreparedRosters(c.Now)
		var versions [2][]uint16
		for _, r := range inForce {
			versions[0] = append(versions[0], schemetest.Must(r.Version, c.PrepareKeys(c.Store, r)))
		}
		for _, r := range others {
			versions[1] = append(versions[1], schemetest.Must(r.Version, c.PrepareSecrets(c.Store, r)))
		}
		if actual := fmt.Sprint(versions); actual != expected {
			t.Errorf("unprepared roster versions are %s, expected %s", actual, expected)
		}
	}
	prepareKeys("[[1] []]")
	prepareKeys("[[] []]")
	rotated := centertest.NewSpec(0, 20)
	rotated.Epoch, rotated.Version, rotated.FirstInterval = 2, 3, 105
	amended := c.SignAmendment(c.ReadLatestRoster(0), roster.Amendment{
		Interval: 104, Add: []roster.Member{centertest.NewMember("new")},
	})
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{amended, c.SignRoster(rotated)}}))
	prepareKeys("[[2] [3]]")
	prepareKeys("[[] []]")

	c.SetClock(104, time.Minute)
	for interval := uint32(100); interval < 105; interval++ {
		c.PublishInterval(0, 0, interval, c.GetGroup(0).FindRoster(interval).Enrolled(interval))
	}
	prepareKeys("[[3] []]")
	if ids := schemetest.Must(c.ListIncluded(c.Store, 0, 104)); len(ids) != 21 || ids[20] != "new" {
		t.Errorf("included meters are %v, expected the added one last", ids)
	}
}

// observedCache holds the secrets of one epoch, and records the class of work that saves them.
type observedCache struct {
	service.SecretCache
	secrets      []keys.Secret
	class        admission.Class
	savedClasses []admission.Class
}

func (c *observedCache) LoadSecrets(*roster.Roster) []keys.Secret { return c.secrets }

func (c *observedCache) SaveSecrets(_ *roster.Roster, secrets []keys.Secret) {
	c.secrets, c.savedClasses = secrets, append(c.savedClasses, c.class)
}

func TestGetConfigComputesKeysOutsideTheQueueOfTotals(t *testing.T) {
	c := newServingCenter(10)
	cache := &observedCache{}
	restarted := service.New(service.Config{
		Deployment: c.Deployment, Secrets: c.Secrets, SecretCache: cache,
		ForEach: func(class admission.Class, count int, run func(int)) {
			for index := range count {
				cache.class = class
				run(index)
				cache.class = -1
			}
		},
	})
	schemetest.Must(restarted, restarted.Ledger().Reload(c.Store))
	for range 2 {
		schemetest.Must(restarted.Respond(t.Context(), c.Store, 0, c.NewRequest(0, 0, &rpc.GetConfig{}), nil))
	}
	if expected := []admission.Class{admission.Config}; !slices.Equal(cache.savedClasses, expected) {
		t.Errorf("the classes of the key computations are %v, expected %v", cache.savedClasses, expected)
	}
}
