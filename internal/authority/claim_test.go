package authority_test

// A superseding proposal names the center's roster. That claim may be false, or become false before the file is
// applied.

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// claimRoster makes proposal supersede with the claim that the center holds claimed. It adds an upload for each
// member that has left, which the operator can sign with the keys of the meters that it has collected.
func (f *fixture) claimRoster(
	proposal *enrollmentpb.RosterProposal, claimed *roster.Roster,
) *enrollmentpb.RosterProposal {
	proposal.Kind = enrollmentpb.RosterProposal_KIND_SUPERSEDE
	latest := f.findRoster(claimed.NeighborhoodID)
	for _, proposed := range proposal.Rosters {
		if proposed.Neighborhood != claimed.Neighborhood {
			continue
		}
		proposed.BaseVersion, proposed.BaseDigest = uint32(claimed.Version), claimed.ComputeDigest()
		proposed.BaseRoster = schemetest.Must(claimed.MarshalBinary())
		for _, member := range roster.SubtractMembers(claimed.Members, latest.ListRemainingMembers()) {
			key := f.signEpochKey(f.meterKeys[member.Key], claimed.Neighborhood, latest.Epoch+1)
			proposed.UploadedKeys = append(proposed.UploadedKeys,
				&enrollmentpb.UploadedKey{MeterKey: member.Key[:], SignedKey: key.Append(nil)})
		}
	}
	return proposal
}

// findSignedBackfill returns the backfill that the authority signs for proposal, or nil after a refusal or without one.
func (f *fixture) findSignedBackfill(proposal *enrollmentpb.RosterProposal, exceptions ...string) *roster.Roster {
	signed, _, err := f.signProposal(proposal, exceptions...)
	if _, isRefusal := errors.AsType[authority.Refusal](err); !isRefusal {
		f.requireSuccess(err)
	}
	for index := 1; index < len(signed.GetRosters()); index++ {
		r := schemetest.Must(roster.Parse(signed.Rosters[index-1].Roster))
		if r.IsBackfillOf(schemetest.Must(roster.Parse(signed.Rosters[index].Roster))) {
			return r
		}
	}
	return nil
}

// newClaimFixture enrolls large-0 and the following meters in "large", and returns that first roster.
func newClaimFixture(t *testing.T, meterCount int) (*fixture, *roster.Roster) {
	t.Parallel()
	f := newEmptyFixture(t)
	f.applyChanges(repeatRow(meterCount, "add,large-%d,large,,f,s0")...)
	return f, f.findRoster("large")
}

// changeAfterAYear applies rows without an exception, after every earlier member has become established.
func (f *fixture) changeAfterAYear(rows ...string) {
	f.Helper()
	f.now = f.now.Add(366 * day)
	f.requireSuccess(f.installCertificate(f.requestCertificate(nil), "root-1", "root-2"))
	f.applyChanges(rows...)
}

func TestClaimOfAnOldRosterTakesNoHomeFromItsPeers(t *testing.T) {
	f, first := newClaimFixture(t, 50)
	f.changeAfterAYear(repeatRow(49, "add,a-%d,large")...)
	f.changeAfterAYear(repeatRow(98, "add,b-%d,large")...)
	if backfill := f.findSignedBackfill(f.claimRoster(f.proposeSupersede("large"), first)); backfill != nil {
		t.Errorf("the backfill has %d of 197 meters, from %d until %d", backfill.MemberCount, backfill.FirstInterval,
			backfill.ExpiryInterval)
	}
}

func TestClaimOfAnOldRosterGivesNoBackfillUnderTheMinimumSize(t *testing.T) {
	f, first := newClaimFixture(t, 50)
	f.now = f.now.Add(53 * day)
	f.applyChanges(repeatRow(24, "swap,new-%d,,large-%[1]d")...)
	f.now = f.now.Add(3 * day)
	if backfill := f.findSignedBackfill(f.claimRoster(f.proposeSupersede("large"), first)); backfill != nil {
		t.Errorf("the backfill has %d meters and %d holders", backfill.MemberCount, len(backfill.Committee))
	}
}

