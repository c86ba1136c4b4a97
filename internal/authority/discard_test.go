package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

var discardExceptions = []string{"move:large", "closure:split"}

func listSplitRows(neighborhoodID string) []string {
	return repeatRow(50, "move,large-%d,"+neighborhoodID+",,f,s0")
}

// newSplitFixture signs a move of large-0 to large-49 into the new neighborhood "split", which is due in a day.
func newSplitFixture(t *testing.T, extraRows ...string) (*fixture, *enrollmentpb.SignedRosters) {
	f := newMoveFixture(t)
	f.standingExceptions = []string{"move:split", "closure:third", "holders:large", "draws:large"}
	signed, _ := f.requireSignature(f.proposeChanges(slices.Concat(listSplitRows("split"), extraRows)...))
	f.extraLead = 0
	return f, signed
}

func (f *fixture) requireNoSplit() {
	f.Helper()
	f.requireMembers("large", 200)
	f.requireOneNeighborhood("large-1", "large")
	if f.findRoster("split") != nil {
		f.Error("the center has a roster of split")
	}
}

func TestRenewalDiscardsAMissedSplit(t *testing.T) {
	t.Parallel()
	for missedCount := range 2 {
		t.Run(fmt.Sprint("missed renewals=", missedCount), func(t *testing.T) {
			f, _ := newSplitFixture(t)
			f.now = f.now.Add(2 * day)
			renewal := f.planRenewal(60).Proposal
			f.requireRefusal(renewal, discardExceptions...)
			signed, diff := f.requireSignature(renewal, discardExceptions...)
			for range missedCount {
				f.now = f.now.Add(day)
				signed, diff = f.requireSignature(f.planRenewal(60).Proposal)
			}
			f.requireText(diff, "without an epoch key: 0")
			f.applySigned(signed)
			f.requireNoSplit()

			f.applyProposal(f.proposeChanges(listSplitRows("split")...), "peers:split")
			f.requireOneNeighborhood("large-1", "split")
		})
	}
}

func TestMissedSplitCanBePlannedUnderAnotherName(t *testing.T) {
	t.Parallel()
	for _, isMissedAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("missed again=", isMissedAgain), func(t *testing.T) {
			f, _ := newSplitFixture(t)
			f.now, f.extraLead = f.now.Add(2*day), day
			f.requireSignature(f.proposeChanges(listSplitRows("other")...),
				"closure:split", "move:other", "overlap:other")
			if isMissedAgain {
				f.now = f.now.Add(2 * day)
				f.applyProposal(f.proposeRotation("large"), "closure:other", "move:large")
				f.requireNoSplit()
				return
			}
			f.applyChanges("add,a,large")
			f.requireOneNeighborhood("large-1", "other")
		})
	}
}

func TestMeterOfADiscardedSplitCanBeSwapped(t *testing.T) {
	f, _ := newSplitFixture(t)
	f.now = f.now.Add(2 * day)
	f.applyProposal(f.proposeChanges("swap,a,,large-2"), discardExceptions...)
	f.requireNoSplit()
	f.requireMembers("large", 200, "a")
}

func TestMissedSplitIsDiscardedOnlyWithEverySource(t *testing.T) {
	f, _ := newSplitFixture(t, repeatRow(60, "move,third-%d,split")...)
	f.now = f.now.Add(2 * day)
	_, _, err := f.signProposal(f.proposeRotation("large"), discardExceptions...)
	f.requireText(err, `rotate "third" in the same proposal`)
	f.applyProposal(f.proposeRotation("large", "third"), "move:large", "move:third", "peers:third", "closure:split")
	f.requireNoSplit()
	f.requireOneNeighborhood("third-1", "third")
}

func TestUnappliedSplitCanBeCancelled(t *testing.T) {
	f, _ := newSplitFixture(t)
	f.options.CancelsScheduled = true
	cancellation := f.proposeRotation("large")
	f.applyProposal(cancellation, discardExceptions...)
	f.requireNoSplit()
	if first := f.findRoster("large").FirstInterval; first != cancellation.EffectiveInterval {
		t.Errorf("the cancellation starts at interval %d, expected %d", first, cancellation.EffectiveInterval)
	}
}

