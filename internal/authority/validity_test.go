package authority_test

import (
	"testing"

	"fogsum.example/fogsum/internal/operator/enrollment"
)

func TestHoldersThatAreScheduledToReturnCountAsLost(t *testing.T) {
	f := newFixture(t)
	var retirements, returns []string
	r := f.findRoster("large")
	for _, slot := range r.Committee[:7] {
		retirements = append(retirements, "retire,"+r.Members[slot].ID)
		returns = append(returns, "add,"+r.Members[slot].ID+",large")
	}
	f.applyProposal(f.scheduleLater(f.proposeRotation, "large"))
	f.extraLead = 2 * day
	f.applyChanges(retirements[:6]...)
	f.extraLead = 20 * day
	f.applyExceptionally(f.proposeChanges(returns[:6]...), "retired:large")
	f.extraLead = 21 * day
	f.requireRefusal(f.proposeChanges(retirements[6]), "holders:large")
}

func TestRostersOfAClockThatWasAheadAreAbandoned(t *testing.T) {
	f := newFixture(t)
	renewal, now := f.planRenewal(60).Proposal, f.now
	f.now = now.Add(61 * day)
	f.requireSignature(renewal)
	f.now = now
	signed, _ := f.requireSignature(f.planRenewal(60).Proposal)
	f.applySigned(signed)
	for _, r := range f.fleet.Rosters {
		if r.IsIssuedAhead(f.options.PlannedInterval) || r.FirstInterval > f.options.EffectiveInterval {
			t.Errorf("version %d of %s is issued in %d and starts in %d, expected at most %d",
				r.Version, r.NeighborhoodID, r.IssuedInterval, r.FirstInterval, f.options.EffectiveInterval)
		}
	}
}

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

func TestEpochAfterAMissedFilePrecedesAScheduledRetirement(t *testing.T) {
	f := newFixture(t)
	retirement := f.scheduleLater(f.proposeChanges, "retire,large-1")
	f.applyProposal(retirement)
	f.requireSignature(f.proposeChanges("add,a,large"))
	f.now = f.now.Add(day)
	f.applyChanges("add,b,large")
	f.requireMembers("large", 201, "a", "b")
	if r := f.findRoster("large"); r.FirstInterval != f.options.EffectiveInterval ||
		r.Members[1].Until != retirement.EffectiveInterval {
		t.Errorf("the epoch starts at %d and the meter leaves at %d, expected %d and %d",
			r.FirstInterval, r.Members[1].Until, f.options.EffectiveInterval, retirement.EffectiveInterval)
	}
}
