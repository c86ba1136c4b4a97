package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// In each seed, 30 meters that are all holders share 50 kbit/s behind a NAT, and have a backlog after an outage.
// There are several, because any change of timing redraws a run.
func TestHoldersPollsDelayNoTotalAfterAnOutage(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "links/nat-polls-after-outage", "^(freshness|inclusion|no_lost_total) ", func() error {
		for _, seed := range []uint64{7402083, 7403528, 7404105, 7404440, 7404541, 7404614, 7404694} {
			if violation := Run(DrawPlan(seed), nil).Violation; violation != nil {
				return violation
			}
		}
		return nil
	})
}
