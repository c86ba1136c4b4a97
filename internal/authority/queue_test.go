package authority_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func (f *fixture) requireSignature(
	proposal *enrollmentpb.RosterProposal, exceptions ...string,
) (*enrollmentpb.SignedRosters, string) {
	f.Helper()
	signed, diff, err := f.signProposal(proposal, exceptions...)
	f.requireSuccess(err)
	return signed, diff
}

// requireMembers checks the latest roster of a neighborhood.
func (f *fixture) requireMembers(neighborhoodID string, expectedCount int, expectedIDs ...string) {
	f.Helper()
	members := f.findRoster(neighborhoodID).ListRemainingMembers()
	missingIDs := slices.DeleteFunc(expectedIDs, func(id string) bool {
		return slices.ContainsFunc(members, func(member roster.Member) bool { return member.ID == id })
	})
	if len(members) != expectedCount || len(missingIDs) > 0 {
		f.Errorf("%s has %d meters and lacks %v, expected %d", neighborhoodID, len(members), missingIDs, expectedCount)
	}
}

// In "large" the changes are amendments, and in "small" each needs an epoch.
func TestOutstandingChangesApplyInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.now, f.extraLead = f.now.Add(20*day), 3*day
			proposals := []*enrollmentpb.RosterProposal{f.planRenewal(40).Proposal}
			for _, rows := range [][]string{
				{"swap,a,,large-1", "swap,b,,small-1"}, {"swap,c,,large-2", "swap,d,,small-2"},
				{"add,e,large", "retire,large-3", "add,f,small"},
			} {
				f.extraLead = day + time.Duration(random.IntN(48))*time.Hour
				proposals = append(proposals, f.proposeChanges(rows...))
			}
			var files []*enrollmentpb.SignedRosters
			for _, index := range random.Perm(len(proposals)) {
				signed, _ := f.requireSignature(proposals[index])
				if files = append(files, signed); random.IntN(3) == 0 {
					f.applySigned(signed)
				}
			}
			for _, index := range random.Perm(len(files)) {
				f.applySigned(files[index])
			}
			f.requireMembers("large", 200, "a", "c", "e")
			f.requireMembers("small", 13, "b", "d", "f")
			if firstInterval := f.findRoster("large").FirstInterval; f.findRoster("large").Epoch != 2 ||
				firstInterval < f.options.PlannedInterval+9*96 {
				t.Errorf("the latest epoch of large starts at interval %d, expected the renewal", firstInterval)
			}
		})
	}
}

func TestChangeNeedsNoFreshKeysBesideAScheduledRotation(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.planRenewal(40).Proposal)
	scheduled := f.findRoster("small")
	f.darkIDs, f.extraLead = repeatRow(12, "small-%d"), day // They have yet to install the rotation.
	f.requireText(f.applyChanges("swap,a,,small-1"), "without an epoch key: 0")
	f.requireText(f.applyChanges("add,b,small"), "starts epoch 4")
	if next := f.findRoster("small"); next.Members[0].EpochKey != scheduled.Members[0].EpochKey ||
		next.ExpiryInterval >= f.options.ExpiryInterval {
		t.Errorf("the epoch expires at %d, expected the scheduled keys and their earlier expiry", next.ExpiryInterval)
	}
}

func TestProposalsWaitForAnAbsentSigner(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(50, "add,third-%d,third,,f,s2")...)
	f.extraLead = 2 * day
	proposals := []*enrollmentpb.RosterProposal{
		f.proposeChanges("swap,a,,large-1"), f.proposeChanges("move,large-2,third"), f.proposeChanges("add,b,small"),
	}
	f.now = f.now.Add(21 * day)
	var files []*enrollmentpb.SignedRosters
	for _, proposal := range proposals {
		signed, diff := f.requireSignature(proposal, "move:third")
		f.requireText(diff, "takes effect later than proposed")
		files = append(files, signed)
	}
	f.now = f.now.Add(day)
	for _, signed := range slices.Backward(files) {
		f.applySigned(signed)
	}
	f.requireMembers("large", 199, "a")
	f.requireMembers("third", 51, "large-2")
	f.requireMembers("small", 13, "b")
}

func TestChangeWaitsForTheFirstRoster(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeChanges, repeatRow(50, "add,third-%d,third,,f,s2")...))
	f.requireText(f.applyChanges("add,early,third"), "takes effect later than proposed")
	f.requireMembers("third", 51, "early")
}

func TestBothSidesOfAMoveArePostponed(t *testing.T) {
	f := newFixture(t)
	later, move := f.scheduleLater(f.proposeChanges, "add,a,small"), f.proposeChanges("move,large-1,small")
	f.requireSignature(later)
	f.applyExceptionally(move, "move:small")
	until, from := f.findRoster("large").Members[1].Until, f.findRoster("small").FirstInterval
	if until != later.EffectiveInterval || from != until {
		t.Errorf("the meter leaves at %d and joins at %d, expected %d", until, from, later.EffectiveInterval)
	}
}

