package authority_test

import (
	"math"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func (f *fixture) proposeReset(names ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	return f.getProposal(enrollment.PlanReset(f.fleet, names, f.advanceOptions()))
}

// signReset returns the rosters that the center gets, which a repeated signing must not change.
func (f *fixture) signReset(proposal *enrollmentpb.RosterProposal, exceptions ...string) (rosters []*roster.Roster) {
	f.Helper()
	var requests [2]*rpc.ApplyRequest
	for index := range requests {
		signed, _, err := f.signProposal(proposal, exceptions...)
		f.requireSuccess(err)
		requests[index] = schemetest.Must(enrollment.BuildRequest(f.fleet.Topology, signed))
	}
	if !slices.EqualFunc(requests[0].Rosters, requests[1].Rosters, slices.Equal) {
		f.Error("signing the reset again gave other rosters")
	}
	for _, encoded := range requests[0].Rosters {
		rosters = append(rosters, schemetest.Must(roster.Parse(encoded)))
	}
	return rosters
}

func TestResetTakesMembersAndLimitsFromTheArchive(t *testing.T) {
	f := newFixture(t)
	forged := f.findRoster("large")
	genuine := *forged
	forged.Version, forged.Members, forged.Limits.MinIncluded = math.MaxUint16, f.findRoster("small").Members, 12
	f.fleet.Topology.Neighborhoods[forged.Neighborhood].RosterVersion = math.MaxUint16
	_, _, err := f.signProposal(f.proposeRotation("large"))
	f.requireText(err, "run fogsum roster reset")

	reset := f.signReset(f.proposeReset("large"))[0]
	if reset.Version != 2 || reset.Limits != genuine.Limits ||
		!slices.Equal(reset.ListEpochKeys(), genuine.ListEpochKeys()) {
		t.Errorf("the reset is %+v, expected version 2 with the limits and meters of version 1", reset.Header)
	}
	if reset.ExpiryInterval != genuine.ExpiryInterval {
		t.Errorf("the reused keys expire at interval %d, expected %d", reset.ExpiryInterval, genuine.ExpiryInterval)
	}
}

func TestResetListsNoExpiredKey(t *testing.T) {
	f := newFixture(t)
	genuine := f.findRoster("small")
	for _, member := range genuine.Members {
		f.darkIDs = append(f.darkIDs, member.ID)
	}
	f.now = f.now.Add(roster.MaxEpochLength)
	proposal := f.proposeReset("small")
	_, diff, _ := f.signProposal(proposal)
	f.requireText(diff, "no total until their next rotation: 1")
	for _, key := range f.signReset(proposal)[0].ListEpochKeys() {
		if slices.Contains(genuine.ListEpochKeys(), key) {
			t.Errorf("the reset lists the expired key %s", key)
		}
	}
}

func TestResetFollowsOrCancelsAScheduledChange(t *testing.T) {
	t.Parallel()
	for cancelsScheduled, expectedCount := range map[bool]int{false: 201, true: 200} {
		t.Run("", func(t *testing.T) {
			f := newFixture(t)
			f.extraLead = 10 * day
			f.applyChanges("add,later,large")
			joinInterval := f.options.EffectiveInterval
			f.extraLead, f.options.CancelsScheduled = 0, cancelsScheduled
			reset := f.signReset(f.proposeReset("large"))[0]
			if reset.MemberCount != expectedCount || (reset.FirstInterval < joinInterval) != cancelsScheduled {
				t.Errorf("the reset has %d meters from interval %d, expected %d; the join is at %d",
					reset.MemberCount, reset.FirstInterval, expectedCount, joinInterval)
			}
		})
	}
}

func TestResetClosesANeighborhoodThatTheArchiveLacks(t *testing.T) {
	f := newFixture(t)
	forged := *f.findRoster("small")
	forged.Neighborhood, forged.NeighborhoodID = 9, "forged"
	f.fleet.Rosters = append(f.fleet.Rosters, &forged)
	f.fleet.Topology.Neighborhoods = append(f.fleet.Topology.Neighborhoods,
		&rpc.NeighborhoodStatus{Neighborhood: &rpc.Neighborhood{Number: 9, Id: "forged"}, RosterVersion: 1})
	proposal := f.proposeReset()
	f.requireRefusal(proposal, "closure:forged")
	rosters := f.signReset(proposal, "closure:forged")
	if len(rosters) != 3 || !rosters[2].IsClosing() || rosters[2].Neighborhood != 9 {
		t.Fatalf("the reset has %d rosters, expected 3, of which the last closes neighborhood 9", len(rosters))
	}
	forged = *rosters[2]
	if rosters = f.signReset(f.proposeReset()); len(rosters) != 2 {
		t.Errorf("the second reset has %d rosters, expected none for the closed neighborhood", len(rosters))
	}
}

func TestResetOfOneNeighborhoodCarriesBothSidesOfAMove(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"third", "large"} {
		t.Run(id, func(t *testing.T) {
			f := newMoveFixture(t)
			f.requireSignature(f.scheduleLater(f.proposeChanges, "move,third-1,large"))
			signed, _ := f.requireSignature(f.proposeReset(id))
			f.applySigned(signed)
			f.requireOneNeighborhood("third-1", "large")
		})
	}
}

