package authority_test

import (
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func TestRetiredHoldersAreCountedUntilTheirRosterIsErased(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(f.listSwaps(3, true)...)
	f.applyProposal(f.proposeRotation("large"))
	// The second committee is random, so this retires none of its holders.
	first := f.findSchedule("large")[0]
	rows := f.listRetirements(first, 4)
	f.applyChanges(rows[:3]...)
	f.requireRefusal(f.proposeChanges(rows[3]), "holders:large")
	erasure := f.fleet.Deployment.Timing.StartTime(first.ExpiryInterval).Add(7 * day)
	f.now = erasure.Add(-day)
	f.requireRefusal(f.proposeChanges(rows[3]), "holders:large")
	f.now = erasure
	f.applyChanges(rows[3])
}

// listRetirements returns rows that retire count holders of first that hold no seat in the latest roster, or
// any holders if that is first.
func (f *fixture) listRetirements(first *roster.Roster, count int) (rows []string) {
	latest := f.findRoster("large")
	for _, slot := range first.Committee {
		member := first.Members[slot]
		if member.Until == 0 && (latest == first || !slices.ContainsFunc(latest.Committee, func(holder int) bool {
			return latest.Members[holder].ID == member.ID
		})) {
			rows = append(rows, "retire,"+member.ID)
		}
	}
	return rows[:count]
}

// A change after the erasure needs no exception, and must not hide one that takes effect before it.
func TestLaterChangeHidesNoRetiredHolder(t *testing.T) {
	t.Parallel()
	t.Run("removal brought forward", func(t *testing.T) {
		f := newFixture(t)
		rows := f.listRetirements(f.findRoster("large"), 7)
		f.extraLead = 60 * day
		f.applyChanges(rows...)
		f.extraLead, f.options.CancelsScheduled = 0, true
		f.requireRefusal(f.proposeChanges(rows...), "holders:large")
	})
	t.Run("closure cancelled", func(t *testing.T) {
		f := newFixture(t)
		rows := f.listRetirements(f.findRoster("large"), 43)
		uploaded := schemetest.Must(f.signEpochKeys([]uint32{f.findRoster("large").Neighborhood}))
		f.fleet.FetchEpochKeys = func([]uint32) (map[keys.Public]identity.EpochKey, error) { return uploaded, nil }
		f.extraLead = 60 * day
		f.applyProposal(f.proposeMerge("", "large"))
		f.extraLead, f.options.CancelsScheduled = 0, true
		f.requireRefusal(f.proposeChanges(rows...), "holders:large")
	})
	t.Run("closure preceded", func(t *testing.T) {
		f := newFixture(t)
		first := f.findRoster("large")
		f.applyProposal(f.proposeRotation("large"))
		rows := f.listRetirements(first, 7)
		f.extraLead = 60 * day
		f.applyProposal(f.proposeMerge("", "large"))
		f.extraLead = 0
		f.applyChanges(rows[:6]...)
		f.requireRefusal(f.proposeChanges(rows[6]), "holders:large")
	})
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

func TestHoldersCountWhileALaterEpochCanShareTheirKeys(t *testing.T) {
	f := newFixture(t)
	short := f.applyShortEpoch()
	f.darkIDs = repeatRow(200, "large-%d")
	signed, _ := f.requireSignature(f.proposeReset("large"))
	f.applySigned(signed)
	var rows []string
	for _, slot := range short.Committee {
		if reset := f.findRoster("large"); !slices.Contains(reset.Committee, slot) &&
			reset.Members[slot].EpochKey == short.Members[slot].EpochKey {
			rows = append(rows, "retire,"+short.Members[slot].ID)
		}
	}
	f.now = f.now.Add(18 * day)
	f.requireRefusal(f.proposeChanges(rows[:7]...), "holders:large")
}

// The source's rule holders would not see these meters leave, and an extension would enroll them there again.
func TestNoMeterJoinsFromAnExpiredRosterThatStillListsIt(t *testing.T) {
	f := newMoveFixture(t)
	f.now, f.omittedIDs = f.now.Add(46*day), []string{"third"}
	f.requireRefusal(f.proposeChanges(repeatRow(45, "move,third-%d,large")...), "overlap:large")
}

// listOutgoingHolders returns rows that retire the holders of r, except those of the center's latest roster.
func (f *fixture) listOutgoingHolders(r *roster.Roster) (rows []string) {
	for _, slot := range r.Committee {
		if !slices.Contains(f.findRoster(r.NeighborhoodID).Committee, slot) {
			rows = append(rows, "retire,"+r.Members[slot].ID)
		}
	}
	return rows
}

func TestHoldersOfAnUnappliedEpochCountWhileItsReplacementHasTheirKeys(t *testing.T) {
	f := newFixture(t)
	missed, _ := f.requireSignature(f.proposeRotation("large"))
	f.applyProposal(f.scheduleLater(f.proposeRotation, "large"))
	f.now = f.now.Add(53 * day)
	unapplied, err := roster.Parse(missed.Rosters[0].Roster)
	f.requireSuccess(err)
	f.requireRefusal(f.proposeChanges(f.listOutgoingHolders(unapplied)[:7]...), "holders:large")
}

func TestHoldersCountWhenAClosureIsCancelledAtItsOwnInterval(t *testing.T) {
	f := newFixture(t)
	short := f.applyShortEpoch()
	rows := f.listRetirements(short, 45)
	f.extraLead, f.darkIDs = 18*day, repeatRow(200, "large-%d") // The cancellation shares the keys of short.
	f.standingExceptions = []string{"gap:large"}
	closure := f.proposeMerge("", "large")
	f.applyProposal(closure)
	f.extraLead, f.options.CancelsScheduled = 0, true
	cancellation := f.proposeChanges(rows...)
	cancellation.EffectiveInterval = closure.EffectiveInterval
	_, _, err := f.signProposal(cancellation)
	f.requireText(err, "45 of the 64 share holders")
}

// applyShortEpoch starts an epoch of "large" that is valid for 10 days, 40 days after the first.
func (f *fixture) applyShortEpoch() *roster.Roster {
	f.now = f.now.Add(40 * day)
	rotation := f.proposeRotation("large")
	rotation.ExpiryInterval = rotation.EffectiveInterval + 10*96
	f.applyProposal(rotation)
	return f.findRoster("large")
}

// proposeRotationWithKeysOf returns a rotation for which the holders of r have signed their unused keys in r again,
// as they do if they get the latest roster only after its expiry.
func (f *fixture) proposeRotationWithKeysOf(r *roster.Roster) *enrollmentpb.RosterProposal {
	rotation := f.proposeRotation("large")
	proposed, epoch := rotation.Rosters[0], f.findRoster("large").Epoch+1
	for _, slot := range r.Committee {
		holder := r.Members[slot]
		proposed.EpochKeys[slices.Index(proposed.MeterIds, holder.ID)] = identity.SignEpochKey(f.meterKeys[holder.Key],
			f.fleet.Deployment, r.Neighborhood, epoch, holder.EpochKey, keys.SignatureRandomness{}).Append(nil)
	}
	return rotation
}

// See journal/bug-relisted-key-outlasts-holder-rule.md.
func TestHoldersCountWhileALaterEpochListsTheirUnusedKeys(t *testing.T) {
	for _, pauseDayCounts := range [][]int{{20}, {46}, {11, 35}} {
		t.Run(fmt.Sprint("pauses=", pauseDayCounts), func(t *testing.T) {
			f := newFixture(t)
			short := f.applyShortEpoch()
			start := f.now
			for _, dayCount := range pauseDayCounts {
				f.now = f.now.AddDate(0, 0, dayCount)
				f.applyProposal(f.proposeRotationWithKeysOf(short))
			}
			rows := f.listOutgoingHolders(short)[:7]
			f.now = start.Add(53 * day)
			_, _, err := f.signProposal(f.proposeChanges(rows...))
			f.requireText(err, "7 of the 64 share holders of epoch 2 ")
		})
	}
}

// See journal/bug-later-removals-block-swap.md.
func TestRemovalsAfterAnErasureBlockNoEarlierOne(t *testing.T) {
	f := newFixture(t)
	first := f.findRoster("large")
	f.applyProposal(f.scheduleLater(f.proposeRotation, "large"))
	rows := f.listOutgoingHolders(first)
	f.extraLead = 53 * day
	f.applyChanges(rows[:7]...)
	f.extraLead = 0
	f.applyChanges(rows[7])
}

func TestRemovalCountsOnceItIsBroughtForwardBeforeTheErasure(t *testing.T) {
	f := newFixture(t)
	first := f.findRoster("large")
	f.applyProposal(f.proposeRotation("large"))
	rows := f.listOutgoingHolders(first)
	f.extraLead = 53 * day
	f.applyChanges(rows[:11]...) // They start an epoch, so the limit of amendments allows the others.
	f.extraLead = 0
	f.applyChanges(rows[1:4]...)
	f.applyChanges(rows[11:14]...)
	f.requireRefusal(f.proposeChanges(rows[14]), "holders:large")
	f.requireRefusal(f.proposeChanges(rows[0]), "holders:large")
}

func TestReplacementPostponesNoErasureBeyondAScheduledRemoval(t *testing.T) {
	f := newFixture(t)
	short := f.applyShortEpoch()
	rows := f.listRetirements(short, 7)
	f.extraLead = day
	f.requireSignature(f.proposeChanges(rows[:6]...))
	f.extraLead = 53 * day
	f.requireSignature(f.proposeChanges(rows[6]))
	f.now, f.extraLead = f.now.Add(20*day), 0
	f.requireRefusal(f.proposeRotationWithKeysOf(short), "holders:large")
	f.requireSignature(f.proposeRotation("large"))
}
