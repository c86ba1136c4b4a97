package authority_test

// No applied change returns to the queue, and no renewal or new neighborhood passes the review unmentioned.

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

func TestAppliedRotationDoesNotReturnAfterARenewal(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.proposeRotation("large"))
	f.keepQueue()
	for range 2 {
		f.applyRenewal()
		for _, rosters := range [][]*roster.Roster{f.fleet.Rosters, {f.findRoster("large")}} {
			if queue := f.fleet.Queue.RemoveApplied(rosters); len(queue) > 0 {
				t.Fatalf("the queue is %v, expected nothing", queue)
			}
		}
		f.now = f.now.Add(31 * day)
	}
}

func TestEpochWithEarlierCenterKeysIsNotTheRequestedRotation(t *testing.T) {
	f := newFixture(t)
	signed, _ := f.requireSignature(f.proposeRotation("large"))
	f.rotateCenterKeys()
	now := f.now
	f.proposeRotation("large")
	f.now = now
	f.applySigned(signed)
	if queue := f.plannedQueue.RemoveApplied(f.fleet.Rosters); len(queue) != 1 {
		t.Errorf("the queue is %v, expected the rotation", queue)
	}
}

func TestRenewalWaitsForADrawOnlyIfTheRosterOutlastsThat(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.proposeRotation("large"))
	f.applyProposal(f.proposeRotation("large"))
	f.requireText(f.applyProposal(f.planRenewal(45).Proposal), `that of "large" must be signed between 2030-01-31`)

	options := f.advanceOptions()
	options.ExpiryInterval = options.EffectiveInterval + 14*96
	f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"large"}, options)), "draws:large")
	expiry := f.findRoster("large").ExpiryInterval
	if f.applyExceptionally(f.planRenewal(40).Proposal, "draws:large"); f.findRoster("large").ExpiryInterval <= expiry {
		t.Error("the roster is not renewed")
	}
}

func TestArchiveThatLacksAnyAppliedRosterSignsNothing(t *testing.T) {
	f := newFixture(t)
	path := filepath.Join(f.authorityPath, "archive")
	outdated := schemetest.Must(os.ReadFile(path))
	f.applyChanges("swap,new,,large-1")
	latest := schemetest.Must(os.ReadFile(path))
	proposal := f.proposeRotation("small")
	f.requireSuccess(os.WriteFile(path, outdated, 0o600))
	_, _, err := f.signProposal(proposal)
	f.requireText(err, `neighborhood "large": the center holds version 2, but this archive ends at version 1`)
	f.requireSuccess(os.WriteFile(path, latest, 0o600))
	f.applyProposal(proposal)
}

func TestSummaryNamesEveryNewNeighborhood(t *testing.T) {
	t.Parallel()
	f := newEmptyFixture(t)
	_, diff := f.requireSignature(f.proposeChanges(repeatRow(5, "add,m%d,n%[1]d,,f,s0")...),
		repeatRow(5, "size:n%d")...)
	f.requireText(diff, `installed at homes: 5 ("n0", "n1", "n2", "n3", "n4")`)
}

// No destination has enough of the 12 holders of small to inherit their committee.
func TestHoldersThatAMergeHasScatteredStillCount(t *testing.T) {
	f := newFixture(t)
	var rows []string
	for index := range 12 {
		rows = append(rows, fmt.Sprintf("move,small-%d,d%d", index, index))
		f.applyChanges(repeatRow(60, fmt.Sprintf("add,d%d-%%d,d%[1]d,,f,s0", index))...)
	}
	f.applyProposal(f.proposeChanges(rows...), append(repeatRow(12, "move:d%d"), "closure:small")...)
	f.applyChanges("retire,small-0", "retire,small-1")
	f.requireRefusal(f.proposeChanges("retire,small-2"), "holders:d2")
	f.now = f.now.Add(53 * day)
	f.applyChanges("retire,small-2")
}

func TestBackfillOfAClosureIsADraw(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(46 * day)
	f.applyProposal(f.proposeMerge("", "large"), "closure:large")
	archive := schemetest.Must(authority.ReadFlatArchive(filepath.Join(f.authorityPath, "archive")))
	if draws := archive.Histories[f.findRoster("large").Neighborhood].Draws; len(draws) != 1 {
		t.Errorf("draws are %v, expected that of the backfill", draws)
	}
}
