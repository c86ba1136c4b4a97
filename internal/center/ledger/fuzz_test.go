package ledger_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// checkTransition fails unless after is consistent, readable, and keeps the
// outcomes, frozen sets and counters of before.
func checkTransition(t *testing.T, before, after *centertest.Center) {
	t.Helper()
	checkReload(t, after)
	previousFeed := schemetest.Must(ledger.ReadFeed(before.Store, 0, math.MaxInt))
	feed := schemetest.Must(ledger.ReadFeed(after.Store, 0, math.MaxInt))
	distinct := make(map[[2]uint32]bool)
	for _, settled := range feed {
		distinct[[2]uint32{settled.Neighborhood, settled.Interval}] = true
	}
	if len(distinct) != len(feed) || uint64(len(feed)) != after.Ledger().GetState().CountOutcomes() ||
		!slices.Equal(previousFeed, feed[:len(previousFeed)]) {
		t.Fatalf("the feed changed from %v to %v", previousFeed, feed)
	}
	for number, a := range before.Ledger().GetState().Meshes() {
		b := after.Ledger().GetState().GetMesh(number)
		hasNewLeader := len(b.Members) > 0 && (len(a.Members) == 0 || !proto.Equal(a.Members[0], b.Members[0]))
		if b.Fence < a.Fence || hasNewLeader && b.Fence == a.Fence ||
			len(b.Members) > 0 && !slices.Contains(b.Definition.Replicas, b.Members[0].Node) {
			t.Fatalf("the mesh changed from %v to %v", a, b)
		}
	}
	for number, previous := range before.Ledger().GetState().Groups() {
		a, b := previous.State, after.GetGroup(number).State
		if b.SettledBefore < a.SettledBefore ||
			b.Revision <= a.Revision && !proto.Equal(a, b) ||
			slices.ContainsFunc(b.Frozen, b.IsSettled) ||
			slices.ContainsFunc(after.GetGroup(number).Provisional, b.IsDecided) {
			t.Fatalf("the state changed from %v to %v", a, b)
		}
		for _, interval := range a.Frozen {
			expected := schemetest.Must(ledger.ReadFrozen(before.Store, number, interval))
			actual := schemetest.Must(ledger.ReadFrozen(after.Store, number, interval))
			if !distinct[[2]uint32{number, interval}] && !proto.Equal(expected, actual) {
				t.Fatalf("the frozen set changed from %v to %v", expected, actual)
			}
		}
	}
	schemetest.Must(after.GetStatus(after.Store, 1, after.Now))
	after.ListNeighborhoods(after.Now)
}

// drawRequest returns a request for neighborhood 0 that is often, but not always, valid.
func drawRequest(random *rand.Rand, c *centertest.Center) (node uint32, request *rpc.ExchangeRequest) {
	state := c.GetGroup(0).State
	mesh, interval := c.GetMesh(0), state.SettledBefore+random.Uint32N(5+uint32(len(state.Settled)))
	fence, slots := mesh.Fence-random.Uint64N(8)/7, schemetest.NewSlotRange(0, 7+random.IntN(5))
	if node = random.Uint32N(4); len(mesh.Members) > 0 && random.IntN(4) > 0 {
		node = mesh.Members[0].Node
	}
	kinds := []proto.Message{
		&rpc.Lead{
			Mesh: 1, Fence: fence, Members: c.ListMembers(node, (node+1)%4, (node+2)%4, (node+3)%4)[:1+random.IntN(4)],
		},
		&rpc.Freeze{
			Fence: fence, Interval: interval, Epoch: 1, Included: slots, Aggregate: []byte{byte(random.Uint32())},
		},
		&rpc.Count{Fence: fence, Interval: interval, Epoch: 1, Reported: slots},
		&rpc.Publish{
			Fence: fence, Interval: interval, Conclusive: random.IntN(2) == 0,
			FaultyHolders: []uint32{random.Uint32N(99)},
		},
		&rpc.GetFrozen{Interval: interval}, &rpc.GetConfig{}, &rpc.LocateMeter{MeterKey: make([]byte, 32)},
	}
	request = &rpc.ExchangeRequest{Incarnation: c.Incarnations[node]}
	for range 1 + random.IntN(3) {
		request.Operations = append(request.Operations, centertest.NewOperation(0, kinds[random.IntN(len(kinds))]))
	}
	return node, request
}

func runRandomStep(random *rand.Rand, c *centertest.Center) {
	switch node := random.Uint32N(4); random.IntN(24) {
	case 0, 1:
		c.RegisterNodes(node, random.Uint32N(4))
	case 2, 3:
		schemetest.Must(c.CommitChange(c.BuildReplicaChange(0, node, (node+1)%4, (node+2)%4)))
	case 4, 5, 6:
		c.Now = c.Now.Add(11 * time.Minute)
	default:
		schemetest.Must(c.Exchange(drawRequest(random, c)))
	}
}

