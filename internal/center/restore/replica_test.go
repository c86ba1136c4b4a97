package restore_test

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// fixture is a center with an archive in memory.
type fixture struct {
	*centertest.Center
	snapshot      *keyvaluetest.MemoryStore
	snapshotIndex uint64
	// history is the archive's counter.
	history uint64
}

func newFixture(c *centertest.Center) *fixture {
	c.LeadMesh(0, 0)
	return &fixture{Center: c, snapshot: c.Store.Clone(), snapshotIndex: uint64(len(c.Log))}
}

func (f *fixture) readLog(afterIndex uint64) iter.Seq2[archive.Entry, error] {
	return func(yield func(archive.Entry, error) bool) {
		for index := afterIndex + 1; index <= uint64(len(f.Log)); index++ {
			if !yield(archive.Entry{Index: index, Command: f.Log[index-1]}, nil) {
				return
			}
		}
	}
}

func (f *fixture) loadReplica() (*restore.Replica, *keyvaluetest.MemoryStore) {
	store := f.snapshot.Clone()
	config := service.Config{Deployment: f.Deployment, Secrets: f.Secrets}
	return schemetest.Must(restore.LoadReplica(config, store, f.snapshotIndex, restore.Segments{})), store
}

// restoreCenter returns a center that was restored under the clock now.
func (f *fixture) restoreCenter(options restore.Options, now time.Time) (*centertest.Center, *restore.Result) {
	replica, store := f.loadReplica()
	schemetest.Must(0, replica.Replay(f.readLog(f.snapshotIndex), options.UntilIndex))
	var later *restore.Replica
	if options.UntilIndex != 0 {
		later, _ = f.loadReplica()
		schemetest.Must(0, later.Replay(f.readLog(f.snapshotIndex), options.UntilIndex))
		later.KeepsChanges = true
		schemetest.Must(0, later.Replay(f.readLog(options.UntilIndex), 0))
	}
	result := schemetest.Must(replica.Finish(options, later, func(findNext func(uint64) uint64) (uint64, error) {
		f.history = findNext(f.history)
		return f.history, nil
	}, now))
	restored := centertest.NewFleetCenter(store, f.Fleet)
	restored.Now = now
	return restored, result
}

func (f *fixture) publishInterval(interval uint32, included slotset.Set) {
	f.SetClock(interval, time.Minute)
	f.PublishInterval(0, 0, interval, included)
}

func findFeeder(c *centertest.Center, interval uint32) string {
	return site.BuildHistory(c.Ledger().GetState().ListSiteChanges(c.GetGroup(0))).FindSite(interval).Feeder
}

func dumpStore(store *keyvaluetest.MemoryStore) map[string]string {
	records := map[string]string{}
	schemetest.Must(0, store.Scan(nil, nil, func(key, value []byte) bool {
		records[string(key)] = string(value)
		return true
	}))
	return records
}

func requireSameOutcome(t *testing.T, original, restored *centertest.Center, neighborhood, interval uint32) {
	t.Helper()
	expected := schemetest.Must(ledger.ReadRecord(original.Store, neighborhood, interval))
	if actual := schemetest.Must(ledger.ReadRecord(restored.Store, neighborhood, interval)); actual == nil ||
		actual.Outcome != expected.Outcome {
		t.Errorf("the outcome of neighborhood %d, interval %d is %+v, expected %+v", neighborhood, interval, actual,
			expected)
	}
}

func TestReplayReturnsEveryKindOfState(t *testing.T) {
	spec := centertest.NewSpec(0, 20)
	spec.Members[19].EpochKey = keys.Public{}
	f := newFixture(centertest.NewProvisionedCenter(spec))
	meterKey := centertest.DeriveKey("n0-m19")
	lateKey := identity.SignEpochKey(meterKey, f.Deployment, 0, 1, centertest.DeriveEpochKey("n0-m19").Public(),
		keys.SignatureRandomness{})
	centertest.RequireOK(f.RunOperation(0, 0,
		&rpc.StoreEpochKey{MeterKey: new(meterKey.Public())[:], SignedKey: lateKey.Append(nil)}))
	centertest.RequireOK(f.RunOperation(0, 0, &rpc.SetDiagnosis{
		Fence: f.GetMesh(0).Fence, Diagnosis: &rpc.Diagnosis{Epoch: 1, Failed: slotset.New(0)},
	}))
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{
		SiteChanges: []*rpc.SiteChange{{FirstInterval: 100, Feeder: "F1"}},
		Rosters: [][]byte{
			f.SignAmendment(f.ReadLatestRoster(0),
				roster.Amendment{Interval: 105, Remove: []string{"n0-m1"}}),
		},
	}))
	f.publishInterval(100, schemetest.NewSlotRange(1, 19))

	replica, store := f.loadReplica()
	if schemetest.Must(0, replica.Replay(f.readLog(f.snapshotIndex), 0)); !maps.Equal(dumpStore(store),
		dumpStore(f.Store)) {
		t.Error("the replay differs from the center's records")
	}
	restored, result := f.restoreCenter(restore.Options{}, f.Now.Add(time.Hour))
	group := restored.GetGroup(0)
	if r := group.GetLatestRoster(); r.Version != 2 || r.KeylessSlots.Contains(19) {
		t.Errorf("the roster has version %d and CanReport(19) is %t, expected 2 and the late key", r.Version,
			!r.KeylessSlots.Contains(19))
	}
	if before := f.GetGroup(0).RouteVersion; group.RouteVersion <= before ||
		uint8(group.RouteVersion) != uint8(before) {
		t.Errorf("the route version is %d, expected a higher one than %d with its generation", group.RouteVersion,
			before)
	}
	if !group.State.FindDiagnosis(1).ListSlots().Contains(0) {
		t.Errorf("the diagnoses are %v, expected the quarantine of slot 0", group.State.Diagnoses)
	}
	if feeder := findFeeder(restored, 100); feeder != "F1" || result.Count != 0 {
		t.Errorf("the feeder is %q and %d intervals are held, expected F1 and 0", feeder, result.Count)
	}
	requireSameOutcome(t, f.Center, restored, 0, 100)
}

