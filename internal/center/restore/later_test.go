package restore_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// applyRosters commits rosters, and returns their file.
func (f *fixture) applyRosters(rosters ...[]byte) restore.SignedFile {
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{Rosters: rosters}))
	return restore.SignedFile{BuildChange: func(*service.Service) (*rpc.ApplyRequest, error) {
		return &rpc.ApplyRequest{Rosters: rosters}, nil
	}}
}

// restoreSnapshot restores the snapshot of f as a backup file.
func (f *fixture) restoreSnapshot(files ...restore.SignedFile) (*centertest.Center, error) {
	replica, store := f.loadReplica()
	_, err := replica.Finish(restore.Options{Stopped: f.Now, SignedFiles: files}, nil, nil, f.Now)
	restored := centertest.NewFleetCenter(store, f.Fleet)
	restored.Now = f.Now
	return restored, err
}

// returnCopy imports the published total of neighborhood 0 with its site, as from a fog node.
func (f *fixture) returnCopy(t *testing.T, restored *centertest.Center, interval uint32) {
	schemetest.Must(restored.ImportOutcomes(t.Context(), restored.ProposeCommand, restored.Store,
		[]service.VerifiedOutcome{{
			NeighborhoodID: "n0", Outcome: schemetest.Must(ledger.ReadRecord(f.Store, 0, interval)).Outcome,
			IncludedIDs: schemetest.Must(f.ListIncluded(f.Store, 0, interval)), Feeder: findFeeder(f.Center, interval),
		}}))
	requireSameOutcome(t, f.Center, restored, 0, interval)
}

func newEpochSpec(epoch uint16, firstInterval uint32) roster.Spec {
	spec := centertest.NewSpec(0, 5)
	spec.Epoch, spec.Version, spec.FirstInterval = epoch, epoch, firstInterval
	return spec
}

func TestBackupTakesRostersFromBeforeTheRetention(t *testing.T) {
	f := newFixture(centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)))
	files := []restore.SignedFile{
		f.applyRosters(f.SignRoster(newEpochSpec(2, 110))), f.applyRosters(f.SignRoster(newEpochSpec(3, 120))),
	}
	const lastInterval = 900
	f.publishInterval(lastInterval, schemetest.NewSlotRange(0, 5))
	withoutRosters := &fixture{Center: f.Center, snapshot: schemetest.Must(f.restoreSnapshot()).Store}
	for name, source := range map[string]*fixture{"the backup": f, "a backup of a restored center": withoutRosters} {
		restored, err := source.restoreSnapshot(files...)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		f.returnCopy(t, restored, lastInterval)
		if group := restored.GetGroup(0); group.CountHeld() != lastInterval-100 ||
			group.State.SettledBefore != lastInterval+1-f.Deployment.Timing.CountRetainedIntervals() {
			t.Errorf("%s: %d intervals are held, and those below %d settled; expected all held, and 7 days unsettled",
				name, group.CountHeld(), group.State.SettledBefore)
		}
	}
}

func TestRestoreUndoesNoFinalization(t *testing.T) {
	f := newFixture(centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 5)))
	f.FinalizeUpgrade()
	spec := newEpochSpec(2, 110)
	spec.Scheme, spec.HasReactive = scheme.ElGamal, true
	file := f.applyRosters(f.SignRoster(spec))
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{AuditRecords: []*rpc.AuditRecord{{Action: "later"}}}))

	fromBackup, err := f.restoreSnapshot(file)
	if err != nil {
		t.Fatal(err)
	}
	// The file shows no later version, and fog nodes may not support one.
	group, version := fromBackup.GetGroup(0), fromBackup.Ledger().GetState().GetVersion()
	if !group.AwaitsFirstLeader || !group.GetLatestRoster().HasReactive || version != clusterversion.V5 {
		t.Errorf("the group is %v under version %d, expected the roster and a hold under version 5", group, version)
	}
	fromArchive, result := f.restoreCenter(restore.Options{UntilIndex: f.snapshotIndex}, f.Now)
	records := schemetest.Must(ledger.ReadAudit(fromArchive.Store, &rpc.ListAuditRequest{})).Records
	if version := result.State.GetVersion(); version != clusterversion.Latest || len(records) != 2 {
		t.Errorf("the version is %d and the audit log %v, expected the latest, the change and the restore", version,
			records)
	}
}

