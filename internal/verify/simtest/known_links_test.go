package simtest

// These tests show the open bugs of slow links. Each has several seeds, because any change of timing redraws a run.

import (
	"fmt"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestEveryTotalOfARadioCasePasses(t *testing.T) {
	const maxSeedCount = 24
	for _, name := range []string{"multihop-dark-after-report", "multihop-hidden-addresses", "relays-reboot"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := radioCases[slices.IndexFunc(radioCases, func(c radioCase) bool { return c.name == name })]
			knownbug.Expect(t, "links/"+name, "totals pass", func() error {
				for seed := range uint64(maxSeedCount) {
					m, result := c.measureSeed(seed)
					if result.Violation != nil {
						return result.Violation
					} else if count := c.countPassed(m.current); count < len(m.current) {
						return fmt.Errorf("seed %d: %d of %d totals pass", seed, count, len(m.current))
					}
				}
				return nil
			})
		})
	}
}

// In each seed, 30 meters that are all holders share 50 kbit/s behind a NAT, and have a backlog after an outage.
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
