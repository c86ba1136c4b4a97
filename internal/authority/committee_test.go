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
		f.scheduleChange(53, f.proposeChanges, f.listRetirements(f.findRoster("large"), 7))
		f.requireRefusal(f.proposeSupersede("large"), "holders:large")
		f.requireRefusal(f.proposeReset("large"), "holders:large")
	})
	t.Run("closure brought forward", func(t *testing.T) {
		f := newFixture(t)
		f.scheduleChange(60, f.proposeMerge, []string{"", "large"}, "gap:large")
		f.requireRefusal(f.proposeSupersede("large"), "closure:large")
	})
	t.Run("closure undone", func(t *testing.T) {
		f := newFixture(t)
		first := f.findRoster("large")
		f.scheduleChange(60, f.proposeMerge, []string{"", "large"}, "gap:large")
		supersede := f.proposeSupersede("large")
		supersede.Rosters[0].SetOperation(roster.Operation{Join: listOtherMembers(first, first.Committee[:43])})
		f.requireRefusal(supersede, "holders:large")
	})
}

func listOtherMembers(r *roster.Roster, omittedSlots []int) (members []roster.Member) {
	for slot, member := range r.Members {
		if !slices.Contains(omittedSlots, slot) {
			members = append(members, member)
		}
	}
	return members
}

func TestHoldersThatReturnCountAsLost(t *testing.T) {
	f := newFixture(t)
	var retirements, returns []string
	r := f.findRoster("large")
	for _, slot := range r.Committee[:7] {
		retirements = append(retirements, "retire,"+r.Members[slot].ID)
		returns = append(returns, "add,"+r.Members[slot].ID+",large")
	}
	f.applyChanges(retirements[:6]...)
	f.applyExceptionally(f.proposeChanges(returns[:6]...), "retired:large")
	f.requireRefusal(f.proposeChanges(retirements[6]), "holders:large")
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

// The replacement lists their keys again, or none, so that they keep them as spare keys.
func TestHoldersOfAnUnappliedEpochCountWhileItsReplacementHasTheirKeys(t *testing.T) {
	t.Parallel()
	for _, listsKeys := range []bool{true, false} {
		t.Run(fmt.Sprint("lists keys=", listsKeys), func(t *testing.T) {
			f := newFixture(t)
			missed, _ := f.requireSignature(f.proposeRotation("large"))
			unapplied := schemetest.Must(roster.Parse(missed.Rosters[0].Roster))
			f.now = f.now.Add(31 * day)
			supersede := f.proposeSupersede("large")
			for slot, member := range unapplied.Members {
				if uploaded := supersede.Rosters[0].UploadedKeys[slot]; listsKeys {
					continue
				} else if slices.Contains(unapplied.Committee[:20], slot) {
					uploaded.SignedKey = nil
				} else {
					uploaded.SignedKey = f.signEpochKey(f.meterKeys[member.Key], unapplied.Neighborhood, 3).Append(nil)
				}
			}
			f.applyProposal(supersede, "stale-key:large")
			f.now = f.now.Add(22 * day)
			f.requireRefusal(f.proposeChanges(f.listOutgoingHolders(unapplied)[:7]...), "holders:large")
		})
	}
}

func TestHoldersCountWhenAClosureIsUndoneAtItsOwnInterval(t *testing.T) {
	f := newFixture(t)
	first := f.findRoster("large")
	f.extraLead = day
	f.applyProposal(f.proposeMerge("", "large"), "closure:large")
	f.extraLead = 0
	var rows []string
	for _, member := range listOtherMembers(first, first.Committee[:45]) {
		rows = append(rows, "add,"+member.ID+",large")
	}
	_, _, err := f.signProposal(f.proposeChanges(rows...))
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
		signed := identity.SignEpochKey(f.meterKeys[holder.Key], f.fleet.Deployment, r.Neighborhood, epoch,
			holder.EpochKey, keys.SignatureRandomness{})
		proposed.UploadedKeys[slot].SignedKey = signed.Append(nil)
	}
	return rotation
}

// See journal/bugs/authority/relisted-key-outlasts-holder-rule.md.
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

func TestRemovalCountsOnceItIsBroughtForwardBeforeTheErasure(t *testing.T) {
	f := newFixture(t)
	first := f.findRoster("large")
	f.applyProposal(f.proposeRotation("large"))
	rows := f.listOutgoingHolders(first)
	f.applyChanges(rows[:3]...)
	f.scheduleChange(53, f.proposeChanges, rows[3:6])
	f.standingExceptions = []string{"draws:large"}
	f.applyProposal(f.proposeSupersede("large"))
	f.requireRefusal(f.proposeChanges(rows[6]), "holders:large")
}

// A holder keeps the shares of its source until their erasure, so retiring it from the destination exposes them too.
func TestHoldersThatMoveCountInTheirDestination(t *testing.T) {
	for _, movedCount := range []int{10, 60} {
		t.Run(fmt.Sprint(movedCount), func(t *testing.T) {
			f := newMoveFixture(t)
			source := f.findRoster("third")
			var ids, moves []string
			for _, slot := range source.Committee {
				ids = append(ids, source.Members[slot].ID)
			}
			f.now = f.now.Add(3 * day)
			if movedCount == len(source.Members) {
				f.applyProposal(f.proposeMerge("large", "third"))
			} else {
				ids = ids[:movedCount]
				for _, id := range ids {
					moves = append(moves, "move,"+id+",large")
				}
				f.applyProposal(f.proposeChanges(moves...), "holders:third", "overlap:third", "peers:third")
			}
			f.now, f.standingExceptions = f.now.Add(2*day), []string{"draws:large"}
			destination := f.findRoster("large")
			var rows []string
			for _, id := range ids {
				if !slices.ContainsFunc(destination.Committee,
					func(slot int) bool { return destination.Members[slot].ID == id }) {
					rows = append(rows, "retire,"+id)
				}
			}
			f.applyChanges(rows[:6]...)
			f.requireRefusal(f.proposeChanges(rows[6]), "holders:large")
			f.now = f.now.Add(52 * day)
			f.applyChanges(rows[6])
		})
	}
}