// The exception is for 7 holders whose erasure the authority has checked.
func TestExceptionForHoldersAdmitsNoRetiredMeterToABackfill(t *testing.T) {
	f, first := newClaimFixture(t, 200)
	f.changeAfterAYear(repeatRow(199, "add,a-%d,large")...)
	f.changeAfterAYear(repeatRow(150, "retire,large-%d")...)
	f.now = f.now.Add(10 * day)
	var retirements []string
	latest := f.findRoster("large")
	for _, slot := range latest.Committee {
		if id := latest.Members[slot].ID; id[0] == 'a' && len(retirements) < 7 {
			retirements = append(retirements, "retire,"+id)
		}
	}
	backfill := f.findSignedBackfill(f.claimRoster(f.proposeChanges(retirements...), first), "holders:large")
	if backfill != nil {
		retired := slices.DeleteFunc(slices.Clone(backfill.Committee), func(slot int) bool {
			return f.isEnrolled(backfill.Members[slot].ID)
		})
		t.Errorf("the backfill has %d meters, and %d of its %d holders are retired", backfill.MemberCount, len(retired),
			len(backfill.Committee))
	}
}

func TestClaimOfAnOldRosterSurroundsNoHomeWithMetersThatLeave(t *testing.T) {
	for _, stayingCount := range []int{1, 16} {
		t.Run(fmt.Sprint(stayingCount), func(t *testing.T) {
			f, first := newClaimFixture(t, 50)
			f.changeAfterAYear(repeatRow(49, "add,a-%d,large")...)
			f.changeAfterAYear(repeatRow(98, "add,b-%d,large")...)
			f.now = f.now.Add(366 * day)
			f.requireSuccess(f.installCertificate(f.requestCertificate(nil), "root-1", "root-2"))
			proposal := f.proposeChanges(repeatRow(50-stayingCount, "retire,large-%d")...)
			if backfill := f.findSignedBackfill(f.claimRoster(proposal, first)); backfill != nil {
				t.Errorf("%d of the backfill's %d meters stay; holders: %d", stayingCount, backfill.MemberCount,
					len(backfill.Committee))
			}
		})
	}
}

func TestMoveFollowsARenewalThatIsAppliedAfterItWasSuperseded(t *testing.T) {
	f := newMoveFixture(t)
	missed, _ := f.requireSignature(f.planRenewal(40).Proposal)
	first := missed.EffectiveInterval
	f.now = f.fleet.Deployment.Timing.StartTime(first).Add(-3 * day)
	superseding, _ := f.requireSignature(f.getProposal(enrollment.PlanSupersede(f.fleet, nil, 1<<31,
		f.advanceOptions())))
	f.applySigned(missed)
	f.applySigned(superseding)
	f.standingExceptions = append(f.standingExceptions, "move:small", "size:small")
	f.applyChanges("move,third-1,large", "move,large-1,small", "move,small-1,third")
	f.requireOneNeighborhood("third-1", "large")
	f.requireOneNeighborhood("large-1", "small")
}

func TestClaimOfAnOldRosterLoosensNoLimit(t *testing.T) {
	f := newFixture(t)
	first := f.findRoster("large")
	f.now = f.now.Add(30 * day)
	f.options.MinIncluded, f.options.MaxMissingPermille = new(150), new(10)
	f.applyProposal(f.proposeRotation("large"))
	f.options.MinIncluded, f.options.MaxMissingPermille = nil, nil
	f.now = f.now.Add(30 * day)
	backfill := f.findSignedBackfill(f.claimRoster(f.proposeSupersede("large"), first))
	if expected := f.findRoster("large").Limits; backfill == nil || backfill.Limits != expected {
		t.Errorf("the backfill is %+v, expected one with the limits %+v", backfill, expected)
	}
}

func TestNoIDGetsASecondNumber(t *testing.T) {
	f := newFixture(t)
	proposal := f.proposeChanges(repeatRow(50, "add,n%d,other,,f,s0")...)
	proposal.Kind = enrollmentpb.RosterProposal_KIND_RESET
	proposal.Rosters[0].NeighborhoodId, proposal.Rosters[0].BaseVersion = "large", 1
	_, _, err := f.signProposal(proposal)
	f.requireText(err, "its number is")
}
