package authority_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func (f *fixture) requireNotApplied(proposal *enrollmentpb.RosterProposal) {
	f.Helper()
	if _, _, err := f.signProposal(proposal); !errors.Is(err, enrollmentpb.ErrNotApplied) {
		f.Fatalf("error is %v, expected ErrNotApplied", err)
	}
}

// missChange signs rows, keeps them in the queue, and lets the time for their file pass.
func (f *fixture) missChange(rows ...string) *enrollmentpb.SignedRosters {
	f.Helper()
	signed, _ := f.requireSignature(f.proposeChanges(rows...))
	f.keepQueue()
	f.now = f.now.Add(2 * day)
	f.requireText(f.tryApply(signed), "the earliest interval that can change")
	return signed
}

func TestProposalMustFollowTheLastSignedRoster(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	first, second := f.proposeChanges("swap,a,,large-1"), f.proposeChanges("swap,b,,large-2")
	other := f.proposeChanges("add,c,small")
	signed, _ := f.requireSignature(first)
	f.requireNotApplied(second)
	f.applyProposal(other)
	f.applySigned(signed)
	f.requireNotApplied(second)
	f.applyChanges("swap,b,,large-2")
	f.applySigned(signed)
	f.requireMembers("large", 200, "a", "b")
}

func TestOneProposalHasTheWaitingOperationsAndTheRenewals(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(20 * day)
	for _, rows := range [][]string{
		{"swap,a,,large-1", "swap,b,,small-1"}, {"swap,c,,a", "add,d,small"}, {"swap,b,,small-1"},
	} {
		f.proposeChanges(rows...)
		f.keepQueue()
	}
	_, err := f.planChanges("swap,e,,large-1")
	f.requireText(err, `"large-1" is already removed by a waiting change`)
	diff := f.applyProposal(f.getProposal(f.planRenewal(40), nil))
	f.requireText(diff, `"large": version 2 amends epoch 1`)
	f.requireText(diff, `"large": version 3 starts epoch 2 (renewal)`)
	f.requireMembers("large", 200, "c")
	f.requireMembers("small", 13, "b", "d")
	if first := f.findRoster("large").FirstInterval; first < f.options.PlannedInterval+9*96 {
		t.Errorf("the latest epoch of large starts at interval %d, expected its turn", first)
	}
	if remaining := f.fleet.Queue.RemoveApplied(f.fleet.Rosters); len(remaining) > 0 {
		t.Errorf("the queue still has %v", remaining)
	}
}

func TestQueueKeepsWhatAnEarlierFileLacks(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	signed, _ := f.requireSignature(f.proposeChanges("add,a,large", "add,b,large"))
	f.keepQueue()
	f.proposeChanges("retire,a", "retire,large-1")
	f.keepQueue()
	f.proposeRotation("small")
	f.keepQueue()
	f.applySigned(signed)
	f.applyProposal(f.planRenewal(0).Proposal)
	f.requireMembers("large", 200, "b")
	if remaining := f.fleet.Queue.RemoveApplied(f.fleet.Rosters); len(remaining) > 0 ||
		f.findRoster("small").Epoch != 2 {
		t.Errorf("the queue still has %v", remaining)
	}
}

func TestScheduledRenewalIsNotTakenForAWaitingRotation(t *testing.T) {
	f := newFixture(t)
	renewal, _ := f.requireSignature(f.planRenewal(40).Proposal)
	f.proposeRotation("small")
	f.keepQueue()
	f.applySigned(renewal)
	f.requireText(f.applyProposal(f.planRenewal(0).Proposal), "(rotation)")
}

func TestWithdrawalRemovesBothSidesOfAMove(t *testing.T) {
	f := newMoveFixture(t)
	f.proposeChanges("move,third-1,split,,f,s0", "add,a,small")
	f.requireText(f.plannedQueue.CheckNameUnused("split"), "a waiting change creates")
	f.requireSuccess(f.plannedQueue.CheckNameUnused("third"))
	_, err := f.plannedQueue.Withdraw([]string{"large"})
	f.requireText(err, "has no waiting change")
	f.requireSuccess(schemetest.Must(f.plannedQueue.Withdraw([]string{"third"})).WriteFile(f.authorityPath))
	if queue := schemetest.Must(enrollment.ReadQueue(f.authorityPath)); len(queue) != 1 ||
		queue[0].Operations.NeighborhoodId != "small" {
		t.Errorf("the queue is %v, expected only the change of small", queue)
	}
}

