package simtest

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// In each seed, 30 meters that are all holders share 50 kbit/s behind a NAT, and have a backlog after an outage.
func TestSeedsOfASlowMeshBehindANAT(t *testing.T) {
	for _, seed := range []uint64{7402083, 7403528, 7404105, 7404440, 7404541, 7404614, 7404694} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, newTestSimulation(DrawPlan(seed)))
		})
	}
}

// One of those plans passes only with some random draws.
func TestPlansOfASlowMeshBehindANATPassWithOtherSeeds(t *testing.T) {
	seeds := make([]uint64, 100)
	for index := range seeds {
		seeds[index] = uint64(index)
	}
	t.Parallel()
	knownbug.Expect(t, "key-setup-fills-slow-mesh", "^(freshness|inclusion|no_lost_total) ", func() error {
		return findFirstViolation(seeds, func(seed uint64) *simulation {
			plan := DrawPlan(7404694)
			plan.Seed = seed
			return newTestSimulation(plan)
		})
	})
}
