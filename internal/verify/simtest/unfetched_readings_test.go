package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestReadingsAreFetchedSoonAfterRandomFaultsHaveHealed(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "unfetched-readings-after-faults", "^no_lost_total .* is not frozen", func() error {
		if violation := newTestSimulation(DrawPlan(8331043)).runToEnd().Violation; violation != nil {
			return violation
		}
		return nil
	})
}