func TestAbandonedChangeIsCarriedByTheNextRoster(t *testing.T) {
	f := newFixture(t)
	abandoned, _ := f.requireSignature(f.proposeChanges("swap,a,,large-1"))
	f.now, f.extraLead = f.now.Add(day), day
	first, second := f.proposeChanges("swap,b,,large-2"), f.proposeChanges("swap,a,,large-1", "add,c,large")
	replacement, diff := f.requireSignature(first)
	f.requireText(diff, "version 3 starts epoch 2 (version 2 was never applied)")
	f.requireText(diff, "without an epoch key: 0")
	f.requireText(diff, `did not apply in time: 1 ("large")`)
	f.requireText(f.applyProposal(second), "version 4 amends epoch 2")
	f.applySigned(replacement)
	f.applySigned(abandoned)
	f.requireMembers("large", 201, "a", "b", "c")
}

func TestRepeatedAndContradictoryChanges(t *testing.T) {
	f := newFixture(t)
	f.extraLead = 2 * day
	swap, again := f.proposeChanges("swap,a,,large-1"), f.proposeChanges("swap,a,,large-1")
	for expected, proposal := range map[string]*enrollmentpb.RosterProposal{
		`"b" cannot replace "large-1"`:    f.proposeChanges("swap,b,,large-1"),
		"in a signed roster with another": f.proposeChanges("add,a,large"),
	} {
		f.requireSignature(swap)
		_, _, err := f.signProposal(proposal)
		f.requireText(err, expected)
	}
	f.requireText(f.applyProposal(again), "already signed suffice: 1")
	f.requireMembers("large", 200, "a")

	closure, join := f.proposeMerge("", "small"), f.proposeChanges("add,c,small")
	f.requireSignature(closure, "closure:small")
	_, _, err := f.signProposal(join)
	f.requireText(err, "a signed roster closes the neighborhood")
}

func TestChangeKeepsAnUnappliedScheme(t *testing.T) {
	f := newFixture(t)
	f.fleet.Deployment.CenterPaillierKey, _ = schemetest.PaillierKeys()
	f.fleet.Deployment.PreviousCenterKeys = make([]deployment.PreviousCenterKeys, 1)
	f.extraLead, f.options.Scheme = day, new(scheme.Paillier)
	f.requireSignature(f.proposeRotation("large"))
	f.options.Scheme = nil
	f.requireText(f.applyChanges("add,a,large"), "amends epoch 2")
}

func TestConcurrentNeighborhoodsGetTheirOwnNumbers(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	ash, birch := f.proposeChanges(repeatRow(50, "add,a%d,ash,,f,s0")...), f.proposeChanges("add,b,birch,,f,s0")
	moreAsh := f.proposeChanges("add,c,ash,,f,s0")
	f.applyProposal(birch, "size:birch")
	f.requireSignature(ash)
	f.applyProposal(moreAsh)
	f.requireMembers("ash", 51, "c")
	f.requireMembers("birch", 1)
}

func TestRepeatedSignatureWritesTheArchiveAgain(t *testing.T) {
	f := newFixture(t)
	proposal, path := f.proposeChanges("add,a,large"), filepath.Join(f.authorityPath, "archive")
	f.requireSignature(proposal)
	before := schemetest.Must(os.Stat(path))
	if f.requireSignature(proposal); os.SameFile(before, schemetest.Must(os.Stat(path))) {
		t.Error("the signature left although the first write of the archive may not be durable")
	}
}

func TestPlannerRefusesWhatTheAuthorityWould(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeChanges, "add,later,small"))
	checkWithArchive := func(proposal *enrollmentpb.RosterProposal) ([]authority.Violation, error) {
		check := authority.Check{ArchivePath: filepath.Join(f.authorityPath, "archive"), Now: f.now}
		return check.ReviewProposal(proposal)
	}
	_, err := f.newCheck().ReviewProposal(f.proposeChanges("swap,a,,small-1"))
	f.requireText(err, "--cancel-scheduled")
	violations, err := f.newCheck().ReviewProposal(f.proposeChanges(f.listSwaps(7, true)...))
	f.requireSuccess(err)
	f.requireText(violations, "holders:large")
	f.darkIDs = repeatRow(30, "large-%d")
	_, err = f.newCheck().ReviewProposal(f.proposeChanges(repeatRow(11, "add,b%d,large")...))
	f.requireText(err, roster.ErrTooFewKeys.Error())

	_, err = checkWithArchive(f.proposeChanges("add,fake,large"))
	f.requireText(err, "no manufacturer has registered")
	f.darkIDs = nil
	f.applyChanges("retire,large-1")
	violations, err = checkWithArchive(f.proposeChanges("add,large-1,large"))
	f.requireSuccess(err)
	f.requireText(violations, "retired:large")
}
