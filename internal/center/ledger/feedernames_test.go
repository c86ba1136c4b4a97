package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func findFeederName(c *centertest.Center, neighborhood, interval uint32) string {
	return site.BuildHistory(c.Ledger().GetState().ListSiteChanges(c.GetGroup(neighborhood))).FindSite(interval).Feeder
}

// findLatest returns the value of the highest key of values up to interval. values has the key 0.
func findLatest[T any](values map[uint32]T, interval uint32) T {
	for ; ; interval-- {
		if value, exists := values[interval]; exists {
			return value
		}
	}
}

// The model knows a feeder by its index, so no rename can affect a move in it.
func TestRenamesCommuteWithMovesAndWithdrawals(t *testing.T) {
	for seed := range uint64(20) {
		random, c := rand.New(rand.NewPCG(seed, 0)), centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
		c.LeadMesh(0, 0, 1, 2)
		first := findFeederName(c, 0, 0)
		moves, allNames := map[uint32]int{0: 0}, [][]string{{first}, {"other"}}
		datedNames := []map[uint32]string{{0: first}, {0: "other"}}
		for step, open := 0, uint32(100); step < 60; step++ {
			c.SetClock(open-1, 0)
			feeder, interval, request := random.IntN(2), open+random.Uint32N(3), &rpc.ApplyRequest{}
			name := allNames[feeder][random.IntN(len(allNames[feeder]))]
			switch random.IntN(4) {
			case 0:
				moves[interval] = feeder
				request.SiteChanges = []*rpc.SiteChange{{FirstInterval: interval, Feeder: name}}
			case 1:
				delete(moves, interval)
				request.SiteWithdrawals = []*rpc.SiteWithdrawal{{FirstInterval: interval, Field: "feeder"}}
			case 2:
				newName := fmt.Sprintf("name-%d-%d", feeder, random.IntN(3))
				allNames[feeder], datedNames[feeder][open+1] = append(allNames[feeder], newName), newName
				request.FeederChanges = []*rpc.FeederChange{{Name: name, NewName: newName, RenameInterval: open + 1}}
			default:
				c.SetClock(open, time.Minute)
				c.PublishInterval(0, 0, open, schemetest.NewSlotRange(0, 5))
				open++
			}
			for range 2 { // The second is a retry.
				schemetest.Must(c.CommitChange(request))
			}
			for interval := uint32(100); interval < open+4; interval++ {
				expected := findLatest(datedNames[findLatest(moves, interval)], interval)
				if actual := findFeederName(c, 0, interval); actual != expected {
					t.Fatalf("seed %d, after %v: interval %d has the feeder %q, expected %q",
						seed, request, interval, actual, expected)
				}
			}
		}
	}
}

func TestRatingOfAPlannedFeederAppliesInAnotherLetterCase(t *testing.T) {
	for _, request := range []*rpc.ApplyRequest{
		{SiteChanges: []*rpc.SiteChange{{FirstInterval: 200, Feeder: "planned"}}},
		{Neighborhoods: []*rpc.Neighborhood{{Number: 1, Id: "n1", Feeder: "planned", Mesh: 1}}},
	} {
		c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{
			FeederChanges: []*rpc.FeederChange{newRatingChange("PLANNED", 0, 10)},
		}))
		schemetest.Must(c.CommitChange(request))
		if actual := formatFeeders(c.Ledger().GetState()); actual != "[PLANNED planned] 0:10" {
			t.Errorf("after %v the feeders are %s, expected one with both names and the rating", request, actual)
		}
	}
}

func TestFinalizationDatesTheRenamesOfVersion5(t *testing.T) {
	c := centertest.NewCenterAtVersion(clusterversion.V5, centertest.NewFleet(), centertest.NewSpec(0, 5))
	first := findFeederName(c, 0, 0)
	c.LeadMesh(0, 0, 1, 2)
	c.SetClock(100, time.Minute)
	c.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 5))
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{
		FeederChanges: []*rpc.FeederChange{{Name: first, NewName: "east"}},
		SiteChanges:   []*rpc.SiteChange{{FirstInterval: 102, Feeder: "east"}},
	}))
	c.FinalizeUpgrade()
	if past, next := findFeederName(c, 0, 100), findFeederName(c, 0, 102); past != first || next != "east" {
		t.Errorf("the feeders are %q and %q, expected %q and east", past, next, first)
	}
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{
		SiteChanges: []*rpc.SiteChange{{FirstInterval: 101, Feeder: "other"}},
	}))
	if actual := findFeederName(c, 0, 102); actual != "other" {
		t.Errorf("after the move the feeder is %q, expected other", actual)
	}
}

func TestImportedTotalsKeepTheFeederNamesOfLostRenames(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		original, _ := newBackedUpCenter()
		first := findFeederName(original, 0, 0)
		renameFeeder := func(c *centertest.Center, name string, interval uint32) {
			schemetest.Must(c.CommitChange(&rpc.ApplyRequest{
				FeederChanges: []*rpc.FeederChange{{Name: first, NewName: name, RenameInterval: interval}},
			}))
		}
		renameFeeder(original, "harbor", 101)
		publishAtClose(original, 100)
		backup := centertest.NewCenter(original.Store.Clone())
		renameFeeder(original, first, 102)
		for interval := uint32(101); interval <= 103; interval++ {
			publishAtClose(original, interval)
		}
		c, expected := restoreCenter(backup, original.Now), []string{first, "harbor", first, first, "harbor", "harbor"}
		if isRepeated {
			renameFeeder(c, first, 105)
			expected[5] = first
		}
		importCopies(t, c, fetchCopies(original, 0)...)
		for offset, name := range expected {
			if actual := findFeederName(c, 0, 100+uint32(offset)); actual != name {
				t.Errorf("interval %d has the feeder %q, expected %q", 100+offset, actual, name)
			}
		}
	}
}
