package authority_test

import "testing"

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