func (f *fixture) enableCheck(archivePath string) {
	f.fleet.ReviewProposal = func(proposal *enrollmentpb.RosterProposal, rosters []*roster.Roster) ([]string, error) {
		check := &authority.Check{ArchivePath: archivePath, Now: f.now}
		defer check.Close()
		return check.ReviewProposal(proposal, rosters)
	}
}

func TestWaitingChangeBlocksNoOtherChangeOrRenewal(t *testing.T) {
	f := newMoveFixture(t)
	f.proposeChanges("add,fake,large", "move,third-1,large")
	f.keepQueue()
	f.enableCheck(filepath.Join(f.authorityPath, "archive"))
	_, err := f.planChanges("retire,third-2")
	f.requireText(err, "no manufacturer has registered")
	f.requireText(err, "fogsum roster withdraw")
	f.applyChanges("add,a,small")
	plan := f.planRenewal(45)
	f.requireText(plan.Warnings, `the waiting change is postponed: neighborhood "large"`)
	f.requireText(f.applyProposal(plan.Proposal), "Rosters: 3 (amendments: 0, new epochs: 3)")
	f.requireOneNeighborhood("third-1", "third")
}

func TestPlannerRefusesWhatTheAuthorityWould(t *testing.T) {
	f := newFixture(t)
	f.enableCheck("")
	f.requireText(schemetest.Must(f.planChanges(f.listSwaps(7, true)...)).Warnings, "holders:large")
	f.darkIDs = repeatRow(30, "large-%d")
	_, err := f.planChanges(repeatRow(11, "add,b%d,large")...)
	f.requireText(err, roster.ErrTooFewKeys.Error())

	f.darkIDs = nil
	f.enableCheck(filepath.Join(f.authorityPath, "archive"))
	f.applyChanges("retire,large-1")
	f.requireText(schemetest.Must(f.planChanges("add,large-1,large")).Warnings, "retired:large")
	f.missChange("add,c,small")
	plan := schemetest.Must(f.planChanges("add,d,small"))
	f.requireText(plan.Warnings, "run fogsum roster supersede")
	f.fleet.Queue = plan.Queue
	f.applyProposal(f.proposeSupersede())
	f.requireMembers("small", 14, "c", "d")
}

func TestChangeStartsAtTheSigningPlusItsNotice(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		isRelative          bool
		delay, expectedLead time.Duration
	}{{true, time.Hour, day}, {false, time.Hour, 23 * time.Hour}, {true, 21 * day, day}, {false, 21 * day, day}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f := newFixture(t)
			f.extraLead, f.options.IsRelative = 22*time.Hour, c.isRelative
			proposal := f.proposeChanges("retire,large-1")
			f.now = f.now.Add(c.delay)
			f.applyProposal(proposal)
			expected := f.fleet.Deployment.Timing.IntervalAt(f.now.Add(c.expectedLead))
			if until := f.findRoster("large").Members[1].Until; until != expected {
				t.Errorf("the meter leaves at interval %d, expected %d", until, expected)
			}
		})
	}
}

func TestBothSidesOfAMoveWaitForAnEarlierChange(t *testing.T) {
	f := newMoveFixture(t)
	f.applyChanges("add,a,third")
	expected := f.options.EffectiveInterval
	f.extraLead = 0
	f.requireText(f.applyChanges("move,large-1,third", "add,b,small"), "waits for an earlier one: 2")
	until, from := f.findRoster("large").Members[1].Until, f.findRoster("third").Members[61].From
	if until != expected || from != expected || f.findRoster("small").FirstInterval != f.options.EffectiveInterval {
		t.Errorf("the meter leaves at %d and joins at %d, expected %d", until, from, expected)
	}
}

func TestOmittingADestinationRetiresNoMeter(t *testing.T) {
	f := newMoveFixture(t)
	f.omittedIDs = []string{"large"}
	_, _, err := f.signProposal(f.proposeChanges("move,third-1,large"))
	f.requireText(err, "omit both")
}

