package authority_test

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// See journal/bug-planner-passes-refused-proposal.md.
func TestAuthoritySignsWhatThePlannerPassedAfterAMissedRenewal(t *testing.T) {
	f := newFixture(t)
	f.requireSignature(f.planRenewal(60).Proposal)
	f.now, f.darkIDs = f.now.Add(41*day), repeatRow(30, "large-%d")
	swap := f.proposeChanges("swap,a,,large-99")
	knownbug.Expect(t, "K18", "under 90% of the meters have an epoch key", func() error {
		if _, err := f.newCheck().ReviewProposal(swap); err != nil {
			t.Log("the planner refuses: ", err)
			return nil
		}
		_, _, err := f.signProposal(swap)
		return err
	})
}
