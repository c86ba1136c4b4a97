package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func findSite(c *centertest.Center, interval uint32) site.Site {
	found := *site.BuildHistory(c.Ledger().GetState().ListSiteChanges(c.GetGroup(0))).FindSite(interval)
	found.FirstInterval = 0
	return found
}

func publishAtClose(c *centertest.Center, interval uint32) {
	c.SetClock(interval, time.Minute)
	c.PublishInterval(0, 0, interval, schemetest.NewSlotRange(0, 5))
}

func restoreCenter(backup *centertest.Center, now time.Time) *centertest.Center {
	c := centertest.NewCenter(backup.Store.Clone())
	c.Now = now
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, now, now))
	c.RegisterNodes(0)
	c.LeadMesh(0, 0)
	return c
}

// exportOutcomes returns the outcomes of neighborhood 0 in commit order.
func exportOutcomes(c *centertest.Center) (exported []service.VerifiedOutcome) {
	for _, settled := range schemetest.Must(ledger.ReadFeed(c.Store, 0, 1000)) {
		s := findSite(c, settled.Interval)
		row := service.VerifiedOutcome{
			NeighborhoodID: "n0", Outcome: settled, Name: s.Name, Feeder: s.Feeder, Substation: s.Substation,
		}
		if settled.IncludedCount() > 0 {
			row.IncludedIDs = schemetest.Must(c.ListIncluded(c.Store, 0, settled.Interval))
		}
		exported = append(exported, row)
	}
	return exported
}

func TestRestoreAndImportChangeTheSiteOfNoOutcome(t *testing.T) {
	for _, feeder := range []string{"F3", ""} {
		t.Run("feeder="+feeder, func(t *testing.T) { checkImportedSites(t, feeder) })
	}
}

func checkImportedSites(t *testing.T, firstFeeder string) {
	original := centertest.NewProvisionedCenter()
	schemetest.Must(original.CommitChange(&rpc.ApplyRequest{
		Neighborhoods: []*rpc.Neighborhood{{Id: "n0", Feeder: firstFeeder, Replicas: []uint32{0}}},
		Rosters:       [][]byte{original.SignRoster(centertest.NewSpec(0, 5))},
	}))
	original.LeadMesh(0, 0)
	backup := centertest.NewCenter(original.Store.Clone())
	schemetest.Must(original.CommitChange(&rpc.ApplyRequest{SiteChanges: []*rpc.SiteChange{
		{FirstInterval: 101, Feeder: "F1"}, {FirstInterval: 103, Name: "Elm", Substation: "south"},
		{FirstInterval: 104, Feeder: "F2"},
	}}))
	for interval := uint32(100); interval < 106; interval++ {
		publishAtClose(original, interval)
	}
	for seed := range uint64(12) {
		c, random := restoreCenter(backup, original.Now), rand.New(rand.NewPCG(seed, 0))
		expectedNext := findSite(original, 106)
		if seed%2 == 1 {
			publishAtClose(c, 106)
			expectedNext = findSite(c, 106)
		}
		exported := exportOutcomes(original)
		if seed > 1 {
			random.Shuffle(len(exported), func(i, j int) { exported[i], exported[j] = exported[j], exported[i] })
		}
		for part := range slices.Chunk(exported, 1+random.IntN(6)) {
			schemetest.Must(c.ImportOutcomes(t.Context(), c.ProposeCommand, c.Store, part))
		}
		for interval := uint32(100); interval < 106; interval++ {
			if actual, expected := findSite(c, interval), findSite(original, interval); actual != expected {
				t.Errorf("seed %d: interval %d has the site %v, expected %v", seed, interval, actual, expected)
			}
		}
		if actual := findSite(c, 106); actual != expectedNext {
			t.Errorf("seed %d: the interval after the restore has the site %v, expected %v", seed, actual, expectedNext)
		}
		checkReload(t, c)
	}
}

