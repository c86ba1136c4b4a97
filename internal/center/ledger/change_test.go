package ledger_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

func dumpStore(store consensus.Reader) map[string]string {
	records := make(map[string]string)
	return schemetest.Must(records, store.Scan(nil, nil, func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	}))
}

// newValidChange returns a change with every kind of record, for a center that has
// neighborhood 0.
func newValidChange(c *centertest.Center) *rpc.ApplyRequest {
	return &rpc.ApplyRequest{
		FogNodes:        centertest.NewFogNodes(7)[6:],
		Neighborhoods:   []*rpc.Neighborhood{centertest.NewNeighborhood(1, 6, 0, 1)},
		Meshes:          []*rpc.Mesh{{Number: 7, Name: "west", Replicas: []uint32{3}, Radio: &rpc.Radio{}}},
		Rosters:         [][]byte{c.SignRoster(centertest.NewSpec(1, 5))},
		RemovedFogNodes: []uint32{5},
		Tokens:          []*rpc.Token{{Name: "billing", Hash: make([]byte, 32)}},
	}
}

func TestInvalidChangeNamesItsCauseAndChangesNothing(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	expectedState, expectedRecords := dumpState(c), dumpStore(c.Store)
	closed := centertest.NewSpec(1, 5)
	closed.FirstInterval--
	for expected, corrupt := range map[string]func(*rpc.ApplyRequest){
		`meter_address is "fog.example:1"`: func(r *rpc.ApplyRequest) { r.FogNodes[0].MeterAddress = "fog.example:1" },
		"fog node 6: rpc_address":          func(r *rpc.ApplyRequest) { r.FogNodes[0].RpcAddress = "" },
		"key has 31 bytes":                 func(r *rpc.ApplyRequest) { r.FogNodes[0].Key = r.FogNodes[0].Key[1:] },
		"fog node 6: name":                 func(r *rpc.ApplyRequest) { r.FogNodes[0].Name = "a\nb" },
		"replica 9 is not a fog node":      func(r *rpc.ApplyRequest) { r.Neighborhoods[0].Replicas[1] = 9 },
		"lists replica 6 twice":            func(r *rpc.ApplyRequest) { r.Neighborhoods[0].Replicas[1] = 6 },
		"has 0 replicas":                   func(r *rpc.ApplyRequest) { r.Neighborhoods[0].Replicas = nil },
		`0 and 1 have the same id "n0"`:    func(r *rpc.ApplyRequest) { r.Neighborhoods[0].Id = "n0" },
		`cannot change to "n1"`:            func(r *rpc.ApplyRequest) { r.Neighborhoods[0].Number = 0 },
		"no neighborhood has that id":      func(r *rpc.ApplyRequest) { r.Neighborhoods[0].Id = "other" },
		"signature is not valid":           func(r *rpc.ApplyRequest) { r.Rosters[0][100] ^= 1 },
		"rosters[0]":                       func(r *rpc.ApplyRequest) { r.Rosters[0][len(r.Rosters[0])-1] = 'x' },
		"takes effect at interval 99":      func(r *rpc.ApplyRequest) { r.Rosters[0] = c.SignRoster(closed) },
		"is not above the current version": func(r *rpc.ApplyRequest) {
			r.Rosters[0] = c.SignRoster(centertest.NewSpec(0, 6))
		},
		"node 6 still serves":       func(r *rpc.ApplyRequest) { r.RemovedFogNodes[0] = 6 },
		"number is 0":               func(r *rpc.ApplyRequest) { r.Meshes[0].Number = 0 },
		`the same name "fog0"`:      func(r *rpc.ApplyRequest) { r.Meshes[0].Name = "fog0" },
		"node 5 is still a replica": func(r *rpc.ApplyRequest) { r.Meshes[0].Replicas[0] = 5 },
		"deadline is 45s":           func(r *rpc.ApplyRequest) { r.Meshes[0].DeadlineMs = 45_000 },
		"mesh 9 does not exist":     func(r *rpc.ApplyRequest) { r.Neighborhoods[0].Mesh = 9 },
		"hash has 0 bytes":          func(r *rpc.ApplyRequest) { r.Tokens[0].Hash = nil },
		"the hash of another token": func(r *rpc.ApplyRequest) {
			r.Tokens = append(r.Tokens, &rpc.Token{Name: "copy", Hash: r.Tokens[0].Hash})
		},
	} {
		change := newValidChange(c)
		corrupt(change)
		if _, err := c.CommitChange(change); ledger.AsRejection(err) == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected a rejection with %q", err, expected)
		}
		if !cmp.Equal(expectedState, dumpState(c)) || !cmp.Equal(expectedRecords, dumpStore(c.Store)) {
			t.Fatalf("the change rejected with %q modified the ledger", expected)
		}
	}
}