func TestRandomHistoriesAreConsistentAndReplay(t *testing.T) {
	reasons := make(map[outcome.Reason]bool)
	for seed := range uint64(10) {
		random, c := rand.New(rand.NewPCG(seed, 0)), centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
		for range 400 {
			before := centertest.NewCenter(c.Store.Clone())
			runRandomStep(random, c)
			checkTransition(t, before, c)
		}
		// The expiry makes the counts final.
		c.LeadMesh(0, c.GetMesh(0).Definition.Replicas[0])
		c.SetClock(1000, time.Minute)
		c.PublishInterval(c.GetMesh(0).Members[0].Node, 0, 1000, schemetest.NewSlotRange(0, 10))
		before := centertest.NewCenter(c.Store.Clone())
		c.ExpireIntervals()
		checkTransition(t, before, c)
		follower := centertest.NewCenter(keyvaluetest.NewMemoryStore())
		for _, entry := range c.Log {
			if follower.CommitEntry(entry); random.IntN(10) == 0 {
				follower = centertest.NewCenter(follower.Store)
			}
		}
		if !cmp.Equal(dumpStore(c.Store), dumpStore(follower.Store)) {
			t.Fatalf("seed %d: a follower that restarts has other records than the proposer", seed)
		}
		for _, settled := range schemetest.Must(ledger.ReadFeed(c.Store, 0, math.MaxInt)) {
			reasons[settled.Reason] = true
		}
	}
	if reasons[outcome.ReasonDataLost] || !reasons[outcome.ReasonDropout] || !reasons[outcome.ReasonUndecodable] {
		t.Errorf("the histories reached the reasons %v, expected dropout and undecodable", reasons)
	}
}

// newFuzzCenter returns a center with an outcome, a frozen set and a second leader.
func newFuzzCenter() *centertest.Center {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	c.LeadMesh(0, 0, 1, 2)
	c.SetClock(104, 2*time.Minute)
	c.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 10))
	freeze, _ := c.BuildInterval(0, 0, 101, schemetest.NewSlotRange(0, 9))
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	c.RegisterNodes(0, 1)
	c.LeadMesh(0, 0, 1)
	return c
}

func FuzzApply(f *testing.F) {
	base, seeded, random := newFuzzCenter(), newFuzzCenter(), rand.New(rand.NewPCG(1, 1))
	seeded.SetClock(99, 0)
	schemetest.Must(seeded.CommitChange(newValidChange(seeded)))
	for _, entry := range seeded.Log {
		f.Add(entry[1:])
	}
	for range 30 {
		node, request := drawRequest(random, base)
		if entry := schemetest.Must(base.Prepare(base.Store, node, request, base.ReadClock)); entry != nil {
			f.Add(entry[1:])
		}
	}
	record := schemetest.Must(ledger.ReadRecord(base.Store, 0, 100)).Encode()
	for _, command := range []*ledgerpb.Command{
		{Kind: &ledgerpb.Command_Stage{Stage: &ledgerpb.Upload{Id: 1, Part: []byte{1}}}},
		{Kind: &ledgerpb.Command_Expire{Expire: &ledgerpb.Expire{}}},
		{
			Kind: &ledgerpb.Command_ImportOutcomes{
				ImportOutcomes: &ledgerpb.ImportOutcomes{
					Outcomes: []*ledgerpb.ImportedOutcome{{Interval: 103, Record: record}},
				},
			},
		},
	} {
		f.Add(base.Ledger().EncodeCommand(command, base.Deployment.Timing.CloseTime(776))[1:])
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		c := centertest.NewCenter(base.Store.Clone())
		if _, err := ledger.UnwrapResult(c.CommitEntry(append(base.Log[0][:1:1], command...))); err != nil &&
			!cmp.Equal(dumpStore(base.Store), dumpStore(c.Store)) {
			t.Fatalf("the command rejected with %q modified a record", err)
		}
		checkTransition(t, base, c)
	})
}

func FuzzExchange(f *testing.F) {
	base, random := newFuzzCenter(), rand.New(rand.NewPCG(1, 1))
	for range 30 {
		node, request := drawRequest(random, base)
		f.Add(node, schemetest.Must(proto.Marshal(request)))
	}
	_, publish := base.BuildInterval(0, 0, 101, schemetest.NewSlotRange(0, 9))
	f.Add(uint32(1), schemetest.Must(proto.Marshal(base.NewRequest(1, 0, publish))))
	f.Fuzz(func(t *testing.T, node uint32, encoded []byte) {
		c, request := centertest.NewCenter(base.Store.Clone()), &rpc.ExchangeRequest{}
		if c.Now = base.Now; proto.Unmarshal(encoded, request) != nil {
			return
		}
		response, err := c.Exchange(node, request)
		if err != nil && ledger.AsRejection(err) == nil ||
			err == nil && !response.StaleIncarnation && len(response.Results) != len(request.Operations) {
			t.Fatalf("response is %v with error %v", response, err)
		}
		checkTransition(t, base, c)
		if node > 2 && !proto.Equal(base.GetGroup(0).Group, c.GetGroup(0).Group) {
			t.Fatalf("node %d changed a group in which it does not participate", node)
		}
		for _, settled := range schemetest.Must(ledger.ReadFeed(c.Store, 1, math.MaxInt)) {
			if settled.Status == outcome.Published && (settled.Interval != 101 || settled.TotalWh != 45) {
				t.Fatalf("published %d Wh for interval %d", settled.TotalWh, settled.Interval)
			}
		}
	})
}
