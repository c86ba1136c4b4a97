package authority_test

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

func TestNewEpochExtendsAnExpiredRosterWithinTheLifetimeOfItsKeys(t *testing.T) {
	f := newFixture(t)
	for _, absentDayCount := range []uint32{12, 50} {
		options := f.advanceOptions()
		options.ExpiryInterval = options.EffectiveInterval + 10*96
		f.applyProposal(f.getProposal(enrollment.PlanRotation(f.fleet, []string{"small"}, options)))
		f.now = f.now.AddDate(0, 0, int(absentDayCount))
		f.applyRenewal()
		expected := min(f.findRoster("small").FirstInterval, options.EffectiveInterval+45*96)
		if expiry := f.findSchedule("small").FindRoster(options.EffectiveInterval).ExpiryInterval; expiry != expected {
			t.Errorf("after %d days the roster expires at %d, expected %d", absentDayCount, expiry, expected)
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
	case backfill.ExpiryInterval < latest.FirstInterval:
		f.Errorf("no roster covers the intervals from %d to %d", first, latest.FirstInterval)
	case !slices.EqualFunc(backfill.Members, expired.Members, func(a, b roster.Member) bool { return a.Key == b.Key }):
		f.Errorf("epoch %d has other members than the expired one", backfill.Epoch)
	case backfill.Seed != latest.Seed:
		f.Errorf("epoch %d has a committee draw of its own", backfill.Epoch)
	case latest.ExpiryInterval != first+45*96:
		f.Errorf("the keys expire at interval %d, expected %d", latest.ExpiryInterval, first+45*96)
	}
}

func TestRenewalAfterTheDefaultValidityLeavesNoIntervalWithoutARoster(t *testing.T) {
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
	if f.findSchedule("third").FindRoster(source.ExpiryInterval).Members[1].HasEpochKey() {
		t.Error("both neighborhoods list an epoch key of the moved meter")
	}
}

func TestBackfillFollowsAMissedFile(t *testing.T) {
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
			for interval := options.ExpiryInterval; interval <= f.options.EffectiveInterval; interval++ {
				if !f.findSchedule("large").FindRoster(interval).Covers(interval) {
					t.Fatalf("no roster covers interval %d", interval)
				}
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
	f.applyProposal(f.proposeRotation("large", "third"))
	if r := f.findSchedule("large").FindRoster(options.ExpiryInterval); !r.Covers(options.ExpiryInterval) {
		t.Fatal("the expired roster has no backfill")
	}
	f.requireOneNeighborhood("third-1", "large")
}