func TestSplitFileChangesNothingAfterItsCancellation(t *testing.T) {
	f, split := newSplitFixture(t)
	f.options.CancelsScheduled = true
	f.applyProposal(f.proposeChanges("swap,a,,large-99"), discardExceptions...)
	if request := schemetest.Must(enrollment.BuildRequest(f.fleet.Topology, split)); proto.Size(request) > 0 {
		t.Fatalf("the request has %d rosters and %d neighborhoods, expected an empty one",
			len(request.Rosters), len(request.Neighborhoods))
	}
	f.options.CancelsScheduled = false
	f.applyProposal(f.proposeChanges(listSplitRows("split")...), "peers:split")
	f.applySigned(split)
	f.requireOneNeighborhood("large-1", "split")
}

func TestResetDiscardsAMissedSplit(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{nil, {"large"}} {
		for missedCount := range 2 {
			t.Run(fmt.Sprint("names=", names, " missed resets=", missedCount), func(t *testing.T) {
				f, split := newSplitFixture(t)
				f.now = f.now.Add(2 * day)
				reset := f.proposeReset(names...)
				f.requireRefusal(reset, discardExceptions...)
				f.signReset(reset, discardExceptions...)
				for range missedCount {
					f.now = f.now.Add(day)
					reset = f.proposeReset(names...)
				}
				signed, _ := f.requireSignature(reset)
				f.applySigned(signed)
				f.applySigned(split)
				f.requireNoSplit()
				f.requireText(f.applyProposal(f.proposeRotation("large")), "without an epoch key: 0")
				f.applyProposal(f.proposeChanges(listSplitRows("split")...), "peers:split")
				f.requireOneNeighborhood("large-1", "split")
			})
		}
	}
}

func TestResetDiscardsAMissedSplitOfTwoSources(t *testing.T) {
	f, _ := newSplitFixture(t, repeatRow(60, "move,third-%d,split")...)
	f.now = f.now.Add(2 * day)
	signed, diff := f.requireSignature(f.proposeReset(), "move:large", "move:third", "peers:third", "closure:split")
	f.requireText(diff, "without an epoch key: 0")
	if entry := signed.Rosters[0]; entry.BaseVersion != 1 || entry.ResumeVersion != 3 {
		t.Errorf("the reset abandons the versions between %d and %d, expected 1 and 3",
			entry.BaseVersion, entry.ResumeVersion)
	}
	f.applySigned(signed)
	f.requireNoSplit()
	f.requireOneNeighborhood("third-1", "third")
}

func TestResetKeepsAnAppliedOrPendingSplit(t *testing.T) {
	t.Parallel()
	for _, isApplied := range []bool{false, true} {
		t.Run(fmt.Sprint("applied=", isApplied), func(t *testing.T) {
			f, split := newSplitFixture(t)
			if isApplied {
				f.applySigned(split)
				f.now = f.now.Add(2 * day)
			}
			f.fleet.Topology.Neighborhoods[f.findRoster("large").Neighborhood].RosterVersion = 99
			signed, _ := f.requireSignature(f.proposeReset("large"))
			f.applySigned(signed)
			f.requireOneNeighborhood("large-1", "split")
		})
	}
}

func TestSplitThatIsAppliedAfterItsCancellationClosesOnBothSides(t *testing.T) {
	f, split := newSplitFixture(t)
	f.options.CancelsScheduled = true
	cancellation, _ := f.requireSignature(f.proposeRotation("large"), discardExceptions...)
	f.options.CancelsScheduled = false
	f.applySigned(split)
	f.requireText(f.tryApply(cancellation), "plan the change again")
	_, _, err := f.signProposal(f.proposeRotation("large"))
	f.requireText(err, `roster rotate "large" "split"`)
	f.now = f.now.Add(day)
	f.applyProposal(f.proposeRotation("large", "split"), "closure:split")
	f.requireOneNeighborhood("large-1", "large")
}

func TestQueueReservesTheNameOfANewNeighborhood(t *testing.T) {
	f, path := newFixture(t), t.TempDir()
	queue := schemetest.Must(enrollment.OpenQueue(path, f.fleet.Rosters))
	f.requireSuccess(queue.AddProposal(f.proposeChanges(listSplitRows("split")...), enrollmentpb.Digest{}))
	f.requireSuccess(queue.Close())
	queue = schemetest.Must(enrollment.OpenQueue(path, f.fleet.Rosters))
	defer queue.Close()
	f.requireText(queue.CheckNameUnused("split"), `creates a neighborhood "split"`)
	f.requireSuccess(queue.CheckNameUnused("large"))
}

