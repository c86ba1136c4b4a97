package ledger_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// fetchCopies returns every copy for node.
func fetchCopies(c *centertest.Center, node uint32) (copies []*rpc.OutcomeCopy) {
	page := &rpc.CopyPage{HasMore: true, NextCursor: &rpc.CopyCursor{History: c.Ledger().GetState().Metadata.History}}
	for page.HasMore {
		request := rpc.NewPollRequest()
		request.CopyCursor = page.NextCursor
		page = schemetest.Must(c.Exchange(node, request)).CopyPage
		copies = append(copies, page.Copies...)
	}
	return copies
}

func importCopies(t *testing.T, c *centertest.Center, copies ...*rpc.OutcomeCopy) service.CopyImportResult {
	t.Helper()
	return schemetest.Must(c.ImportCopies(t.Context(), c.ProposeCommand, c.Store, copies))
}

func newBackedUpCenter() (original, backup *centertest.Center) {
	original = centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	original.LeadMesh(0, 0)
	return original, centertest.NewCenter(original.Store.Clone())
}

// A fog node deletes the reports upon the response to its Publish, so that response must have the copy.
func TestRestoreKeepsATotalThatNobodyExported(t *testing.T) {
	original, backup := newBackedUpCenter()
	schemetest.Must(original.CommitChange(&rpc.ApplyRequest{
		SiteChanges: []*rpc.SiteChange{{FirstInterval: 100, Feeder: "F1"}},
	}))
	original.SetClock(100, time.Minute)
	freeze, publish := original.BuildInterval(0, 0, 100, schemetest.NewSlotRange(0, 5))
	centertest.RequireOK(original.RunOperation(0, 0, freeze))
	request := original.NewRequest(0, 0, publish)
	request.CopyCursor = &rpc.CopyCursor{History: math.MaxUint64}
	copies := schemetest.Must(original.Exchange(0, request)).GetCopyPage().GetCopies()

	c := restoreCenter(backup, original.Now.Add(time.Minute))
	for _, expectedCount := range []int{1, 0} {
		if result := importCopies(t, c, copies...); result.NewCount != expectedCount || result.Failures != nil {
			t.Fatalf("the import gives %+v, expected %d new outcomes", result, expectedCount)
		}
	}
	if actual, expected := exportOutcomes(c), exportOutcomes(original); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the outcomes are %+v, expected %+v", actual, expected)
	}
	t.Logf("a copy has %d bytes", proto.Size(copies[0]))
	checkReload(t, c)
}

func TestCopiesRestoreExpiredOutcomesOfSeveralPages(t *testing.T) {
	original, backup := newBackedUpCenter()
	publishAtClose(original, 600+deployment.DefaultRetainedIntervals)
	if count := original.ExpireIntervals(); count < 450 {
		t.Fatalf("%d intervals expired, expected at least 450", count)
	}
	c := restoreCenter(backup, original.Now)
	for _, sealed := range fetchCopies(original, 1) {
		importCopies(t, c, sealed)
	}
	if actual, expected := exportOutcomes(c), exportOutcomes(original); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the %d restored outcomes differ from the %d original ones", len(actual), len(expected))
	}
}

func TestFogNodeCanNeitherReadNorAlterACopy(t *testing.T) {
	original, backup := newBackedUpCenter()
	publishAtClose(original, 100)
	if copies := fetchCopies(original, 5); len(copies) != 0 {
		t.Errorf("a node that is no replica gets %d copies, expected none", len(copies))
	}
	sealed, published := fetchCopies(original, 0)[0], exportOutcomes(original)[0].Outcome
	if bytes.Contains(sealed.Ciphertext, binary.BigEndian.AppendUint64(nil, uint64(published.TotalWh))) {
		t.Errorf("the copy contains the total %d Wh", published.TotalWh)
	}
	copies := []*rpc.OutcomeCopy{{Interval: 100, KeySerial: 1, Ciphertext: sealed.Ciphertext}, {}}
	for index := range sealed.Ciphertext {
		altered := proto.CloneOf(sealed)
		altered.Ciphertext[index] ^= 1
		copies = append(copies, altered)
	}
	c := restoreCenter(backup, original.Now)
	if result := importCopies(t, c, append(copies, sealed)...); result.NewCount != 1 ||
		len(result.Failures) != len(copies) {
		t.Errorf("%d outcomes and %d failures, expected 1 and %d", result.NewCount, len(result.Failures), len(copies))
	}
	if result := importCopies(t, backup, sealed); result.NewCount != 0 {
		t.Errorf("a center without a hold imported %d outcomes, expected none", result.NewCount)
	}
}

