package authority_test

import (
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// newMoveFixture adds third-0 to third-59 in "third", and grants the exceptions of any move.
func newMoveFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.applyChanges(repeatRow(60, "add,third-%d,third,,f,s2")...)
	f.standingExceptions = []string{"move:large", "move:third", "move:split", "closure:third", "size:split"}
	f.standingExceptions = append(f.standingExceptions, "draws:large")
	f.extraLead = day
	return f
}

// requireOneNeighborhood checks that the center has a meter in exactly one neighborhood at each interval
// of the next 60 days, and in the end in expectedID.
func (f *fixture) requireOneNeighborhood(meterID, expectedID string) {
	f.Helper()
	first := f.fleet.Deployment.Timing.IntervalAt(f.now)
	var ids []string
	for interval := first; interval < first+60*96; interval++ {
		ids = nil
		for _, status := range f.fleet.Topology.Neighborhoods {
			if r := f.findSchedule(status.Neighborhood.Id).FindRoster(interval); r != nil {
				for _, member := range r.Members {
					if member.ID == meterID && member.IsEnrolled(interval) {
						ids = append(ids, r.NeighborhoodID)
					}
				}
			}
		}
		if len(ids) != 1 {
			f.Fatalf("%d intervals from now, %s is in %v", interval-first, meterID, ids)
		}
	}
	if ids[0] != expectedID {
		f.Errorf("%s ends in %s, expected %s", meterID, ids[0], expectedID)
	}
}

func TestLaterFileCarriesBothSidesOfAMove(t *testing.T) {
	t.Parallel()
	for _, laterRow := range []string{"retire,large-9", "retire,third-9"} {
		t.Run(laterRow, func(t *testing.T) {
			f := newMoveFixture(t)
			proposals := []*enrollmentpb.RosterProposal{
				f.proposeChanges("move,third-1,large"), f.proposeChanges("move,large-2,split,,f,s0"),
				f.proposeChanges(laterRow),
			}
			var files []*enrollmentpb.SignedRosters
			for _, proposal := range proposals {
				signed, _ := f.requireSignature(proposal)
				files = append(files, signed)
			}
			for _, signed := range slices.Backward(files) {
				f.applySigned(signed)
				f.requireOneNeighborhood("third-1", "large")
				f.requireOneNeighborhood("large-2", "split")
			}
		})
	}
}

func TestMissedMoveIsCarriedOnlyWithBothSides(t *testing.T) {
	t.Parallel()
	for _, isMerge := range []bool{false, true} {
		t.Run(fmt.Sprint("merge=", isMerge), func(t *testing.T) {
			f := newMoveFixture(t)
			if isMerge {
				f.requireSignature(f.proposeMerge("large", "third"))
			} else {
				f.requireSignature(f.proposeChanges("move,third-1,large"))
			}
			// The first replacement misses its time too.
			for attempt := range 2 {
				f.now = f.now.Add(2 * day)
				for _, id := range []string{"large", "third"} {
					_, _, err := f.signProposal(f.proposeRotation(id))
					f.requireText(err, "so both need a new epoch")
				}
				signed, diff := f.requireSignature(f.planRenewal(60).Proposal)
				f.requireText(diff, "without an epoch key: 0")
				if attempt == 1 {
					f.applySigned(signed)
				}
			}
			f.requireOneNeighborhood("third-1", "large")
		})
	}
}

func TestMoveAfterAMissedChangeIsAbandonedOnBothSides(t *testing.T) {
	f := newMoveFixture(t)
	missed := f.proposeChanges("retire,large-9")
	move := f.scheduleLater(f.proposeChanges, "move,third-1,large")
	later := f.scheduleLater(f.proposeChanges, "add,a,large")
	for _, proposal := range []*enrollmentpb.RosterProposal{missed, move, later} {
		f.requireSignature(proposal)
	}
	f.now = f.now.Add(2 * day)
	signed, _ := f.requireSignature(f.proposeRotation("large", "third"))
	f.applySigned(signed)
	f.requireOneNeighborhood("third-1", "large")
}

func TestOneSideOfAnUnappliedMoveCannotBeCancelled(t *testing.T) {
	f := newMoveFixture(t)
	f.requireSignature(f.scheduleLater(f.proposeChanges, "move,third-1,large"))
	f.options.CancelsScheduled = true
	_, _, err := f.signProposal(f.proposeChanges("retire,large-9"))
	f.requireText(err, `one side of a signed move with "third"`)
}

func TestRetirementAndMoveOfOneMeterContradictEachOther(t *testing.T) {
	t.Parallel()
	for first := range 4 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			f, rows := newMoveFixture(t), []string{"move,third-1,large", "retire,third-1"}
			if first >= 2 {
				slices.Reverse(rows)
			}
			proposals := []*enrollmentpb.RosterProposal{f.proposeChanges(rows[0]), f.proposeChanges(rows[1])}
			_, err := f.newCheck(proposals[0]).ReviewProposal(proposals[1])
			f.requireText(err, "another change")
			f.requireSignature(proposals[first%2])
			_, _, err = f.signProposal(proposals[1-first%2])
			f.requireText(err, "another change")
		})
	}
}

func TestPlannerPassesTheRotationThatCarriesAMissedMerge(t *testing.T) {
	f := newMoveFixture(t)
	merge := f.proposeMerge("large", "third")
	f.requireSignature(merge)
	f.now = f.now.Add(2 * day)
	rotation := f.proposeRotation("large", "third")
	_, err := f.newCheck(merge).ReviewProposal(rotation)
	f.requireSuccess(err)
	signed, _ := f.requireSignature(rotation)
	f.applySigned(signed)
	f.requireOneNeighborhood("third-1", "large")
}

func TestMergeRetiresNoMeterOfAnUnappliedJoin(t *testing.T) {
	t.Parallel()
	for index, expected := range []string{`the merge lacks meter "new"`, `meter "new" cannot join`} {
		t.Run(expected, func(t *testing.T) {
			f := newMoveFixture(t)
			proposals := []*enrollmentpb.RosterProposal{
				f.proposeChanges("add,new,third"), f.proposeMerge("large", "third"),
			}
			f.requireSignature(proposals[index])
			_, _, err := f.signProposal(proposals[1-index])
			f.requireText(err, expected)
		})
	}
}

func TestCancellationFollowsConsecutiveMoves(t *testing.T) {
	f := newMoveFixture(t)
	f.applyChanges("move,third-1,large")
	f.applyProposal(f.scheduleLater(f.proposeChanges, "move,third-1,small"), "move:small", "overlap:small")
	signed, _ := f.requireSignature(f.proposeCancellation("third"), "overlap:third", "size:small")
	f.applySigned(signed)
	f.requireOneNeighborhood("third-1", "third")
}

func TestMergeCanBeCancelledBeforeItsMetersUploadAKey(t *testing.T) {
	f := newMoveFixture(t)
	current := f.findRoster("third")
	f.applyProposal(f.proposeMerge("large", "third"))
	f.extraLead, f.darkIDs = 0, slices.Concat(repeatRow(200, "large-%d"), repeatRow(60, "third-%d"))
	f.applyProposal(f.proposeCancellation("third"), "peers:third", "holders:large")
	f.requireOneNeighborhood("third-1", "third")
	if next := f.findRoster("third"); !slices.Equal(next.ListEpochKeys(), current.ListEpochKeys()) ||
		next.ExpiryInterval != current.ExpiryInterval {
		t.Errorf("the cancellation is %+v, expected the keys and the expiry of epoch %d", next.Header, current.Epoch)
	}
}
