package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// expectFailingSeed runs one seed of TestSeeds that shows a known bug.
func expectFailingSeed(t *testing.T, name, errorPattern string, seed uint64) {
	t.Parallel()
	knownbug.Expect(t, name, errorPattern, func() error {
		return findFirstViolation([]uint64{seed}, func(seed uint64) *simulation {
			return newTestSimulation(DrawPlan(seed))
		})
	})
}

// Just before the freeze, the leader stops receiving from the meters and from the two center nodes that it tries first.
func TestLeaderThatLosesItsMetersAndTwoCenterNodesAddsAtMostThreeSeconds(t *testing.T) {
	expectFailingSeed(t, "partial-partition-adds-timeouts", "^freshness .* expected at most 3s", 502824)
}