func TestResetCancelsAnAppliedSplit(t *testing.T) {
	t.Parallel()
	for _, darkCount := range []int{0, 200} {
		t.Run(fmt.Sprint("meters without a next key=", darkCount), func(t *testing.T) {
			f, split := newSplitFixture(t)
			f.applySigned(split)
			f.options.CancelsScheduled, f.darkIDs = true, repeatRow(darkCount, "large-%d")
			signed, diff := f.requireSignature(f.proposeReset(), discardExceptions...)
			if strings.Contains(diff, "no total until their next rotation") {
				t.Error("the reset has placeholder keys")
			}
			f.applySigned(signed)
			f.requireOneNeighborhood("large-1", "large")
			f.now, f.options.CancelsScheduled, f.darkIDs = f.now.Add(2*day), false, nil
			f.applyProposal(f.proposeRotation())
			f.requireOneNeighborhood("large-1", "large")
		})
	}
}

// The merge is then in force, and its source is closed for good.
func TestMissedCancellationOfAMergeBlocksNoLaterChange(t *testing.T) {
	t.Parallel()
	for name, propose := range map[string]func(*fixture, ...string) *enrollmentpb.RosterProposal{
		"rotation": (*fixture).proposeRotation, "reset": (*fixture).proposeReset,
	} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(t)
			f.applyProposal(f.proposeMerge("large", "third"))
			f.extraLead = 0
			f.requireSignature(f.proposeCancellation("third"), "peers:third", "holders:large")
			f.now = f.now.Add(2 * day)
			signed, _ := f.requireSignature(propose(f))
			f.applySigned(signed)
			f.requireOneNeighborhood("third-1", "large")
		})
	}
}

func TestCancelledSplitBlocksNoRotation(t *testing.T) {
	f, path := newMoveFixture(t), t.TempDir()
	split := f.proposeChanges(listSplitRows("split")...)
	queue := schemetest.Must(enrollment.OpenQueue(path, f.fleet.Rosters))
	f.requireSuccess(errors.Join(queue.AddProposal(split, enrollmentpb.Digest{}), queue.Close()))
	f.requireSignature(split, "holders:large")
	f.extraLead, f.options.CancelsScheduled = 0, true
	f.applyProposal(f.proposeChanges("retire,large-99"), discardExceptions...)
	f.now, f.options.CancelsScheduled = f.now.Add(31*day), false
	f.applyProposal(f.planRenewal(60).Proposal)
	f.darkIDs = repeatRow(200, "large-%d") // No meter has uploaded its next key yet.
	rotation := f.getProposal(enrollment.PlanRotation(f.fleet, nil, f.options))
	_, err := f.newCheck().ReviewProposal(rotation)
	f.requireSuccess(err)

	queue = schemetest.Must(enrollment.OpenQueue(path, f.fleet.Rosters))
	defer queue.Close()
	_, err = f.newCheck(queue.Proposals...).ReviewProposal(rotation)
	f.requireSuccess(err)
}

func TestMergeCannotPrecedeTheStartOfItsSource(t *testing.T) {
	f, split := newSplitFixture(t)
	f.applySigned(split)
	_, err := enrollment.PlanClosure(f.fleet, []string{"split"}, "third", f.advanceOptions())
	f.requireText(err, "has no meters to merge before")
}

func TestChangeCanPrecedeTheDiscardingOfASplit(t *testing.T) {
	t.Parallel()
	for name, propose := range map[string]func(*fixture, ...string) *enrollmentpb.RosterProposal{
		"rotation": (*fixture).proposeRotation, "reset": (*fixture).proposeReset,
	} {
		for _, dayCount := range []uint32{2, 60} {
			t.Run(fmt.Sprintf("%s days=%d", name, dayCount), func(t *testing.T) {
				f, _ := newSplitFixture(t)
				f.now = f.now.Add(2 * day)
				join := f.proposeChanges("add,a,large")
				join.EffectiveInterval += dayCount * 96
				join.ExpiryInterval += dayCount * 96
				f.applyProposal(join, discardExceptions...)
				f.options.CancelsScheduled = true
				proposal := propose(f, "large")
				var exceptions []string
				if dayCount == 60 { // A closure after the erasure has needed no exception.
					exceptions = []string{"overlap:large"}
					f.requireRefusal(proposal, exceptions...)
				}
				signed, _ := f.requireSignature(proposal, exceptions...)
				f.applySigned(signed)
				f.requireNoSplit()
				if first := f.findRoster("large").FirstInterval; first != proposal.EffectiveInterval {
					t.Errorf("the change starts at interval %d, expected %d", first, proposal.EffectiveInterval)
				}
			})
		}
	}
}
