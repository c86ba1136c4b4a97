package authority_test

import (
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestNewEpochExtendsAnExpiredRosterWithinTheLifetimeOfItsKeys(t *testing.T) {
	f := newFixture(t)
	for _, c := range []struct{ validDayCount, absentDayCount, maxDayCount uint32 }{
		{10, 12, 45}, {40, 46, 45},
		{10, 50, 10}, // The meters have erased the keys.
	} {
		options := f.advanceOptions()
		options.ExpiryInterval = options.EffectiveInterval + c.validDayCount*96
		f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"small"}, options)))
		f.now = f.now.AddDate(0, 0, int(c.absentDayCount))
		f.applyRenewal()
		expected := min(f.findRoster("small").FirstInterval, options.EffectiveInterval+c.maxDayCount*96)
		if r := f.findSchedule("small").FindRoster(options.EffectiveInterval); r.ExpiryInterval != expected {
			t.Errorf("%+v: the roster expires at %d, expected %d", c, r.ExpiryInterval, expected)
		} else if c.absentDayCount > c.maxDayCount {
			f.requireBackfill(r)
		}
	}
}

// requireBackfill checks that the members of expired have a roster for each reading that they still keep, up to the
// latest epoch, and that the keys of both last for at most roster.MaxEpochLength.
func (f *fixture) requireBackfill(expired *roster.Roster) {
	f.Helper()
	schedule := f.findSchedule(expired.NeighborhoodID)
	first := max(expired.ExpiryInterval, f.options.PlannedInterval-deployment.RetainedIntervals)
	backfill, latest := schedule.FindRoster(first), schedule.GetLatest()
	switch {
	case backfill.ExpiryInterval < latest.FirstInterval+deployment.RetainedIntervals:
		f.Errorf("a dark meter would find no valid roster for the intervals from %d to %d", first, latest.FirstInterval)
	case backfill.MemberCount != expired.MemberCount ||
		roster.SubtractMembers(expired.Members, backfill.Members) != nil:
		f.Errorf("epoch %d has other members than the expired one", backfill.Epoch)
	case backfill.Seed != latest.Seed:
		f.Errorf("epoch %d has a committee draw of its own", backfill.Epoch)
	case latest.ExpiryInterval != first+45*96:
		f.Errorf("the keys expire at interval %d, expected %d", latest.ExpiryInterval, first+45*96)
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
	if slices.ContainsFunc(f.findRoster("large").Members, func(member roster.Member) bool {
		return member.ID == "third-1" && member.HasEpochKey()
	}) {
		t.Error("the destination lists an epoch key of the moved meter")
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
			f.applyProposal(f.proposeRotation("large"))
			f.applyRenewal()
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
	}{"amendment": {45, []int{30}}, "extension": {10, []int{11}}, "two files": {45, []int{30, 46}}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			options := f.advanceOptions()
			options.ExpiryInterval = options.EffectiveInterval + c.validDayCount*96
			f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"large"}, options)))
			start, retirement := f.now, "retire,large-1"
			for _, dayCount := range c.missedDays {
				f.now = start.AddDate(0, 0, dayCount)
				f.requireSignature(f.proposeChanges(retirement))
			}
			f.now, f.standingExceptions = start.AddDate(0, 0, int(c.validDayCount)+3), []string{"draws:large"}
			f.applyRenewal()
			f.requireCoverage("large", options.ExpiryInterval)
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
	f.applyProposal(f.proposeRotation("large", "third"))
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
				f.requireSignature(f.proposeRotation())
			}
			f.now = start.Add(48 * day)
			f.applyProposal(f.proposeRotation())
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
		"missed merge":       {(*fixture).proposeAfterMissedMerge, []string{"large", "third"}},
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

func TestLateClosureLosesNoTotalWithoutADecision(t *testing.T) {
	f := newFixture(t)
	expired := f.findRoster("small")
	f.now = f.now.Add(53 * day)
	closure := f.proposeMerge("", "small")
	warnings, err := f.newCheck().ReviewProposal(closure)
	f.requireSuccess(err)
	f.requireText(warnings, "the exception closure keeps them")
	f.requireRefusal(closure, "gap:small")
	signed, _ := f.requireSignature(closure, "closure:small")
	f.applySigned(signed)
	f.requireBackfill(expired)
}

