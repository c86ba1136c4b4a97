package ledger_test

import (
	"errors"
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

func TestHoldEndsAfterFastClocksAreCorrected(t *testing.T) {
	knownbug.Expect(t, "restore-holds-future-intervals", "interval 200 is held", func() error {
		if restoreUnderFastClocks().GetGroup(0).IsHeld(200) {
			return errors.New("interval 200 is held")
		}
		return nil
	})
}