func TestChangeNeedsNoFreshKeysBesideAScheduledRenewal(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.planRenewal(40).Proposal)
	scheduled := f.findRoster("small")
	f.darkIDs, f.extraLead = repeatRow(12, "small-%d"), day // They have yet to install the renewal.
	f.requireText(f.applyChanges("swap,a,,small-1", "swap,c,,large-1"), "without an epoch key: 0")
	f.requireText(f.applyChanges("add,b,small"), "starts epoch 4")
	if next := f.findRoster("small"); next.Members[0].EpochKey != scheduled.Members[0].EpochKey ||
		next.ExpiryInterval >= f.options.ExpiryInterval {
		t.Errorf("the epoch expires at %d, expected the scheduled keys and their earlier expiry", next.ExpiryInterval)
	}
	if schedule := f.findSchedule("large"); len(schedule) != 2 || schedule[0].Members[1].Until == 0 {
		t.Errorf("large has %d epochs, expected an amendment of the current and of the scheduled one", len(schedule))
	}
}

func TestSigningAgainGivesTheSameFile(t *testing.T) {
	f := newMoveFixture(t)
	f.now = f.now.Add(46 * day)
	proposal, path := f.proposeChanges("move,third-1,large", "add,a,small"), filepath.Join(f.authorityPath, "archive")
	first, _ := f.requireSignature(proposal)
	before := schemetest.Must(os.Stat(path))
	f.now = f.now.Add(time.Hour)
	if second, _ := f.requireSignature(proposal); !proto.Equal(first, second) {
		t.Error("one proposal gave two different files")
	}
	if os.SameFile(before, schemetest.Must(os.Stat(path))) {
		t.Error("the signature left although the first write of the archive may not be durable")
	}
	f.applyProposal(f.proposeSupersede("large", "small", "third"))
	_, _, err := f.signProposal(proposal)
	f.requireText(err, "already signed")
}

func TestSupersedeCarriesEverySignedChange(t *testing.T) {
	f := newFixture(t)
	f.fleet.Deployment.CenterPaillierKey, _ = schemetest.PaillierKeys()
	f.fleet.Deployment.PreviousCenterKeys = make([]deployment.PreviousCenterKeys, 1)
	f.options.Scheme = new(scheme.Paillier)
	f.proposeRotation("large")
	f.keepQueue()
	f.options.Scheme = nil
	missed := f.missChange("swap,a,,large-1")
	f.fleet.Queue = nil
	f.requireNotApplied(f.proposeChanges("swap,b,,large-2"))
	f.keepQueue()
	diff := f.applyProposal(f.proposeSupersede("small"))
	f.requireText(diff, "version 3 starts epoch 3 (it supersedes version 2)")
	f.requireText(diff, "without an epoch key: 0")
	f.requireText(diff, "already signed suffice: 1")
	f.applySigned(missed)
	if f.requireMembers("large", 200, "a", "b"); f.findRoster("large").Scheme != scheme.Paillier {
		t.Error("the scheme of the missed file is lost")
	}
}

func TestSupersedeRestoresNoRetiredMeter(t *testing.T) {
	f := newFixture(t)
	f.missChange("retire,large-1")
	f.proposeChanges("add,large-1,large")
	f.keepQueue()
	f.applyExceptionally(f.proposeSupersede(), "retired:large")
	f.requireMembers("large", 200, "large-1")
}

func TestCenterAcceptsASupersedingFileWhetherOrNotItHasTheEarlierOne(t *testing.T) {
	t.Parallel()
	for name, rows := range map[string][]string{
		"move": {"move,third-1,large"}, "merge": repeatRow(60, "move,third-%d,large"),
		"split": repeatRow(6, "move,third-%d,split,,f,s0"),
	} {
		for _, order := range [][]int{{0, 1}, {1, 0}, {1}} {
			t.Run(fmt.Sprint(name, order), func(t *testing.T) {
				f := newMoveFixture(t)
				first, _ := f.requireSignature(f.proposeChanges(rows...))
				f.keepQueue()
				second, _ := f.requireSignature(f.proposeSupersede())
				expectedID := map[string]string{"move": "large", "merge": "large", "split": "split"}[name]
				for _, index := range order {
					f.applySigned([]*enrollmentpb.SignedRosters{first, second}[index])
					f.requireOneNeighborhood("third-1", expectedID)
				}
				f.applyProposal(f.proposeChanges("add,next,"+expectedID), "size:"+expectedID)
			})
		}
	}
}

func TestSupersedeNeedsBothSidesOfAMissedMove(t *testing.T) {
	f := newMoveFixture(t)
	f.missChange("move,third-1,large")
	f.fleet.Queue = nil
	for attempt := range 2 { // The first superseding file is missed too.
		for _, id := range []string{"large", "third"} {
			_, _, err := f.signProposal(f.proposeSupersede(id))
			f.requireText(err, "name both neighborhoods")
		}
		signed, _ := f.requireSignature(f.proposeSupersede("large", "third"), "draws:third")
		if attempt == 1 {
			f.applySigned(signed)
		}
	}
	f.requireOneNeighborhood("third-1", "large")
	f.missChange("add,a,third")
	f.applyProposal(f.proposeSupersede(), "draws:third")
}

