package authority_test

import (
	"errors"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// See journal/bug-planner-passes-refused-proposal.md.
func TestAuthoritySignsWhatThePlannerPassedAfterAMissedRenewal(t *testing.T) {
	f := newFixture(t)
	f.requireSignature(f.planRenewal(60).Proposal)
	f.now, f.darkIDs = f.now.Add(41*day), repeatRow(30, "large-%d")
	swap := f.proposeChanges("swap,a,,large-99")
	knownbug.Expect(t, "K18", "under 90% of the meters have an epoch key", func() error {
		return f.signReviewedProposal(swap)
	})
}

// TestRandomQueues grants this exception in listStaleKeyException.
func TestAuthoritySignsWhatThePlannerPassed30DaysAfterAnUnappliedEpoch(t *testing.T) {
	f := newFixture(t)
	f.requireSignature(f.proposeRotation("large"))
	f.now = f.now.Add(30 * day)
	rotation := f.proposeRotation("large")
	knownbug.Expect(t, "K18", "with the epoch key of an earlier roster", func() error {
		return f.signReviewedProposal(rotation)
	})
}

// signReviewedProposal returns the authority's refusal of a proposal that the planner passes without a warning.
func (f *fixture) signReviewedProposal(proposal *enrollmentpb.RosterProposal) error {
	if warnings, err := f.newCheck().ReviewProposal(proposal); err != nil || len(warnings) > 0 {
		f.Log("the planner refuses or warns: ", err, warnings)
		return nil
	}
	_, _, err := f.signProposal(proposal)
	return err
}

// See journal/bug-merge-after-renewal.md.
func TestMergeFollowsARenewalBeforeItsMetersUploadAKey(t *testing.T) {
	f := newMoveFixture(t)
	f.applyProposal(f.proposeRotation("third"))
	f.darkIDs = repeatRow(60, "third-%d")
	merge := f.proposeMerge("large", "third")
	knownbug.Expect(t, "merge-after-renewal", "under 90% of the meters have an epoch key", func() error {
		_, err := f.newCheck().ReviewProposal(merge)
		return err
	})
}

// The fourth release's firmware refuses a key of another neighborhood: see journal/bug-merge-backfill-old-firmware.md.
func TestMissedMergeOfAnExpiredNeighborhoodSharesNoKey(t *testing.T) {
	f := newMoveFixture(t)
	f.now = f.now.Add(47 * day)
	signed, _ := f.requireSignature(f.proposeAfterMissedMerge("large", "third"))
	f.applySigned(signed)
	key := f.findSchedule("third").FindRoster(f.options.PlannedInterval).Members[0].EpochKey
	knownbug.Expect(t, "merge-backfill-old-firmware", "both neighborhoods", func() error {
		if slices.Contains(f.findRoster("large").ListEpochKeys(), key) {
			return errors.New("both neighborhoods list one epoch key")
		}
		return nil
	})
}
