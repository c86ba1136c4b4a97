package authority_test

import (
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func TestRenewalAfterAShortValidityLeavesNoIntervalWithoutARoster(t *testing.T) {
	f := newFixture(t)
	for _, c := range []struct{ validDayCount, absentDayCount uint32 }{{10, 12}, {40, 46}, {10, 50}} {
		options := f.advanceOptions()
		options.ExpiryInterval = options.EffectiveInterval + c.validDayCount*96
		f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"small"}, options)))
		expired := f.findRoster("small")
		f.now = f.now.AddDate(0, 0, int(c.absentDayCount))
		f.applyRenewal()
		f.requireBackfill(expired)
	}
}

// requireBackfill checks that the members of expired have a roster for each reading that they still keep, up to the
// latest epoch, and that the keys of both last for at most roster.MaxEpochLength.
func (f *fixture) requireBackfill(expired *roster.Roster) {
	f.Helper()
	schedule := f.findSchedule(expired.NeighborhoodID)
	first := max(expired.ExpiryInterval, f.options.PlannedInterval-deployment.DefaultRetainedIntervals)
	backfill, latest := schedule.FindRoster(first), schedule.GetLatest()
	switch {
	case backfill.ExpiryInterval < latest.FirstInterval+deployment.DefaultRetainedIntervals:
		f.Errorf("a dark meter would find no valid roster for the intervals from %d to %d", first, latest.FirstInterval)
	case backfill.MemberCount != expired.MemberCount ||
		roster.SubtractMembers(expired.Members, backfill.Members) != nil:
		f.Errorf("epoch %d has other members than the expired one", backfill.Epoch)
	case backfill.Seed != latest.Seed:
		f.Errorf("epoch %d has a committee draw of its own", backfill.Epoch)
	case latest.ExpiryInterval > first+45*96 || latest.ExpiryInterval < latest.FirstInterval+15*96:
		f.Errorf("the keys expire at interval %d, expected at most %d", latest.ExpiryInterval, first+45*96)
	}
}

func TestRenewalAfterTheDefaultValidityLeavesNoIntervalWithoutARoster(t *testing.T) {
	t.Parallel()
	for _, dayCount := range []int{44, 50, 100} {
		t.Run("", func(t *testing.T) {
			f := newFixture(t)
			expired := f.findRoster("small")
			f.now = f.now.AddDate(0, 0, dayCount)
			f.applyRenewal()
			f.requireBackfill(expired)
		})
	}
}

func TestBackfillKeepsTheMembersFromBeforeAChange(t *testing.T) {
	f := newMoveFixture(t)
	source, destination := f.findRoster("third"), f.findRoster("large")
	f.now = f.now.Add(50 * day)
	f.requireText(f.applyChanges("move,third-1,large", "swap,a,,large-1"), "backfills the expired roster")
	f.requireBackfill(source)
	f.requireBackfill(destination)
	f.requireOneNeighborhood("third-1", "large")
	if !f.findSchedule("third").FindRoster(source.ExpiryInterval).Members[1].HasEpochKey() {
		t.Error("the backfill lists no key of the moved meter, which may spend its unused key there as a late key")
	}
}

func TestBackfillFollowsAMissedFile(t *testing.T) {
	t.Parallel()
	for _, dayCount := range []int{30, 46} {
		t.Run("", func(t *testing.T) {
			f := newFixture(t)
			expired, start := f.findRoster("small"), f.now
			f.now = start.AddDate(0, 0, dayCount)
			missed, _ := f.requireSignature(f.proposeRotation("small"))
			f.now = start.Add(48 * day)
			f.requireText(f.tryApply(missed), "the earliest interval that can change")
			f.applyProposal(f.proposeSupersede("small"))
			f.requireBackfill(expired)
		})
	}
}

// Each missed file replaces the center's version of the roster in the archive.
func TestBackfillFollowsMissedAmendmentsAndReplacements(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		validDayCount uint32
		missedDays    []int
	}{"amendment": {45, []int{30}}, "epoch": {10, []int{11}}, "two files": {45, []int{30, 46}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			options := f.advanceOptions()
			options.ExpiryInterval = options.EffectiveInterval + c.validDayCount*96
			f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"large"}, options)))
			start, retirement := f.now, "retire,large-1"
			for index, dayCount := range c.missedDays {
				if f.now = start.AddDate(0, 0, dayCount); index == 0 {
					f.requireSignature(f.proposeChanges(retirement))
				} else {
					f.requireSignature(f.proposeSupersede("large"))
				}
			}
			f.now, f.standingExceptions = start.AddDate(0, 0, int(c.validDayCount)+3), []string{"draws:large"}
			f.applyProposal(f.proposeSupersede("large"))
			f.requireCoverage("large", options.ExpiryInterval)
			backfill := f.findSchedule("large").FindRoster(options.ExpiryInterval)
			if _, isListed := roster.IndexByID(backfill.Members)["large-1"]; isListed {
				t.Error("the backfill lists a retired meter, whose key the operator may have")
			}
		})
	}
}