func TestDismissedHoldSignsNothingAndCanStillBeFilled(t *testing.T) {
	original := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	original.LeadMesh(0, 0)
	backup := centertest.NewCenter(original.Store.Clone())
	publishAtClose(original, 100)
	original.SetClock(101, time.Minute)
	c := restoreCenter(backup, original.Now)
	heldInterval := uint32(101)
	checkHold := func(expectedFindingCount uint32, expectedOutcomeCount uint64) {
		t.Helper()
		findingCount := schemetest.Must(c.GetStatus(c.Store, 0, c.Now)).FindingCounts["restore_hold"]
		reason := schemetest.Must(c.Explain(c.Store, "n0", 101, c.Now)).Reason
		from, to := c.Ledger().GetState().FindHeldRange()
		if (from <= heldInterval && heldInterval < to) != (findingCount > 0) {
			t.Errorf("the held range is [%d, %d) with %d findings", from, to, findingCount)
		}
		if count := c.Ledger().GetState().CountOutcomes(); findingCount != expectedFindingCount ||
			count != expectedOutcomeCount || reason != "restore_hold" {
			t.Errorf("%d findings, %d outcomes and the reason %s, expected %d, %d and restore_hold",
				findingCount, count, reason, expectedFindingCount, expectedOutcomeCount)
		}
	}
	checkHold(1, 0)
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{DismissedHolds: []uint32{0}}))
	checkHold(0, 0)
	schemetest.Must(c.ImportOutcomes(t.Context(), c.ProposeCommand, c.Store, exportOutcomes(original)))
	checkHold(0, 1)
	c = restoreCenter(c, c.Now.Add(time.Hour))
	heldInterval = 102 // A dismissed hold stays closed.
	checkHold(1, 1)
}

func TestImportKeepsTheMissingMeters(t *testing.T) {
	original := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	original.LeadMesh(0, 0)
	backup := centertest.NewCenter(original.Store.Clone())
	original.SetClock(100, time.Minute)
	centertest.RequireOK(original.RunOperation(0, 0, &rpc.Count{
		Interval: 100, Epoch: 1, Fence: original.GetMesh(0).Fence, Reported: schemetest.NewSlotRange(0, 4),
	}))
	publishAtClose(original, 773)
	original.SetClock(773, 3*time.Minute)
	original.ExpireIntervals()
	exported := exportOutcomes(original)[1:2]
	for expected, missingIDs := range map[string][]string{"[n0-m4]": {"n0-m4"}, "[]": {"n0-m3", "n0-m4"}} {
		c := restoreCenter(backup, original.Now)
		exported[0].MissingIDs = missingIDs
		schemetest.Must(c.ImportOutcomes(t.Context(), c.ProposeCommand, c.Store, exported))
		if actual := fmt.Sprint(schemetest.Must(c.ListMissing(c.Store, 0, 100, c.Now))); actual != expected {
			t.Errorf("missing meters after an import of %v are %s, expected %s", missingIDs, actual, expected)
		}
	}
}

// Outside an open hold, the roll-ups of other feeders may be final.
func TestImportChangesNoSiteOutsideAnOpenHold(t *testing.T) {
	original := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5), centertest.NewSpec(1, 5))
	original.LeadMesh(0, 0)
	backup := centertest.NewCenter(original.Store.Clone())
	schemetest.Must(original.CommitChange(&rpc.ApplyRequest{
		SiteChanges: []*rpc.SiteChange{{FirstInterval: 100, Substation: "fog1"}},
	}))
	publishAtClose(original, 100)
	dismissed, resumed := restoreCenter(backup, original.Now), restoreCenter(backup, original.Now)
	schemetest.Must(dismissed.CommitChange(&rpc.ApplyRequest{DismissedHolds: []uint32{0, 1}}))
	restoredTwice := restoreCenter(dismissed, original.Now.Add(time.Hour))
	resumed.RegisterNodes(1)
	resumed.LeadMesh(1, 1)
	resumed.SetClock(103, time.Minute)
	resumed.PublishInterval(1, 1, 103, schemetest.NewSlotRange(0, 5))
	for c, interval := range map[*centertest.Center]uint32{dismissed: 100, restoredTwice: 100, resumed: 103} {
		expected := findSite(c, interval)
		schemetest.Must(c.ImportOutcomes(t.Context(), c.ProposeCommand, c.Store, exportOutcomes(original)))
		if actual := findSite(c, interval); actual != expected {
			t.Errorf("interval %d has the site %v after the import, expected %v", interval, actual, expected)
		}
	}
}

// Roll-ups are final outside the held range.
func TestHeldRangeCoversAHoldOfAnEarlierRelease(t *testing.T) {
	original, backup := newBackedUpCenter()
	publishAtClose(original, 100)
	c := restoreCenter(backup, original.Now)
	c.GetGroup(0).HeldFrom = 0 // Format 3 lacks the field.
	if from, to := c.Ledger().GetState().FindHeldRange(); from != 100 || to <= 100 {
		t.Errorf("the held range is [%d, %d), expected one from interval 100", from, to)
	}
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{DismissedHolds: []uint32{0}}))
	if from, to := c.Ledger().GetState().FindHeldRange(); from != to {
		t.Errorf("the held range is [%d, %d) after the dismissal, expected an empty one", from, to)
	}
}