func TestRepeatedChangeHasNoEffect(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	change := newValidChange(c)
	amended := c.SignAmendment(c.ReadLatestRoster(0),
		roster.Amendment{Interval: 103, Remove: []string{"n0-m0"}})
	change.Rosters = append(change.Rosters, amended, amended, c.SignRoster(centertest.NewSpec(0, 20)))
	if count := schemetest.Must(c.CommitChange(change)); count != 2 {
		t.Errorf("stored %d rosters, expected 2", count)
	}
	checkReload(t, c)
	expected := dumpStore(c.Store)
	if count := schemetest.Must(c.CommitChange(change)); count != 0 || !cmp.Equal(expected, dumpStore(c.Store)) {
		t.Errorf("the repeated change stored %d rosters or modified a record", count)
	}
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{RevokedTokenNames: []string{"billing"}}))
	if tokens := centertest.NewCenter(c.Store).Ledger().GetState().Tokens; len(tokens) != 0 {
		t.Errorf("tokens after the revocation are %v", tokens)
	}
}

func TestChangeOfSeveralLogEntriesIsAtomic(t *testing.T) {
	c, uninterrupted := centertest.NewProvisionedCenter(), centertest.NewProvisionedCenter()
	change, spec := &rpc.ApplyRequest{}, centertest.NewSpec(0, 500)
	for number := range uint32(100) {
		neighborhood := centertest.NewNeighborhood(number, 0, 1, 2)
		spec.Neighborhood, spec.NeighborhoodID = number, neighborhood.Id
		change.Neighborhoods, change.Rosters = append(change.Neighborhoods, neighborhood),
			append(change.Rosters, c.SignRoster(spec))
	}
	errLost := errors.New("the last entry was lost")
	_, err := c.ApplyChange(t.Context(), func(ctx context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
		if command.GetChange().GetIndex() >= 2 {
			return nil, errLost
		}
		return c.ProposeCommand(ctx, command)
	}, change, uint64(c.Now.UnixNano()))
	if !errors.Is(err, errLost) || c.GetGroup(0) != nil {
		t.Fatalf("the interrupted change returned %v, and group 0 is %v", err, c.GetGroup(0))
	}

	for _, center := range []*centertest.Center{c, uninterrupted} {
		center.Now = center.Now.Add(time.Second)
		if count := schemetest.Must(center.CommitChange(change)); count != 100 {
			t.Fatalf("stored %d rosters, expected 100", count)
		}
		center.Now = center.Now.Add(25 * time.Hour)
		schemetest.Must(center.CommitChange(&rpc.ApplyRequest{}))
	}
	if !cmp.Equal(dumpStore(uninterrupted.Store), dumpStore(c.Store)) {
		t.Error("the parts of the interrupted change remain after a day")
	}
}