func TestBackfillListsNoMeterOfAMissedMove(t *testing.T) {
	f := newMoveFixture(t)
	options := f.advanceOptions()
	options.ExpiryInterval = options.EffectiveInterval + 10*96
	f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"large"}, options)))
	f.now = f.now.Add(3 * day)
	f.requireSignature(f.proposeChanges("move,third-1,large"))
	f.now = f.now.Add(10 * day)
	f.applyProposal(f.proposeSupersede("large", "third"))
	if r := f.findSchedule("large").FindRoster(options.ExpiryInterval); !r.Covers(options.ExpiryInterval) {
		t.Fatal("the expired roster has no backfill")
	}
	f.requireOneNeighborhood("third-1", "large")
}

func TestBackfillKeepsTheMeterOfAMissedMoveInItsSource(t *testing.T) {
	t.Parallel()
	for _, missedDays := range [][]int{nil, {30}, {30, 46}} {
		t.Run(fmt.Sprint("missed rotations=", missedDays), func(t *testing.T) {
			f := newMoveFixture(t)
			source, destination, start := f.findRoster("third"), f.findRoster("large"), f.now
			f.requireSignature(f.proposeChanges("move,third-1,large"))
			for _, dayCount := range missedDays {
				f.now = start.AddDate(0, 0, dayCount)
				f.requireSignature(f.proposeSupersede("large", "third"))
			}
			f.now = start.Add(48 * day)
			f.applyProposal(f.proposeSupersede("large", "third"), "draws:third")
			f.requireBackfill(source)
			f.requireBackfill(destination)
			f.requireOneNeighborhood("third-1", "large")
		})
	}
}

func TestEveryChangeBackfillsAnExpiredRoster(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		propose   func(*fixture, ...string) *enrollmentpb.RosterProposal
		arguments []string
	}{
		"reset":              {(*fixture).proposeReset, []string{"third"}},
		"closure":            {(*fixture).proposeMerge, []string{"", "third"}},
		"split":              {(*fixture).proposeChanges, repeatRow(6, "move,third-%d,split,,f,s0")},
		"removal of a tenth": {(*fixture).proposeChanges, repeatRow(6, "retire,third-%d")},
		"larger removal":     {(*fixture).proposeChanges, repeatRow(10, "retire,third-%d")},
		"moves that amend":   {(*fixture).proposeChanges, repeatRow(7, "move,third-%d,large")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(t)
			expired := f.findRoster("third")
			f.now = f.now.Add(44 * day)
			f.applyProposal(f.proposeRotation("large"))
			f.now = f.now.Add(3 * day)
			signed, _ := f.requireSignature(c.propose(f, c.arguments...), "holders:third")
			f.applySigned(signed)
			f.requireBackfill(expired)
			backfill, destination := f.findSchedule("third").FindRoster(expired.ExpiryInterval), f.findRoster("large")
			if mover := backfill.Members[0]; mover.HasEpochKey() &&
				slices.Contains(destination.ListEpochKeys(), mover.EpochKey) &&
				destination.ExpiryInterval != backfill.FirstInterval+45*96 {
				t.Errorf("the destination uses a key of the backfill until interval %d", destination.ExpiryInterval)
			}
		})
	}
}

// Seven days after the expiry, the operator may collect any meters without an exception.
func TestBackfillExposesNoCommitteeWithoutAnException(t *testing.T) {
	f := newMoveFixture(t)
	small, third := f.findRoster("small"), f.findRoster("third")
	f.now, f.standingExceptions = f.now.Add(53*day), nil
	f.applyChanges(repeatRow(90, "retire,large-%d")...)
	backfill := f.findSchedule("large").FindRoster(f.options.PlannedInterval)
	retiredSlots := slices.DeleteFunc(slices.Clone(backfill.Committee), func(slot int) bool { return slot >= 90 })
	if backfill.Epoch != 2 || len(retiredSlots) > 6 {
		t.Errorf("epoch %d has %d retired holders, expected epoch 2 with at most 6", backfill.Epoch, len(retiredSlots))
	}
	f.requireText(f.applyProposal(f.proposeMerge("", "small"), "gap:small"), "Exceptions: gap 1")
	if f.findSchedule("small").FindRoster(f.options.PlannedInterval).Epoch != small.Epoch {
		t.Error("the closure without the exception closure has a backfill")
	}
	signed, diff := f.requireSignature(f.proposeMerge("", "third"), "closure:third")
	f.requireText(diff, "Exceptions: closure 1")
	f.applySigned(signed)
	f.requireBackfill(third)
}