// See journal/bug-late-closure-lacks-backfill.md.
func TestClosureWithoutAnExceptionBackfillsTheExpiredRoster(t *testing.T) {
	f := newFixture(t)
	expired := f.findRoster("small")
	f.now = f.now.Add(53 * day)
	knownbug.Expect(t, "late-closure-lacks-backfill", "gap:small", func() error {
		signed, _, err := f.signProposal(f.proposeMerge("", "small"))
		if err == nil {
			f.applySigned(signed)
			f.requireBackfill(expired)
		}
		return err
	})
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

func TestNewEpochLeavesNoFutureIntervalWithoutARoster(t *testing.T) {
	f := newFixture(t)
	f.extraLead = 65 * day
	proposal := f.proposeRotation("small")
	_, _, err := f.signProposal(proposal)
	f.requireText(err, "choose an earlier time")
	_, err = f.newCheck().ReviewProposal(proposal)
	f.requireText(err, "choose an earlier time")
}

// A meter that returns after the expiry signs the key of the expired roster for the next epoch.
func TestExtensionSpendsNoKeyThatTheNextEpochOutlasts(t *testing.T) {
	t.Parallel()
	for _, validDayCount := range []uint32{2, 40} {
		t.Run(fmt.Sprint("valid days=", validDayCount), func(t *testing.T) {
			f := newFixture(t)
			options := f.advanceOptions()
			options.ExpiryInterval = options.EffectiveInterval + validDayCount*96
			f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"small"}, options)))
			expired := f.findRoster("small")
			f.now = f.now.AddDate(0, 0, int(validDayCount)+1)
			rotation, member := f.proposeRotation("small"), expired.Members[0]
			rotation.Rosters[0].EpochKeys[0] = identity.SignEpochKey(f.meterKeys[member.Key], f.fleet.Deployment,
				expired.Neighborhood, expired.Epoch+1, member.EpochKey, keys.SignatureRandomness{}).Append(nil)
			f.applyProposal(rotation)
			gapRoster := f.findSchedule("small").FindRoster(options.ExpiryInterval)
			if expiry := f.findRoster("small").ExpiryInterval; !gapRoster.Covers(options.ExpiryInterval) ||
				expiry != gapRoster.FirstInterval+45*96 {
				t.Errorf("the key of %+v is in use until interval %d", gapRoster.Header, expiry)
			}
		})
	}
}

// proposeAfterMissedMerge signs a merge, lets its time pass, and proposes the rotation that carries it.
func (f *fixture) proposeAfterMissedMerge(names ...string) *enrollmentpb.RosterProposal {
	now := f.now
	f.now, f.extraLead = now.Add(-3*day), 0
	f.requireSignature(f.proposeMerge(names...))
	f.now = now
	return f.proposeRotation(names...)
}

func TestMergeOrSplitOfAnExpiredNeighborhoodFollowsItsRotation(t *testing.T) {
	f := newMoveFixture(t)
	expired := f.findRoster("third")
	f.now = f.now.Add(47 * day)
	for _, proposal := range []*enrollmentpb.RosterProposal{
		f.proposeChanges(repeatRow(6, "move,third-%d,split,,f,s0")...), f.proposeMerge("large", "third"),
	} {
		_, err := f.newCheck().ReviewProposal(proposal)
		f.requireText(err, `rotate "third" first`)
		_, _, err = f.signProposal(proposal)
		f.requireText(err, `rotate "third" first`)
	}
	f.applyProposal(f.proposeRotation("third"))
	f.requireBackfill(expired)
	f.applyProposal(f.proposeMerge("large", "third"))
	f.requireOneNeighborhood("third-1", "large")
}

func TestExtensionPostponesNoErasureOnWhichARemovalRelies(t *testing.T) {
	t.Parallel()
	for name, retiredCount := range map[string]int{"closure": 200, "holders": 90} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.now = f.now.Add(40 * day)
			options := f.advanceOptions()
			options.ExpiryInterval = options.EffectiveInterval + 10*96
			f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"large"}, options)))
			proposal, exception := f.proposeMerge("", "large"), "gap:large"
			if retiredCount < 200 {
				proposal, exception = f.proposeChanges(repeatRow(retiredCount, "retire,large-%d")...), "holders:large"
			}
			proposal.EffectiveInterval = options.ExpiryInterval + 8*96
			f.requireRefusal(proposal, exception)
			f.applyProposal(proposal, exception)
			if r := f.findSchedule("large").FindRoster(options.EffectiveInterval); r.ExpiryInterval !=
				options.ExpiryInterval {
				t.Errorf("epoch %d expires at %d, expected %d", r.Epoch, r.ExpiryInterval, options.ExpiryInterval)
			}
		})
	}
}

func TestResetLeavesNoFutureIntervalWithoutARoster(t *testing.T) {
	f := newFixture(t)
	f.extraLead = 65 * day
	_, _, err := f.signProposal(f.proposeReset("small"))
	f.requireText(err, "choose an earlier time")
}

