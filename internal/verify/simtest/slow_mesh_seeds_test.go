package simtest

import (
	"fmt"
	"testing"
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
