package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// Just before the freeze, the leader stops receiving from the meters and from the two center nodes that it tries first.
func TestLeaderThatLosesItsMetersAndTwoCenterNodesAddsAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "partial-partition-adds-timeouts", "^freshness .* expected at most 3s", func() error {
		return findFirstViolation([]uint64{502824}, func(seed uint64) *simulation {
			return newTestSimulation(DrawPlan(seed))
		})
	})
}
