package authority_test

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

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