func TestUntilUndoesAFeederThatLaterCopiesHave(t *testing.T) {
	f := newFixture(centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)))
	expected := findFeeder(f.Center, 100)
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{
		SiteChanges: []*rpc.SiteChange{{FirstInterval: 100, Feeder: "wrong"}},
	}))
	f.publishInterval(100, schemetest.NewSlotRange(0, 5))
	restored, _ := f.restoreCenter(restore.Options{UntilIndex: f.snapshotIndex}, f.Now.Add(10*time.Hour))
	for interval := uint32(101); interval < 110; interval++ {
		f.publishInterval(interval, schemetest.NewSlotRange(0, 5))
		f.returnCopy(t, restored, interval)
		if feeder, next := findFeeder(restored, interval), findFeeder(restored, interval+1); feeder != "wrong" ||
			next != expected {
			t.Fatalf("the copy of interval %d has the feeder %q and the next interval %q, expected wrong and %q",
				interval, feeder, next, expected)
		}
	}
	if changes := restored.GetGroup(0).SiteChanges; len(changes) != 3 || findFeeder(restored, 105) != "wrong" {
		t.Errorf("the site changes are %v, expected the first site, the wrong one and its end", changes)
	}
}

func TestRestoredResetTreatsAClosureAsThePreviousCenterDid(t *testing.T) {
	for resetInterval, expectedCount := range map[uint32]int{102: 0, 106: 1} {
		c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
		closure := newEpochSpec(2, 105)
		closure.Members = nil
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(closure)}}))
		f, reset := newFixture(c), newEpochSpec(3, 115)
		f.SetClock(resetInterval-1, 0)
		f.ReplaceCertificate()
		reset.IssuedInterval = resetInterval
		file := f.applyRosters(f.SignRoster(reset))
		f.publishInterval(120, schemetest.NewSlotRange(0, 5))
		fromArchive, _ := f.restoreCenter(restore.Options{UntilIndex: f.snapshotIndex}, f.Now)
		for _, center := range []*centertest.Center{f.Center, fromArchive, schemetest.Must(f.restoreSnapshot(file))} {
			if closures := center.GetGroup(0).Closures; len(closures) != expectedCount {
				t.Errorf("after a reset in interval %d, the closures are %v, expected %d", resetInterval, closures,
					expectedCount)
			}
		}
	}
}

func TestUntilUndoesAMeshUnlessANewNeighborhoodIsOnIt(t *testing.T) {
	for _, hasNewNeighborhood := range []bool{false, true} {
		f := newFixture(centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)))
		// Each move creates a mesh, and the second one is then changed.
		for _, node := range []uint32{2, 3} {
			schemetest.Must(f.CommitChange(&rpc.ApplyRequest{
				Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(0, node, node+1, node+2)},
			}))
		}
		change := f.BuildReplicaChange(0, 3, 4, 0)
		change.Meshes[0].ExpectedPrevious = f.GetMesh(0).Definition
		schemetest.Must(f.CommitChange(change))
		expected := []string{"fog0"}
		if hasNewNeighborhood {
			first, second := centertest.NewNeighborhood(1, 1, 2, 3), centertest.NewNeighborhood(2)
			second.Mesh, expected = f.GetGroup(0).Mesh, append(expected, "fog1", "fog3")
			schemetest.Must(f.CommitChange(&rpc.ApplyRequest{Neighborhoods: []*rpc.Neighborhood{first, second}}))
		}
		restored, result := f.restoreCenter(restore.Options{UntilIndex: f.snapshotIndex}, f.Now)
		var meshCount int
		for range result.State.Meshes() {
			meshCount++
		}
		for number, name := range expected {
			actual := restored.GetMesh(uint32(number)).Definition.Name
			if actual != name || meshCount != len(expected) {
				t.Errorf("neighborhood %d is on %q among %d meshes, expected %v", number, actual, meshCount, expected)
			}
		}
	}
}

func TestImportedTotalShowsThatItsMetersHaveReported(t *testing.T) {
	f := newFixture(centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)))
	f.publishInterval(100, schemetest.NewSlotRange(0, 5))
	restored := schemetest.Must(f.restoreSnapshot())
	if f.returnCopy(t, restored, 100); restored.GetGroup(0).PassedBefore != f.GetGroup(0).PassedBefore {
		t.Errorf("PassedBefore is %d, expected %d", restored.GetGroup(0).PassedBefore, f.GetGroup(0).PassedBefore)
	}
}