// listCounters returns every value that a fog node or meter requires to increase.
func listCounters(c *centertest.Center, neighborhood uint32) []uint64 {
	group, node := c.GetGroup(neighborhood), c.Ledger().GetState().GetFogNode(0)
	return []uint64{
		node.Incarnation, node.AssignmentVersion, c.GetMesh(neighborhood).Fence, group.State.Revision,
		group.ConfigVersion, uint64(group.RouteVersion),
	}
}

func TestRestoreExceedsEveryIssuedCounter(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	backup := c.Store.Clone()
	// Neighborhood 1 is not in the backup.
	putReplicas := func(replicas ...uint32) {
		neighborhoods := []*rpc.Neighborhood{
			centertest.NewNeighborhood(0, replicas...), centertest.NewNeighborhood(1, replicas...),
		}
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Neighborhoods: neighborhoods}))
		schemetest.Must(c.CommitChange(c.BuildReplicaChange(0, replicas...)))
	}
	for range 2 {
		for replica := uint32(2); replica < 6; replica++ {
			putReplicas(0, 1, replica)
			c.RegisterNodes(0, 1)
			c.LeadMesh(0, 0, 1)
			c.LeadMesh(1, 0, 1)
		}
		issued, now := slices.Concat(listCounters(c, 0), listCounters(c, 1)), c.Now.Add(time.Minute)
		c = centertest.NewCenter(backup.Clone())
		c.Now = now
		schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, now, now))
		putReplicas(0, 1, 2)
		for index, counter := range slices.Concat(listCounters(c, 0), listCounters(c, 1)) {
			if counter <= issued[index] {
				t.Errorf("counter %d is %d after the restore, and was %d before", index, counter, issued[index])
			}
		}
	}
}

func TestRestoreReplaysLaterRosters(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	change := newValidChange(c)
	change.Rosters = append(change.Rosters,
		c.SignAmendment(c.ReadLatestRoster(0), roster.Amendment{Interval: 103, Remove: []string{"n0-m0"}}))
	c.SetClock(109, 0)
	if _, err := c.CommitChange(change); err == nil {
		t.Fatal("the running center accepted a retroactive change")
	}
	change.FogNodes, change.Neighborhoods = centertest.NewFogNodes(8),
		append(change.Neighborhoods, centertest.NewNeighborhood(0, 7))
	result := schemetest.Must(c.Restore(c.Store, change, c.Now, c.Now))
	if replicas := c.GetGroup(0).Replicas; len(replicas) != 3 || result.State.GetFogNode(7) != nil {
		t.Errorf("replicas are %v and fog node 7 is %v, expected the backup's placement",
			replicas, result.State.GetFogNode(7))
	}
	if version := c.GetGroup(0).GetLatestRoster().Version; version != 2 || result.Count != 20 {
		t.Errorf("roster version is %d and %d intervals are held, expected 2 and 10 in each neighborhood",
			version, result.Count)
	}
	checkReload(t, c)
}

func TestForeignDataStopsTheNode(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	if _, err := c.Ledger().Apply(c.Store, 9, []byte{7}); err == nil ||
		!strings.Contains(err.Error(), "format version 7") {
		t.Errorf("a command of a later release returned %v", err)
	}
	c.Deployment.ID[0]++
	if err := c.Ledger().Reload(c.Store); err == nil || !strings.Contains(err.Error(), "belongs to deployment") {
		t.Errorf("the store of another deployment returned %v", err)
	}
}

// Two concurrent commands each find the name unused.
func TestSecondTokenOfANameDoesNotReplaceTheFirst(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	createToken := func(firstByte byte) error {
		token := &rpc.Token{Name: "billing", Hash: append([]byte{firstByte}, make([]byte, 31)...)}
		_, err := c.CommitChange(&rpc.ApplyRequest{Tokens: []*rpc.Token{token}})
		return err
	}
	schemetest.Must(0, createToken(1))
	if err := createToken(2); err == nil || c.Ledger().GetState().Tokens[0].Hash[0] != 1 {
		t.Errorf("the second creation returned %v, expected a rejection that keeps the first token", err)
	}
}