func TestResetCarriesAMissedMoveOnlyWithBothSides(t *testing.T) {
	t.Parallel()
	for _, id := range []string{"third", "large"} {
		t.Run(id, func(t *testing.T) {
			f := newMoveFixture(t)
			f.requireSignature(f.proposeChanges("move,third-1,large"))
			f.now = f.now.Add(2 * day)
			signed, _ := f.requireSignature(f.proposeReset(id))
			f.requireText(f.tryApply(signed), "the earliest interval that can change")
			signed, _ = f.requireSignature(f.proposeReset("third", "large"))
			f.applySigned(signed)
			f.requireOneNeighborhood("third-1", "large")
		})
	}
}

func TestResetPostponesBothSidesOfAnUnappliedMove(t *testing.T) {
	f := newMoveFixture(t)
	f.requireSignature(f.proposeChanges("move,third-1,large"))
	f.requireSignature(f.scheduleLater(f.proposeChanges, "retire,large-9"))
	signed, _ := f.requireSignature(f.proposeReset())
	f.applySigned(signed)
	f.requireOneNeighborhood("third-1", "large")
}

func TestResetCancelsBothSidesOfAMove(t *testing.T) {
	t.Parallel()
	for id, otherID := range map[string]string{"third": "large", "large": "third"} {
		t.Run(id, func(t *testing.T) {
			f := newMoveFixture(t)
			f.applyProposal(f.scheduleLater(f.proposeChanges, "move,third-1,large"))
			f.options.CancelsScheduled, f.omittedIDs = true, []string{otherID}
			reset := f.proposeReset(id)
			_, _, err := f.signProposal(reset)
			f.requireText(err, "reset both")
			f.omittedIDs = nil
			signed, _ := f.requireSignature(reset)
			f.applySigned(signed)
			f.requireOneNeighborhood("third-1", "third")
		})
	}
}

func TestResetAfterAnAppliedMoveChangesOnlyItsNeighborhood(t *testing.T) {
	f := newMoveFixture(t)
	f.applyChanges("move,third-1,large")
	f.now = f.now.Add(2 * day)
	if count := len(f.signReset(f.proposeReset("large"))); count != 1 {
		t.Errorf("the center gets %d rosters, expected 1", count)
	}
}

func TestResetCancelsBothSidesOfAMerge(t *testing.T) {
	f := newMoveFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeMerge, "large", "third"))
	f.options.CancelsScheduled = true
	f.standingExceptions = append(f.standingExceptions, "holders:large", "peers:third")
	signed, _ := f.requireSignature(f.proposeReset())
	f.applySigned(signed)
	f.requireOneNeighborhood("third-1", "third")
}

func TestResetIncludesANeighborhoodWithAScheduledClosure(t *testing.T) {
	f := newMoveFixture(t)
	f.applyProposal(f.scheduleLater(f.proposeMerge, "large", "third"))
	closure := f.findRoster("third")
	f.requireSuccess(f.installCertificate(f.requestCertificate(nil), "root-1", "root-2"))
	signed, _ := f.requireSignature(f.proposeReset())
	f.applySigned(signed)
	if reset := f.findRoster("third"); !closure.IsRevokedBy(reset) || reset.FirstInterval != closure.FirstInterval {
		t.Errorf("the last roster of third is %+v, expected its closure under the new certificate", reset.Header)
	}
	f.requireOneNeighborhood("third-1", "large")
}

func TestResetDelaysNoSingleSideOfAMove(t *testing.T) {
	f := newMoveFixture(t)
	move, _ := f.requireSignature(f.proposeChanges("move,third-1,large"))
	_, _, err := f.signProposal(f.proposeReset("third"))
	f.requireText(err, "apply that first")
	f.applySigned(move)
	signed, _ := f.requireSignature(f.proposeReset("third"))
	f.applySigned(signed)
	f.requireOneNeighborhood("third-1", "large")
}

func TestNoChangePrecedesAResetThatCarriesAMissedMove(t *testing.T) {
	f := newMoveFixture(t)
	f.requireSignature(f.proposeChanges("move,third-1,large"))
	f.now = f.now.Add(2 * day)
	signed, _ := f.requireSignature(f.proposeReset())
	f.applySigned(signed)
	f.extraLead = 0
	signed, _ = f.requireSignature(f.proposeRotation("large"))
	f.applySigned(signed)
	f.requireOneNeighborhood("third-1", "large")
}

func TestMissedResetMarksNoKeyOfAMissedEpochAsUsed(t *testing.T) {
	f := newFixture(t)
	f.requireSignature(f.proposeRotation("small"))
	f.requireSignature(f.proposeReset("small"))
	f.applyProposal(f.proposeRotation("small"))
}