// No default keeps both the totals and privacy: see journal/bugs/authority/late-closure-lacks-backfill.md.
func TestLateClosureLosesNoTotalWithoutADecision(t *testing.T) {
	f := newFixture(t)
	expired := f.findRoster("small")
	f.now = f.now.Add(53 * day)
	closure := f.proposeMerge("", "small")
	warnings, err := f.checkProposal(closure)
	f.requireSuccess(err)
	f.requireText(warnings, "the exception closure keeps them")
	f.requireRefusal(closure, "gap:small")
	signed, _ := f.requireSignature(closure, "closure:small")
	f.applySigned(signed)
	f.requireBackfill(expired)
}

func TestResetSkipsItsBackfillWhileAForgedRosterIsValid(t *testing.T) {
	f := newFixture(t)
	forged := f.findRoster("small")
	forged.ExpiryInterval += 10 * 96
	f.fleet.Topology.Neighborhoods[forged.Neighborhood].ExpiryInterval = forged.ExpiryInterval
	f.now = f.now.Add(47 * day)
	signed, _ := f.requireSignature(f.proposeReset("small"))
	f.applySigned(signed)
	if count := len(f.findSchedule("small")); count != 2 || f.findRoster("small") == forged {
		t.Errorf("the center has %d epochs, expected the forged one and the reset", count)
	}
}

func TestRenewalLeavesNoFutureIntervalWithoutARoster(t *testing.T) {
	f := newFixture(t)
	expiry := f.findRoster("large").ExpiryInterval
	renewal := f.planRenewal(40).Proposal
	renewal.Rosters[0].RenewalInterval = expiry + 20*96
	f.applyProposal(renewal)
	if first := f.findRoster("large").FirstInterval; first != expiry {
		t.Errorf("the renewal starts at interval %d, expected %d", first, expiry)
	}
}

func TestMergeOfAnExpiredNeighborhoodKeepsItsTotals(t *testing.T) {
	t.Parallel()
	for _, isMissed := range []bool{false, true} {
		t.Run(fmt.Sprint("missed=", isMissed), func(t *testing.T) {
			f := newMoveFixture(t)
			expired := f.findRoster("third")
			f.now = f.now.Add(43 * day)
			f.applyProposal(f.proposeRotation("large"))
			if isMissed {
				f.requireSignature(f.proposeMerge("large", "third"))
				f.keepQueue()
			}
			if f.now = f.now.Add(4 * day); isMissed {
				f.applyProposal(f.proposeSupersede(), "backfill:third")
			} else {
				f.applyProposal(f.proposeMerge("large", "third"))
			}
			f.requireBackfill(expired)
			f.requireOneNeighborhood("third-1", "large")
			if expiry := f.findRoster("large").ExpiryInterval; expiry > expired.ExpiryInterval+45*96 {
				t.Errorf("the destination uses the keys of the backfill until interval %d", expiry)
			}
			f.requireInheritedCommittee(f.findSchedule("third").FindRoster(expired.ExpiryInterval))
		})
	}
}

// requireInheritedCommittee checks that "large" counts the holders of r that hold no seat in its own last epoch.
func (f *fixture) requireInheritedCommittee(r *roster.Roster) {
	f.Helper()
	latest := f.findRoster("large")
	var rows []string
	for _, slot := range r.Committee {
		id := r.Members[slot].ID
		if !slices.ContainsFunc(latest.Committee, func(slot int) bool { return latest.Members[slot].ID == id }) {
			rows = append(rows, "retire,"+id)
		}
	}
	f.now = f.now.Add(20 * day)
	_, diff, _ := f.signProposal(f.proposeChanges(rows[:7]...))
	f.requireText(diff, "share holders of an epoch of another neighborhood")
}

func TestMergeWaitsForKeysAfterARenewalButNotAfterARotation(t *testing.T) {
	f := newMoveFixture(t)
	allIDs := slices.Concat(repeatRow(60, "third-%d"), repeatRow(200, "large-%d"))
	f.applyProposal(f.planRenewal(45).Proposal)
	f.darkIDs = allIDs
	_, _, err := f.signProposal(f.proposeMerge("large", "third"))
	f.requireText(err, "200 of 260")
	f.darkIDs, f.now = nil, f.now.Add(40*day)
	f.applyProposal(f.proposeRotation("third", "large"))
	scheduled := f.findRoster("third")
	f.darkIDs, f.extraLead = allIDs, 0
	f.requireText(f.applyProposal(f.proposeMerge("large", "third")), "without an epoch key: 0")
	f.requireOneNeighborhood("third-1", "large")
	f.requireInheritedCommittee(scheduled)
}

