package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestRestoreRevokesEveryToken(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Tokens: []*rpc.Token{{Name: "billing", Hash: make([]byte, 32)}}}))
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
	if tokens := c.Ledger().GetState().Tokens; len(tokens) != 0 {
		t.Errorf("tokens after the restore are %v, expected none", tokens)
	}
	checkReload(t, c)
}

func TestEachRestoreOfABackupHasItsOwnHistory(t *testing.T) {
	backup := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	var previous uint64
	for delay := range 3 {
		c := centertest.NewCenter(backup.Store.Clone())
		c.Now = c.Now.Add(time.Duration(delay) * time.Second)
		schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, backup.Now, c.Now))
		c.RegisterNodes(0)
		if history := c.Ledger().GetState().Metadata.History; history <= previous {
			t.Errorf("restore %d has the history %d, expected more than %d", delay, history, previous)
		}
		previous = c.Incarnations[0]
		checkReload(t, c)
	}
}

// Meters sync when the route version changes modulo 256, whichever one they hold.
func TestRouteVersionRisesAgainAfterARestore(t *testing.T) {
	backup := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	c := restoreCenter(backup, backup.Now)
	first := c.GetGroup(0).RouteVersion
	for offset, expectedRise := range []uint32{0, 1, 1} {
		publishAtClose(c, centertest.FirstInterval+uint32(offset))
		if rise := c.GetGroup(0).RouteVersion - first; rise != expectedRise {
			t.Errorf("the route version rose by %d after %d totals, expected %d", rise, offset+1, expectedRise)
		}
	}
}

func TestRestoredResetWithholdsNoFrozenTotal(t *testing.T) {
	spec := centertest.NewSpec(0, 5)
	c := centertest.NewProvisionedCenter(spec)
	c.LeadMesh(0, 0)
	c.SetClock(100, time.Minute)
	freeze, _ := c.BuildInterval(0, 0, 100, schemetest.NewSlotRange(0, 5))
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	c.ReplaceCertificate()
	spec.FirstInterval = 110
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}, c.Now, c.Now))
	if count := c.Ledger().GetState().CountOutcomes(); count != 0 {
		t.Errorf("the restore signed %d outcomes, expected none", count)
	}
}

// No fog node with a copy of the outcome returns in time, and another one still has the reports.
func TestTotalThatIsPublishedBeforeItsImportKeepsItsFeeder(t *testing.T) {
	original := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	original.LeadMesh(0, 0)
	backup := centertest.NewCenter(original.Store.Clone())
	schemetest.Must(original.CommitChange(&rpc.ApplyRequest{
		SiteChanges: []*rpc.SiteChange{{FirstInterval: 100, Feeder: "F1"}},
	}))
	publishAtClose(original, 100)
	c := restoreCenter(backup, original.Now)
	c.SetClock(105, time.Minute)
	c.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 5))
	schemetest.Must(c.ImportOutcomes(t.Context(), c.ProposeCommand, c.Store, exportOutcomes(original)))
	knownbug.Expect(t, "late-import-keeps-backup-feeder", `expected "F1"`, func() error {
		if actual, expected := findSite(c, 100).Feeder, findSite(original, 100).Feeder; actual != expected {
			return fmt.Errorf("the feeder is %q, expected %q", actual, expected)
		}
		return nil
	})
}

// restoreUnderFastClocks returns a restored center whose clocks were 1,000 intervals ahead at its first command only.
func restoreUnderFastClocks() *centertest.Center {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	c.SetClock(100, time.Minute)
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
	c.SetClock(1100, 0)
	c.RegisterNodes(0)
	c.SetClock(101, 0)
	c.LeadMesh(0, 0)
	return c
}

func TestImportPhaseEndsAfterFastClocksAreCorrected(t *testing.T) {
	c := restoreUnderFastClocks()
	c.SetClock(105, time.Minute)
	c.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 5))
	if phase := c.Ledger().GetState().GetRestorePhase(c.Now); phase != ledger.PhaseServing {
		t.Errorf("the phase is %s, expected serving", phase)
	}
}

// The term has begun at the close of interval 101, so the previous center may have settled that one.
func TestHoldEndsAfterFastClocksAreCorrected(t *testing.T) {
	for _, r := range []struct {
		name                          string
		centerInterval, meterInterval uint32
		expectedEnd                   uint32
	}{
		{"right clocks", 105, 105, 102},
		{"slow meters", 105, 50, 102},
		{"fast meters", 105, 205, 202},
		{"meters beyond the hold", 105, 2000, 1101},
		{"a center that is still fast", 1200, 105, 1101},
	} {
		c := restoreUnderFastClocks()
		c.SetClock(r.centerInterval, time.Minute)
		timing, count := c.Deployment.Timing, &rpc.Count{Interval: 104, Epoch: 1, Fence: c.GetMesh(0).Fence}
		if centertest.RequireOK(c.RunOperation(0, 0, count)); !c.GetGroup(0).IsHeld(1100) {
			t.Fatalf("%s: the hold has ended without the meters' time", r.name)
		}
		count.Interval, count.TermStart = 103, &rpc.TermStart{
			MeterUnixMs: timing.CloseTime(r.meterInterval - 4).UnixMilli(),
			AgeMs:       (4*timing.Interval + time.Minute).Milliseconds(),
		}
		centertest.RequireOK(c.RunOperation(0, 0, count))
		group := c.GetGroup(0)
		if isWithheld := len(group.ListProvisional(105)) == 2; group.HeldBefore != r.expectedEnd ||
			isWithheld != (r.expectedEnd == 102) {
			t.Errorf("%s: the hold ends at %d with the provisional totals %v, expected at %d", r.name,
				group.HeldBefore, group.ListProvisional(105), r.expectedEnd)
		}
	}
}
