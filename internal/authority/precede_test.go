package authority_test

import (
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/roster"
)

func TestNoKeyLeavesUntilItsScheduledJoinUnderAnotherID(t *testing.T) {
	f := newFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeChanges, "retire,large-1"))
	join := f.scheduleLater(f.proposeChanges, "add,LARGE-1,large")
	join.EffectiveInterval = f.findRoster("large").FindLastChange()
	join.ExpiryInterval = join.EffectiveInterval + 45*96
	f.applyProposal(join)
	_, _, err := f.signProposal(f.proposeChanges("retire,large-1"))
	f.requireText(err, `its key is scheduled to join as "LARGE-1"`)
}

func TestPrecedingChangePassesSizeAndPeersBetweenScheduledChanges(t *testing.T) {
	t.Parallel()
	for rule, c := range map[string]struct{ middle, last, preceding []string }{
		"size":  {repeatRow(9, "retire,third-%d"), repeatRow(3, "add,new-%d,third"), repeatRow(2, "retire,third-5%d")},
		"peers": {repeatRow(59, "add,new-%d,third"), repeatRow(59, "retire,new-%d"), repeatRow(3, "add,more-%d,third")},
	} {
		t.Run(rule, func(t *testing.T) {
			f := newMoveFixture(t)
			f.standingExceptions = []string{"holders:third"}
			f.applyChanges(c.middle...)
			f.applyProposal(f.scheduleLater(f.proposeChanges, c.last...))
			f.requireRefusal(f.proposeChanges(c.preceding...), rule+":third")
		})
	}
}

func TestBackfillLimitsTheSeatsOfMetersWhoseRemovalIsCarried(t *testing.T) {
	f := newMoveFixture(t)
	f.standingExceptions = []string{"holders:third", "size:third"}
	expiry := f.findRoster("third").ExpiryInterval
	f.now = f.now.Add(40 * day)
	f.requireSignature(f.proposeChanges("retire,third-59"))
	scheduled := f.proposeChanges(repeatRow(2, "retire,third-5%d")...)
	scheduled.EffectiveInterval, scheduled.ExpiryInterval = expiry+5*96, expiry+40*96
	f.requireSignature(scheduled)
	f.now = f.now.Add(5 * day)
	signed, _ := f.requireSignature(f.proposeChanges(repeatRow(10, "retire,third-%d")...))
	f.applySigned(signed)
	backfill, latest := f.findSchedule("third").FindRoster(expiry), f.findRoster("third")
	f.requireText(fmt.Sprint(backfill.Covers(expiry), latest.MemberCount, len(latest.ListRemainingMembers())),
		"true 49 47")
	leavingSlots := slices.DeleteFunc(slices.Clone(backfill.Committee), func(slot int) bool {
		return roster.SubtractMembers(backfill.Members[slot:slot+1], latest.ListRemainingMembers()) == nil
	})
	if len(leavingSlots) > 6 {
		t.Errorf("the backfill's holders in the slots %v leave, expected at most 6", leavingSlots)
	}
}

// The epoch that replaces a missed file clears the archive's schedule.
func TestCancellationBringsNoRemovalForwardPastTheRuleHolders(t *testing.T) {
	f := newFixture(t)
	expiry := f.findRoster("large").ExpiryInterval
	f.now = f.now.Add(2 * day)
	f.requireSignature(f.proposeChanges("add,missed,large"))
	var rows []string
	for _, slot := range f.findRoster("large").Committee[:45] {
		rows = append(rows, fmt.Sprint("retire,large-", slot))
	}
	removal := f.proposeChanges(rows...)
	removal.EffectiveInterval, removal.ExpiryInterval = expiry+8*96, expiry+40*96
	signed, _ := f.requireSignature(removal)
	f.applySigned(signed)
	f.options.CancelsScheduled = true
	f.requireRefusal(f.proposeChanges(rows...), "holders:large")
	f.downgradeSteps()
	f.requireRefusal(f.proposeChanges(rows...), "holders:large")
}

func TestMeterThatRetiresInPlaceOfItsMoveCannotReturn(t *testing.T) {
	f := newMoveFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeChanges, "move,third-1,large"))
	f.options.CancelsScheduled = true
	f.applyChanges("retire,third-1")
	f.options.CancelsScheduled = false
	f.requireRefusal(f.proposeChanges("add,third-1,third"), "retired:third")
}

func TestCancellationBringsOnlyBothSidesOfAMoveForward(t *testing.T) {
	f := newMoveFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeChanges, "move,third-1,large"))
	f.options.CancelsScheduled, f.omittedIDs = true, []string{"third"}
	move := f.proposeChanges("move,third-1,large")
	f.requireRefusal(move, "overlap:large")
	f.omittedIDs = nil
	f.applyProposal(move)
	f.requireOneNeighborhood("third-1", "large")
}

func TestMeterWhoseArrivalAloneIsCancelledIsRetired(t *testing.T) {
	f := newMoveFixture(t)
	f.applyChanges("move,third-1,large")
	f.applyProposal(f.scheduleLater(f.proposeChanges, "retire,third-1"))
	f.omittedIDs = []string{"third"}
	f.applyProposal(f.proposeCancellation("large"))
	f.omittedIDs, f.extraLead = nil, 20*day
	_, _, err := f.signProposal(f.proposeChanges("add,third-1,third"))
	f.requireText(err, "retired:third")
}

func TestCancellationBringsNoSecondMoveBeforeTheExpiryOfTheFirstSource(t *testing.T) {
	f := newMoveFixture(t)
	f.applyChanges("move,third-1,large")
	f.now = f.now.Add(20 * day)
	f.applyProposal(f.proposeRotation("large", "small"))
	f.applyProposal(f.scheduleLater(f.proposeChanges, "move,third-1,small"), "move:small")
	f.options.CancelsScheduled = true
	f.requireRefusal(f.proposeChanges("move,third-1,small"), "overlap:small")
}

func TestCancellationBringsNoSecondMoveBeforeTheFirst(t *testing.T) {
	f := newMoveFixture(t)
	f.standingExceptions = []string{"move:large", "move:small"}
	f.extraLead = 10 * day
	f.applyChanges("move,third-1,large")
	f.extraLead = 20 * day
	f.applyProposal(f.proposeChanges("move,third-1,small"), "overlap:small")
	f.extraLead, f.options.CancelsScheduled, f.omittedIDs = 0, true, []string{"third"}
	f.requireRefusal(f.proposeChanges("move,third-1,small"), "overlap:small")
}
