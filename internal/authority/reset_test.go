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
	*forged = *f.findRoster("small")
	forged.Neighborhood, forged.NeighborhoodID = genuine.Neighborhood, genuine.NeighborhoodID
	forged.Version, forged.Limits.MinIncluded = math.MaxUint16, 12
	f.fleet.Topology.Neighborhoods[forged.Neighborhood].RosterVersion = math.MaxUint16
	for _, proposal := range []*enrollmentpb.RosterProposal{f.proposeChanges("add,a,large"),
		f.proposeSupersede("large")} {
		_, _, err := f.signProposal(proposal)
		f.requireText(err, "run fogsum roster reset")
	}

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

func TestResetWaitsOnlyWhereAChangeIsPending(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	f.applyChanges("add,later,large")
	joinInterval := f.options.EffectiveInterval
	f.extraLead = 0
	rosters := f.signReset(f.proposeReset())
	if large, small := rosters[0], rosters[1]; large.MemberCount != 201 || large.FirstInterval != joinInterval ||
		small.FirstInterval != f.options.EffectiveInterval {
		t.Errorf("the resets start at the intervals %d and %d, expected %d and %d",
			large.FirstInterval, small.FirstInterval, joinInterval, f.options.EffectiveInterval)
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
	f.updateTopology()
	if rosters = f.signReset(f.proposeReset()); len(rosters) != 2 {
		t.Errorf("the second reset has %d rosters, expected none for the closed neighborhood", len(rosters))
	}
}

func TestResetCarriesAMissedMoveOnlyWithBothSides(t *testing.T) {
	f := newMoveFixture(t)
	f.requireSignature(f.proposeChanges("move,third-1,large"))
	f.now = f.now.Add(2 * day)
	for _, id := range []string{"third", "large"} {
		_, _, err := f.signProposal(f.proposeReset(id))
		f.requireText(err, "name both neighborhoods")
	}
	f.applyProposal(f.proposeReset("third", "large"))
	f.requireOneNeighborhood("third-1", "large")
}

func TestResetCarriesAMissedSplit(t *testing.T) {
	f := newMoveFixture(t)
	f.requireSignature(f.proposeChanges(repeatRow(6, "move,third-%d,split,,f,s0")...))
	f.keepQueue()
	f.now = f.now.Add(2 * day)
	f.applyProposal(f.proposeReset())
	f.requireOneNeighborhood("third-1", "split")
}

func TestResetProposesNoWaitingOperation(t *testing.T) {
	f := newFixture(t)
	f.proposeChanges(append(repeatRow(50, "add,new-%d,new,,f,s0"), "retire,large-1")...)
	f.keepQueue()
	f.applyProposal(f.proposeReset())
	f.requireMembers("large", 200)
	if count := len(f.plannedQueue); count != 2 || f.findRoster("new") != nil {
		t.Errorf("%d changes are waiting, expected both", count)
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

func TestResetIncludesANeighborhoodWithAScheduledClosure(t *testing.T) {
	f := newMoveFixture(t)
	f.applyProposal(f.proposeMerge("large", "third"))
	f.extraLead = 0
	closure := f.findRoster("third")
	f.requireSuccess(f.installCertificate(f.requestCertificate(nil), "root-1", "root-2"))
	signed, _ := f.requireSignature(f.proposeReset())
	f.applySigned(signed)
	if reset := f.findRoster("third"); !closure.IsRevokedBy(reset) || reset.FirstInterval != closure.FirstInterval {
		t.Errorf("the last roster of third is %+v, expected its closure under the new certificate", reset.Header)
	}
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
	f.requireText(f.applyProposal(f.proposeSupersede("small")), "without an epoch key: 0")
}