func TestCancellationOfAClosureBackfillsTheExpiredRoster(t *testing.T) {
	f := newFixture(t)
	expired := f.findRoster("large")
	f.now, f.extraLead = f.now.Add(46*day), 7*day
	f.applyProposal(f.proposeMerge("", "large"), "gap:large")
	f.extraLead = 0
	cancellation := f.proposeCancellation("large")
	for index, member := range expired.Members {
		key := f.signEpochKey(f.meterKeys[member.Key], expired.Neighborhood, expired.Epoch+1)
		cancellation.Rosters[0].EpochKeys[index] = key.Append(nil)
	}
	f.applyProposal(cancellation, "peers:large")
	f.requireBackfill(expired)
}

func TestResetBackfillsTheSourceOfAMissedMerge(t *testing.T) {
	t.Parallel()
	for _, mergeDay := range []int{44, 47} {
		t.Run(fmt.Sprint("day=", mergeDay), func(t *testing.T) {
			f := newMoveFixture(t)
			expired, start := f.findRoster("small"), f.now
			f.now, f.extraLead = start.Add(40*day), 0
			f.applyProposal(f.proposeRotation("large"))
			f.now = start.AddDate(0, 0, mergeDay)
			f.requireSignature(f.proposeMerge("large", "small"), "closure:small")
			f.now = start.Add(48 * day)
			signed, _ := f.requireSignature(f.proposeReset(), "closure:small")
			f.applySigned(signed)
			if r := f.findSchedule("small").FindRoster(expired.ExpiryInterval); r.MemberCount != expired.MemberCount ||
				!r.Covers(f.options.EffectiveInterval-1) {
				t.Errorf("epoch %d is no backfill", r.Epoch)
			}
			f.requireOneNeighborhood("small-1", "large")
		})
	}
}

func TestResetBackfillsBeforeAnUnappliedRemoval(t *testing.T) {
	f := newFixture(t)
	expired := f.findRoster("large")
	f.now, f.extraLead = f.now.Add(46*day), day
	f.requireSignature(f.proposeChanges(repeatRow(30, "retire,large-%d")...), "holders:large")
	signed, _ := f.requireSignature(f.proposeReset("large"))
	f.applySigned(signed)
	f.requireBackfill(expired)
}

func TestRepeatedResetKeepsItsBackfill(t *testing.T) {
	t.Parallel()
	for name, retiredCount := range map[string]int{"amendment": 1, "epoch": 30} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			expired := f.findRoster("large")
			f.now, f.extraLead = f.now.Add(46*day), day
			reset := f.proposeReset("large")
			f.requireSignature(reset)
			f.requireSignature(f.proposeChanges(repeatRow(retiredCount, "retire,large-%d")...), "holders:large")
			signed, _ := f.requireSignature(reset)
			f.applySigned(signed)
			f.requireCoverage("large", expired.ExpiryInterval)
		})
	}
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

// The holders of a backfill keep its keys for as long as the epoch that shares them, here or in their destination.
func TestBackfillHoldersCountForTheLifetimeOfTheirKeys(t *testing.T) {
	t.Parallel()
	for neighborhoodID, expected := range map[string]string{
		"third": "share holders of another neighborhood's backfill would have left",
		"large": "share holders of epoch 2 would have left",
	} {
		t.Run(neighborhoodID, func(t *testing.T) {
			f := newMoveFixture(t)
			f.now = f.now.Add(47 * day)
			propose := (*fixture).proposeRotation
			if neighborhoodID == "third" {
				propose = (*fixture).proposeAfterMissedMerge
			}
			signed, _ := f.requireSignature(propose(f, "large", "third"))
			f.applySigned(signed)
			backfill, r := f.findSchedule(neighborhoodID).FindRoster(f.options.PlannedInterval), f.findRoster("large")
			var rows []string
			for _, slot := range backfill.Committee {
				id := backfill.Members[slot].ID
				if neighborhoodID == "large" ||
					!slices.ContainsFunc(r.Committee, func(slot int) bool { return r.Members[slot].ID == id }) {
					rows = append(rows, "retire,"+id)
				}
			}
			f.now = f.now.Add(20 * day)
			_, diff, _ := f.signProposal(f.proposeChanges(rows[:7]...))
			f.requireText(diff, expected)
		})
	}
}

func TestLaterFileHasAnUnappliedExtensionThatABackfillFollows(t *testing.T) {
	f := newFixture(t)
	rotation := f.proposeRotation("large")
	rotation.ExpiryInterval = rotation.EffectiveInterval + 42*96
	f.applyProposal(rotation)
	f.now, f.extraLead = f.now.Add(46*day), day
	f.requireSignature(f.proposeRotation("large"))
	later, _ := f.requireSignature(f.proposeChanges("add,later,large"))
	f.applySigned(later)
	f.requireCoverage("large", rotation.ExpiryInterval)
}