func TestMissedSplitWithoutItsRowsNamesTheRemedy(t *testing.T) {
	f := newMoveFixture(t)
	rows := repeatRow(6, "move,third-%d,split,,f,s0")
	f.requireSignature(f.proposeChanges(rows...))
	signed, _ := f.requireSignature(f.proposeSupersede("third", "split"))
	f.requireText(f.tryApply(signed), "plan its rows again")
	f.proposeChanges(rows...)
	f.keepQueue()
	f.applyProposal(f.proposeSupersede())
	f.requireOneNeighborhood("third-1", "split")
}

func TestMissedSplitCanBeUndone(t *testing.T) {
	f := newMoveFixture(t)
	missed := f.missChange(repeatRow(6, "move,third-%d,split,,f,s0")...)
	f.proposeChanges(repeatRow(6, "move,third-%d,third")...)
	f.keepQueue()
	signed, _ := f.requireSignature(f.proposeSupersede(), "closure:split")
	f.applySigned(signed)
	f.applySigned(missed)
	f.requireOneNeighborhood("third-1", "third")
	f.applyProposal(f.planRenewal(45).Proposal, "draws:third")
}

func TestMissedRenewalsKeepTheirTurns(t *testing.T) {
	f := newFixture(t)
	missed, _ := f.requireSignature(f.planRenewal(40).Proposal)
	f.now = f.now.Add(5 * day)
	f.applyProposal(f.getProposal(enrollment.PlanSupersede(f.fleet, nil, 1<<31, f.advanceOptions())))
	for _, entry := range missed.Rosters {
		expected := schemetest.Must(roster.Parse(entry.Roster))
		if r := f.findRoster(expected.NeighborhoodID); r.Epoch != 3 || r.FirstInterval != expected.FirstInterval {
			t.Errorf("epoch %d of %s starts at interval %d, expected epoch 3 at %d",
				r.Epoch, r.NeighborhoodID, r.FirstInterval, expected.FirstInterval)
		}
	}
	f.requireText(f.applyChanges("swap,a,,large-1"), "amends epoch 1")
}

func TestRostersOfAClockThatWasAheadAreSuperseded(t *testing.T) {
	f := newFixture(t)
	renewal, now := f.planRenewal(60).Proposal, f.now
	f.now = now.Add(61 * day)
	f.requireSignature(renewal)
	f.now = now
	f.applyProposal(f.getProposal(enrollment.PlanSupersede(f.fleet, nil, 1<<31, f.advanceOptions())))
	for _, r := range f.fleet.Rosters {
		if r.IsIssuedAhead(f.options.PlannedInterval) || r.FirstInterval > f.options.EffectiveInterval {
			t.Errorf("version %d of %s is issued in %d and starts in %d, expected at most %d",
				r.Version, r.NeighborhoodID, r.IssuedInterval, r.FirstInterval, f.options.EffectiveInterval)
		}
	}
	f.applyChanges("add,a,large")
}

func TestNeighborhoodsThatArePlannedApartGetTheirOwnNumbers(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	ash, birch := f.proposeChanges(repeatRow(50, "add,a%d,ash,,f,s0")...), f.proposeChanges("add,b,birch,,f,s0")
	f.applyProposal(birch, "size:birch")
	signed, _ := f.requireSignature(ash)
	f.applySigned(signed)
	f.requireMembers("ash", 50)
	f.requireMembers("birch", 1)
}

func TestMergeCanBeUndoneUntilItTakesEffect(t *testing.T) {
	f := newMoveFixture(t)
	f.applyProposal(f.proposeMerge("large", "third"))
	f.extraLead, f.standingExceptions = 0, []string{"holders:large", "holders:third"}
	f.applyExceptionally(f.proposeChanges(repeatRow(60, "move,third-%d,third")...), "move:third", "peers:third")
	f.requireOneNeighborhood("third-1", "third")
}