func TestCopyIsNotImportedUnderAnotherRoster(t *testing.T) {
	original, _ := newBackedUpCenter()
	publishAtClose(original, 100)
	spec := centertest.NewSpec(0, 5)
	spec.Members[4].ID += "-other"
	c := restoreCenter(centertest.NewProvisionedCenter(spec), original.Now)
	if result := importCopies(t, c, fetchCopies(original, 0)...); result.NewCount != 0 || len(result.Failures) != 1 {
		t.Errorf("the import gives %+v, expected only a failure", result)
	}
}

func TestFogNodeGetsOnlyTheCopiesThatItLacks(t *testing.T) {
	c, _ := newBackedUpCenter()
	for _, interval := range []uint32{100, 101, 103} {
		publishAtClose(c, interval)
	}
	request := rpc.NewPollRequest()
	request.CopyInventory = &rpc.CopyInventory{LatestInterval: 103, Stored: map[uint32][]byte{0: {0b0101}}}
	if copies := schemetest.Must(c.Exchange(1, request)).GetMissingCopies().GetCopies(); len(copies) != 1 ||
		copies[0].Interval != 100 {
		t.Errorf("the missing copies are %v, expected that of interval 100", copies)
	}
}

func TestRestoreAsksForTheCopiesOfADismissedHold(t *testing.T) {
	// The later restore abandons interval 100, whose copy lasts for 672 intervals after its late publication.
	for _, stoppedInterval := range []uint32{120, 105 + deployment.DefaultRetainedIntervals} {
		original, backup := newBackedUpCenter()
		original.SetClock(101, time.Minute)
		original = restoreCenter(backup, original.Now)
		schemetest.Must(original.CommitChange(&rpc.ApplyRequest{DismissedHolds: []uint32{0}}))
		backup = centertest.NewCenter(original.Store.Clone())
		original.SetClock(110, time.Minute)
		original.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 5))
		original.SetClock(stoppedInterval, time.Minute)
		c := restoreCenter(backup, original.Now)
		if held := c.Ledger().GetState().FindImportableRange(0, c.Now); held.From > 100 || held.To <= 100 {
			t.Errorf("after a stop at %d, the importable range is %v, expected one with 100", stoppedInterval, held)
		}
		if result := importCopies(t, c, fetchCopies(original, 0)...); result.NewCount != 1 {
			t.Errorf("after a stop at %d, the import gives %+v, expected 1 new outcome", stoppedInterval, result)
		}
	}
}

func TestEmptyFogDiskGetsTheCopyOfARecentlyExpiredOutcome(t *testing.T) {
	const latestInterval = 103 + deployment.DefaultRetainedIntervals
	c, _ := newBackedUpCenter()
	for _, interval := range []uint32{100, 101, latestInterval} {
		publishAtClose(c, interval)
	}
	c.SetClock(latestInterval, 2*time.Minute)
	c.ExpireIntervals()
	request := rpc.NewPollRequest()
	request.CopyInventory = &rpc.CopyInventory{LatestInterval: latestInterval}
	var intervals []uint32
	for _, sealed := range schemetest.Must(c.Exchange(1, request)).GetMissingCopies().GetCopies() {
		intervals = append(intervals, sealed.Interval)
	}
	if expected := []uint32{latestInterval, 103, 102}; !reflect.DeepEqual(intervals, expected) {
		t.Errorf("the missing copies have the intervals %v, expected %v", intervals, expected)
	}
}

