package simtest

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// In each seed, 30 meters that are all holders share 50 kbit/s behind a NAT, and have a backlog after an outage.
func TestSeedsOfASlowMeshBehindANAT(t *testing.T) {
	for _, seed := range []uint64{7402083, 7403528, 7404105, 7404440, 7404541, 7404614} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, newTestSimulation(DrawPlan(seed)))
		})
	}
	t.Run("7404694", func(t *testing.T) { // Its key setup ends after its faults.
		t.Parallel()
		knownbug.Expect(t, "key-setup-fills-slow-mesh", "^(freshness|inclusion|no_lost_total) ", func() error {
			if violation := newTestSimulation(DrawPlan(7404694)).runToEnd().Violation; violation != nil {
				return violation
			}
			return nil
		})
	})
}