func TestClosedNeighborhoodStaysClosed(t *testing.T) {
	f := newFixture(t)
	// Its meters are gone, and its roster has expired.
	f.darkIDs, f.now = repeatRow(12, "small-%d"), f.now.Add(roster.MaxEpochLength)
	f.requireRefusal(f.proposeMerge("", "small"), "closure:small")
	f.now = f.now.Add(7 * day)
	f.requireText(f.applyProposal(f.proposeMerge("", "small")), `Neighborhoods that close: 1 ("small")`)
	_, _, err := f.signProposal(f.proposeChanges("add,new,small"))
	f.requireText(err, "it is closed")
	f.requireRefusal(f.proposeChanges("add,small-0,large"), "retired:large", "move:large")
	for _, proposed := range slices.Concat(f.planRenewal(90).Proposal.Rosters, f.proposeRotation().Rosters) {
		f.requireText(proposed.NeighborhoodId, "large")
	}
}

func TestScheduledMoveComesForwardOnlyWithBothSides(t *testing.T) {
	f := newMoveFixture(t)
	f.scheduleChange(30, f.proposeChanges, []string{"move,third-1,large"})
	_, _, err := f.signProposal(f.proposeChanges("retire,large-9"))
	f.requireText(err, "brings the scheduled one forward")
	_, _, err = f.signProposal(f.proposeSupersede("large"))
	f.requireText(err, "name both neighborhoods")
	f.options.SupersedesAll = true
	_, _, err = f.signProposal(f.proposeSupersede("third"))
	f.requireText(err, "name both neighborhoods")
	f.requireText(f.applyProposal(f.proposeSupersede("large", "third")), "is brought forward: 2")
	f.requireOneNeighborhood("third-1", "large")
	f.applyChanges("retire,large-9")
}

func TestSupersedingAnotherFileBringsNoChangeForward(t *testing.T) {
	f := newFixture(t)
	f.scheduleChange(30, f.proposeChanges, []string{"retire,large-1"})
	expected := f.options.EffectiveInterval
	f.missChange("add,a,small")
	f.options.SupersedesAll = true
	f.applyProposal(f.getProposal(enrollment.PlanSupersede(f.fleet, nil, 1<<31, f.advanceOptions())))
	if actual := f.findSchedule("large").FindNextChange(f.options.PlannedInterval); actual != expected {
		t.Errorf("the meter leaves at interval %d, expected %d", actual, expected)
	}
}

func TestSecondMoveComesForwardOnlyAfterTheExpiryOfTheFirstSource(t *testing.T) {
	f := newMoveFixture(t)
	f.applyChanges("move,third-1,large")
	f.now = f.now.Add(20 * day)
	f.applyProposal(f.proposeRotation("large", "small"))
	f.scheduleChange(30, f.proposeChanges, []string{"move,third-1,small"}, "move:small")
	f.requireRefusal(f.proposeSupersede("large", "small"), "overlap:small")
}

func TestOmittingAChangeKeepsItsRenewal(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(30 * day)
	f.proposeChanges("move,large-1,small")
	f.keepQueue()
	proposal := f.planRenewal(40).Proposal
	f.omittedIDs = []string{"large", "small"}
	signed, _ := f.requireSignature(proposal)
	if repeated, _ := f.requireSignature(proposal); !proto.Equal(repeated, signed) {
		t.Error("signing the proposal again gives another file")
	}
	f.applySigned(signed)
	f.requireOneNeighborhood("large-1", "large")
	for _, id := range f.omittedIDs {
		if epoch := f.findRoster(id).Epoch; epoch != 2 {
			t.Errorf("neighborhood %q has epoch %d, expected 2", id, epoch)
		}
	}
}

func TestUndoOutlastsAFileThatWasSignedBeforeIt(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	first, _ := f.requireSignature(f.proposeChanges("add,a,large"))
	f.keepQueue()
	f.proposeChanges("retire,large-1")
	f.keepQueue()
	second, _ := f.requireSignature(f.proposeSupersede())
	f.proposeChanges("add,large-1,large")
	f.keepQueue()
	for _, signed := range []*enrollmentpb.SignedRosters{first, second} {
		f.applySigned(signed)
		f.fleet.Queue = f.fleet.Queue.RemoveApplied(f.fleet.Rosters)
	}
	f.applyProposal(f.planRenewal(0).Proposal, "retired:large")
	f.requireMembers("large", 201, "a", "large-1")
	if remaining := f.fleet.Queue.RemoveApplied(f.fleet.Rosters); len(remaining) > 0 {
		t.Errorf("the queue is %v, expected an empty one", remaining)
	}
}
