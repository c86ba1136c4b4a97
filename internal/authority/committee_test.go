package authority_test

import (
	"slices"
	"testing"
)

func TestRetiredHoldersAreCountedUntilTheirRosterIsErased(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(f.listSwaps(3, true)...)
	f.applyProposal(f.proposeRotation("large"))
	// The second committee is random, so this retires none of its holders.
	first, second := f.findSchedule("large")[0], f.findRoster("large")
	var rows []string
	for _, slot := range first.Committee {
		member := first.Members[slot]
		if member.Until == 0 && !slices.ContainsFunc(second.Committee, func(holder int) bool {
			return second.Members[holder].ID == member.ID
		}) {
			rows = append(rows, "retire,"+member.ID)
		}
	}
	f.applyChanges(rows[:3]...)
	f.requireRefusal(f.proposeChanges(rows[3]), "holders:large")
	erasure := f.fleet.Deployment.Timing.StartTime(first.ExpiryInterval).Add(7 * day)
	f.now = erasure.Add(-day)
	f.requireRefusal(f.proposeChanges(rows[3]), "holders:large")
	f.now = erasure
	f.applyChanges(rows[3])
}

func TestSmallCommitteeHasALowerLimit(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(2, "swap,new-%d,,small-%[1]d")...)
	f.applyExceptionally(f.proposeChanges("swap,last,,small-2"), "holders:small")
}

func TestNewcomersGetFewSeatsForAYear(t *testing.T) {
	f := newFixture(t)
	countNewcomers := func() int {
		committee := slices.Clone(f.findRoster("large").Committee)
		return len(slices.DeleteFunc(committee, func(slot int) bool { return slot < 200 }))
	}
	f.applyChanges(repeatRow(199, "add,new-%d,large")...)
	f.now = f.now.Add(360 * day)
	if f.applyProposal(f.proposeRotation("large")); countNewcomers() > 6 || f.findRoster("large").CommitteeSize != 64 {
		t.Errorf("newcomers have %d seats, expected at most 6 of 64", countNewcomers())
	}
	f.now = f.now.Add(10 * day)
	if f.applyProposal(f.proposeRotation("large")); countNewcomers() <= 6 {
		t.Errorf("after a year they have %d seats, expected about 32", countNewcomers())
	}
}