func TestRestoreAcrossAResetImportsTheCopiesOfTheRevokedEpoch(t *testing.T) {
	original, _ := newBackedUpCenter()
	spec := centertest.NewSpec(0, 5)
	spec.Epoch, spec.Version, spec.FirstInterval, spec.Members = 2, 2, 103, centertest.NewSpec(7, 5).Members
	schemetest.Must(original.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{original.SignRoster(spec)}}))
	c := centertest.NewCenter(original.Store.Clone())
	publishAtClose(original, 103)

	original.ReplaceCertificate()
	spec.FirstInterval, spec.Members = 110, centertest.NewSpec(0, 5).Members
	reset := &rpc.ApplyRequest{Rosters: [][]byte{original.SignRoster(spec)}}
	schemetest.Must(original.CommitChange(proto.CloneOf(reset)))
	c.Now = original.Now
	schemetest.Must(c.Restore(c.Store, reset, c.Now, c.Now))
	if result := importCopies(t, c, fetchCopies(original, 0)...); result.NewCount != 1 || result.Failures != nil {
		t.Fatalf("the import gives %+v, expected 1 new outcome", result)
	}
	if actual, expected := exportOutcomes(c), exportOutcomes(original); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the outcomes are %+v, expected %+v", actual, expected)
	}
}

func TestCopyIsImportedBeyondTheHoldOfACenterWithSlowClocks(t *testing.T) {
	original, backup := newBackedUpCenter()
	publishAtClose(original, 105)
	c := restoreCenter(backup, backup.Now)
	if held := c.Ledger().GetState().FindImportableRange(0, c.Now); c.GetGroup(0).IsHeld(105) || held.From > 105 ||
		held.To <= 105 {
		t.Errorf("the importable range is %v, expected one with 105, which is not held", held)
	}
	if result := importCopies(t, c, fetchCopies(original, 0)...); result.NewCount != 1 {
		t.Errorf("the import gives %+v, expected 1 new outcome", result)
	}
}

// Only the operator has lost the previous center, which serves the mesh until long after the restore.
func TestHoldLastsUntilAMeshHasLeftThePreviousCenter(t *testing.T) {
	original, backup := newBackedUpCenter()
	c := centertest.NewCenter(backup.Store.Clone())
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
	c.RegisterNodes(5)
	publishAtClose(original, 110)
	c.Now = original.Now
	checkRange := func(stage string) {
		if held := c.Ledger().GetState().FindImportableRange(0, c.Now); held.From > 110 || held.To <= 110 {
			t.Errorf("%s, the importable range is %v, expected one with 110", stage, held)
		}
	}
	c.RegisterNodes(0)
	checkRange("before the first leader")
	c.LeadMesh(0, 0)
	checkRange("after it")
	c.SetClock(120, 0)
	c.RegisterNodes(1)
	c.LeadMesh(0, 1)
	if group := c.GetGroup(0); !group.IsHeld(110) || group.IsHeld(112) {
		t.Errorf("the hold ends at %d, expected at the first leader, after 110", group.HeldBefore)
	}
}

func TestLatestCopyReturnsTheQuarantine(t *testing.T) {
	original, backup := newBackedUpCenter()
	var copies []*rpc.OutcomeCopy
	for slot := range 2 {
		centertest.RequireOK(original.RunOperation(0, 0, &rpc.SetDiagnosis{
			Fence: original.GetMesh(0).Fence, Diagnosis: &rpc.Diagnosis{Epoch: 1, Failed: slotset.New(slot)},
		}))
		publishAtClose(original, 100+uint32(slot))
		copies = append(copies, fetchCopies(original, 0)[slot])
	}
	for _, order := range [][]*rpc.OutcomeCopy{copies, {copies[1], copies[0]}} {
		c := restoreCenter(backup, original.Now)
		importCopies(t, c, order...)
		if actual, expected := c.GetGroup(0).State.FindDiagnosis(1),
			original.GetGroup(0).State.FindDiagnosis(1); !proto.Equal(actual, expected) {
			t.Errorf("the diagnosis is %v, expected %v", actual, expected)
		}
		checkReload(t, c)
	}
}
