package authority_test

// Attacks on the chain that the authority stops. See journal/roster-chain-review.md.

import (
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// signWithStolenKey signs a rotation of "large" in a copy of the authority's directory.
func (f *fixture) signWithStolenKey() *roster.Roster {
	thief := *f
	thief.authorityPath = f.TempDir()
	f.requireSuccess(os.CopyFS(thief.authorityPath, os.DirFS(f.authorityPath)))
	thief.restrictKeyFiles()
	signed, _ := thief.requireSignature(thief.proposeRotation("large"))
	return schemetest.Must(roster.Parse(signed.Rosters[0].Roster))
}

func TestClaimNeedsARosterThatThisAuthoritySignedForTheNeighborhood(t *testing.T) {
	f := newFixture(t)
	altered, stolen := *f.findRoster("large"), f.signWithStolenKey()
	altered.ExpiryInterval = altered.FirstInterval + 1
	requireRejection := func(claimed *roster.Roster) {
		t.Helper()
		proposal := f.proposeSupersede("large")
		proposed := proposal.Rosters[0]
		proposed.BaseVersion, proposed.BaseDigest = uint32(claimed.Version), claimed.ComputeDigest()
		proposed.BaseRoster = schemetest.Must(claimed.MarshalBinary())
		_, _, err := f.signProposal(proposal)
		f.requireText(err, "has not signed the center's roster")
	}
	requireRejection(&altered)
	requireRejection(f.findRoster("small"))
	f.requireSuccess(f.installCertificate(f.requestCertificate(nil), "root-1", "root-2"))
	f.applyProposal(f.proposeRotation("large"))
	requireRejection(stolen)
}

func TestEveryClaimCountsAsADrawAndRestoresNoMeter(t *testing.T) {
	f := newFixture(t)
	first := f.findRoster("large")
	f.applyChanges("retire,large-1")
	withoutRoster := f.proposeSupersede("large")
	withoutRoster.Rosters[0].BaseVersion, withoutRoster.Rosters[0].BaseDigest = 0, nil
	for _, proposal := range []*enrollmentpb.RosterProposal{
		withoutRoster, f.claimRoster(f.proposeSupersede("large"), first),
	} {
		signed, _ := f.requireSignature(proposal)
		next := schemetest.Must(roster.Parse(signed.Rosters[0].Roster))
		if _, isListed := roster.IndexByID(next.Members)["large-1"]; isListed {
			t.Errorf("version %d lists the retired meter", next.Version)
		}
	}
	f.requireRefusal(f.claimRoster(f.proposeSupersede("large"), first), "draws:large")
}

func TestProposedTimesExtendNoNoticeOrValidity(t *testing.T) {
	f := newFixture(t)
	for _, effective := range []uint32{0, f.options.EffectiveInterval + 400*96, math.MaxUint32 - 46*96} {
		for _, validDayCount := range []uint32{45, 46} {
			proposal := f.proposeSupersede("small")
			proposal.Rosters[0].Rotate, proposal.IsRelative = true, true
			proposal.EffectiveInterval, proposal.ExpiryInterval = effective, effective+validDayCount*96
			signed, _, _ := f.signProposal(proposal)
			for _, entry := range signed.GetRosters() {
				r, current := schemetest.Must(roster.Parse(entry.Roster)), f.options.PlannedInterval
				if r.FirstInterval > current+2*96+1 || r.ExpiryInterval > r.FirstInterval+45*96 {
					t.Errorf("in interval %d, effective_interval %d gives an epoch from %d to %d",
						current, effective, r.FirstInterval, r.ExpiryInterval)
				}
			}
		}
	}
}

// The operator could collect the meter between the two changes.
func TestReturnWithALongerNoticeThanTheRemovalNeedsAnException(t *testing.T) {
	f := newFixture(t)
	f.extraLead = day
	f.applyChanges("retire,large-1")
	f.requireRefusal(f.proposeChanges("add,large-1,large"), "retired:large")
}

func TestUndoingAClosureNeedsTheMinimumSize(t *testing.T) {
	f := newMoveFixture(t)
	f.applyProposal(f.proposeMerge("", "third"))
	f.extraLead, f.standingExceptions = 0, []string{"peers:third", "holders:third"}
	f.applyExceptionally(f.proposeChanges(repeatRow(49, "add,third-%d,third")...), "size:third")
}

func TestBackfillThatListsAMovedMeterDelaysItsNextMove(t *testing.T) {
	f := newMoveFixture(t)
	f.now, f.extraLead = f.now.Add(50*day), 0
	f.applyProposal(f.proposeRotation("large", "small"))
	f.applyChanges("move,third-1,large")
	f.requireRefusal(f.proposeChanges("move,third-1,small"), "overlap:small", "move:small")
}

func TestBackfillLimitsTheSeatsOfNewcomers(t *testing.T) {
	f := newFixture(t)
	f.applyChanges(repeatRow(150, "add,new-%d,large")...)
	expiry := f.findRoster("large").ExpiryInterval
	f.now = f.now.Add(47 * day)
	f.applyProposal(f.proposeRotation("large"))
	backfill := f.findSchedule("large").FindRoster(expiry)
	newcomerSlots := slices.DeleteFunc(slices.Clone(backfill.Committee), func(slot int) bool {
		return !strings.HasPrefix(backfill.Members[slot].ID, "new-")
	})
	if !backfill.Covers(expiry) || len(newcomerSlots) > 6 {
		t.Errorf("epoch %d has %d newcomers as holders, expected a backfill with at most 6",
			backfill.Epoch, len(newcomerSlots))
	}
}

// requireKeyLifetime checks that the latest roster ends within 45 days of origin.
func (f *fixture) requireKeyLifetime(neighborhoodID string, origin uint32) {
	f.Helper()
	if expiry := f.findRoster(neighborhoodID).ExpiryInterval; expiry > origin+45*96 {
		f.Errorf("%s expires at interval %d, expected at most %d", neighborhoodID, expiry, origin+45*96)
	}
}

func TestMissedSplitProlongsNoKey(t *testing.T) {
	f := newMoveFixture(t)
	missed := f.missChange(repeatRow(6, "move,large-%d,split,,f,s0")...)
	f.now = f.now.Add(20 * day)
	f.applyProposal(f.proposeSupersede())
	f.requireKeyLifetime("split", missed.EffectiveInterval)
}

// The number of a forged epoch is above every signed one, so such an upload alone looks unspent.
func TestRepeatedResetProlongsNoKeyThatWasSignedForAForgedEpoch(t *testing.T) {
	f := newFixture(t)
	applyReset := func() {
		proposal := f.proposeReset("large")
		for slot, member := range f.findRoster("large").Members {
			uploaded := f.signEpochKey(f.meterKeys[member.Key], 0, 999)
			proposal.Rosters[0].UploadedKeys[slot].SignedKey = uploaded.Append(nil)
		}
		f.applyProposal(proposal)
	}
	applyReset()
	origin := f.findRoster("large").FirstInterval
	f.now = f.now.Add(20 * day)
	applyReset()
	f.requireKeyLifetime("large", origin)
}

func TestNoEpochCopiesThePlaceholderKeysOfAReset(t *testing.T) {
	f := newFixture(t)
	f.darkIDs, f.now, f.extraLead = repeatRow(12, "small-%d"), f.now.Add(roster.MaxEpochLength), day
	f.applyProposal(f.proposeReset("small"))
	_, _, err := f.signProposal(f.proposeChanges(repeatRow(2, "add,new-%d,small")...))
	f.requireText(err, roster.ErrTooFewKeys.Error())
}