func TestHistoryRisesWhateverTheClocks(t *testing.T) {
	for name, c := range map[string]*centertest.Center{
		"version 5": centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)),
		"version 4": centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 5)),
	} {
		f, previous := newFixture(c), uint64(0)
		f.publishInterval(100, schemetest.NewSlotRange(0, 5))
		for _, offset := range []time.Duration{1000 * time.Hour, 0, 0, -time.Hour, 45 * time.Second} {
			restored, _ := f.restoreCenter(restore.Options{}, f.Now.Add(offset))
			restored.RegisterNodes(0)
			if history := restored.Ledger().GetState().Metadata.History; history <= previous {
				t.Errorf("%s: the history is %d under a clock offset of %s, expected over %d", name, history, offset,
					previous)
			}
			previous = restored.Incarnations[0]
		}
	}
}

func TestClocksOfARestoredCenterDoNotRaiseItsHistory(t *testing.T) {
	f := newFixture(centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)))
	restored, _ := f.restoreCenter(restore.Options{AfterHistory: 1 << 50}, f.Now)
	restored.Now = time.Unix(1<<31, 0)
	restored.RegisterNodes(0)
	if history := restored.Ledger().GetState().Metadata.History; history != f.history || history <= 1<<50 {
		t.Errorf("the history is %d, expected the archive's %d, above 2^50", history, f.history)
	}
}

func TestUntilUndoesChangesButKeepsRostersAndOutcomes(t *testing.T) {
	f := newFixture(centertest.NewProvisionedCenter(centertest.NewSpec(0, 40)))
	f.publishInterval(100, schemetest.NewSlotRange(0, 40))
	untilIndex, added := uint64(len(f.Log)), centertest.NewSpec(1, 5)
	added.FirstInterval = 105
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(8)}))
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{
		Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(1, 6, 1, 2)},
		SiteChanges:   []*rpc.SiteChange{{FirstInterval: 105, Feeder: "wrong"}},
		Rosters: [][]byte{
			f.SignAmendment(f.ReadLatestRoster(0),
				roster.Amendment{Interval: 105, Remove: []string{"n0-m0"}}),
			f.SignRoster(added),
		},
	}))
	rejected := f.SignAmendment(f.ReadLatestRoster(0),
		roster.Amendment{Interval: 110, Remove: []string{"n0-m1"}})
	if _, err := f.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{rejected},
		RemovedFogNodes: []uint32{0}}); err == nil {
		t.Fatal("the center removed a replica")
	}
	f.RegisterNodes(6)
	f.LeadMesh(1, 6)
	f.publishInterval(105, schemetest.NewSlotRange(1, 40))
	f.PublishInterval(6, 1, 105, schemetest.NewSlotRange(0, 5))
	schemetest.Must(f.CommitChange(f.BuildReplicaChange(0, 3, 4, 5)))

	restored, result := f.restoreCenter(restore.Options{UntilIndex: untilIndex}, f.Now)
	if result.SalvagedCount != 2 || result.Count != 4 || result.State.GetRestorePhase(f.Now) != ledger.PhaseRestored {
		t.Errorf("the result is %+v, expected 2 salvaged outcomes, 4 held intervals and the phase restored", result)
	}
	requireSameOutcome(t, f.Center, restored, 0, 105)
	requireSameOutcome(t, f.Center, restored, 1, 105)
	if version := restored.GetGroup(0).GetLatestRoster().Version; version != 2 {
		t.Errorf("the roster has version %d, expected 2, without the rejected change", version)
	}
	if replicas := restored.GetGroup(0).Replicas; replicas[0] != 0 || result.State.GetFogNode(7) != nil {
		t.Errorf("the replicas are %v and fog node 7 is %v, expected neither change", replicas,
			result.State.GetFogNode(7))
	}
	if feeder := findFeeder(restored, 105); feeder != "wrong" {
		t.Errorf("the published total has the feeder %q, expected that of its publication", feeder)
	}
	if feeder := findFeeder(restored, 106); feeder != findFeeder(restored, 100) {
		t.Errorf("the next total has the feeder %q, expected the change undone", feeder)
	}
}

func TestReplayNamesTheIndexBeforeAFailure(t *testing.T) {
	f := newFixture(centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)))
	f.Log = append(f.Log, []byte{0xff})
	replica, _ := f.loadReplica()
	if err := replica.Replay(f.readLog(f.snapshotIndex), 0); err == nil || errors.Unwrap(err) == nil ||
		!strings.Contains(err.Error(), fmt.Sprintf("--until %d ", f.snapshotIndex)) {
		t.Errorf("the error is %v, expected the advice --until %d", err, f.snapshotIndex)
	}
	if err := replica.Replay(func(func(archive.Entry, error) bool) {}, 99); err == nil {
		t.Error("an index beyond the archive was accepted")
	}
}