func TestMoveFromASupersededNeighborhoodUsesTheKeyThatItsMissedFileSpent(t *testing.T) {
	f := newMoveFixture(t)
	f.requireSignature(f.proposeRotation("third"))
	f.now = f.now.Add(2 * day)
	f.proposeChanges(repeatRow(3, "move,third-%d,small")...)
	f.keepQueue()
	f.requireText(f.applyProposal(f.proposeSupersede(), "move:small"), "without an epoch key: 0")
}

func TestBackfillListsAMeterOfAnOldMoveOnlyWithAnException(t *testing.T) {
	f := newMoveFixture(t)
	expired := f.findRoster("third")
	f.missChange("move,third-1,large")
	f.now, f.standingExceptions = f.now.Add(90*day), []string{"stale-key:large"}
	f.requireRefusal(f.proposeSupersede(), "gap:third")
	f.applyProposal(f.proposeSupersede(), "backfill:third")
	f.requireBackfill(expired)
}

// The operator has had the meters retired, and calls that file missed.
func TestBackfillListsNoRetiredMeter(t *testing.T) {
	f := newFixture(t)
	expiry := f.findRoster("large").ExpiryInterval
	f.now = f.now.Add(44 * day)
	f.requireSignature(f.proposeChanges(repeatRow(120, "retire,large-%d")...), "holders:large", "peers:large")
	f.now = f.now.Add(3 * day)
	f.applyProposal(f.proposeSupersede("large"), "holders:large", "backfill:large")
	if backfill := f.findSchedule("large").FindRoster(expiry); !backfill.Covers(expiry) || backfill.MemberCount != 80 {
		t.Errorf("epoch %d has %d meters, expected a backfill of 80", backfill.Epoch, backfill.MemberCount)
	}
}

func TestMissedClosureLosesNoTotalWithoutADecision(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(47 * day)
	f.requireSignature(f.proposeMerge("", "small"), "closure:small")
	f.now = f.now.Add(day)
	f.applyExceptionally(f.proposeSupersede("small"), "gap:small")
}

func TestBackfillPostponesNoErasureOnWhichARemovalRelies(t *testing.T) {
	t.Parallel()
	for name, retiredCount := range map[string]int{"closure": 200, "holders": 90} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.now = f.now.Add(40 * day)
			options := f.advanceOptions()
			options.ExpiryInterval = options.EffectiveInterval + 10*96
			f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"large"}, options)))
			f.now = f.now.Add(18 * day)
			proposal, exception := f.proposeMerge("", "large"), "gap:large"
			if retiredCount < 200 {
				proposal, exception = f.proposeChanges(repeatRow(retiredCount, "retire,large-%d")...), "holders:large"
			}
			f.requireRefusal(proposal, exception)
			f.applyProposal(proposal, exception)
			if r := f.findSchedule("large").FindRoster(options.EffectiveInterval); r.ExpiryInterval !=
				options.ExpiryInterval {
				t.Errorf("epoch %d expires at %d, expected %d", r.Epoch, r.ExpiryInterval, options.ExpiryInterval)
			}
		})
	}
}

func TestUndoingAClosureBackfillsTheExpiredRoster(t *testing.T) {
	f := newFixture(t)
	expired := f.findRoster("large")
	f.now, f.extraLead = f.now.Add(52*day), day
	f.applyProposal(f.proposeMerge("", "large"), "gap:large")
	f.extraLead = 0
	f.applyProposal(f.proposeChanges(repeatRow(200, "add,large-%d,large")...))
	f.requireBackfill(expired)
}

func TestResetBackfillsBeforeAnUnappliedRemoval(t *testing.T) {
	f := newFixture(t)
	expired := f.findRoster("large")
	f.now, f.extraLead = f.now.Add(46*day), day
	f.requireSignature(f.proposeChanges(repeatRow(30, "retire,large-%d")...), "holders:large")
	signed, _ := f.requireSignature(f.proposeReset("large"), "backfill:large")
	f.applySigned(signed)
	f.requireBackfill(expired)
}

// requireCoverage checks that a roster covers each interval from first to that of the last proposal.
func (f *fixture) requireCoverage(neighborhoodID string, first uint32) {
	f.Helper()
	for interval := first; interval <= f.options.EffectiveInterval; interval++ {
		if !f.findSchedule(neighborhoodID).FindRoster(interval).Covers(interval) {
			f.Fatalf("no roster covers interval %d", interval)
		}
	}
}

// The holders of a backfill keep its keys for as long as the epoch that shares them.
func TestBackfillHoldersCountForTheLifetimeOfTheirKeys(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(47 * day)
	f.applyProposal(f.proposeRotation("large"))
	rows := f.listRetirements(f.findRoster("large"), 7)
	f.now = f.now.Add(20 * day)
	_, diff, _ := f.signProposal(f.proposeChanges(rows...))
	f.requireText(diff, "share holders of epoch 2 would have left")
}
