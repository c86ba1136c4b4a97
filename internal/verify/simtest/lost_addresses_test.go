package simtest

// See journal/bug-relay-address-stays-lost.md.

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestAddressThatOneEpochHasLostIsTakenFromAnother(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, newTestSimulation(DrawPlan(8339814)))
}

func TestRelayShowsALostAddressWithinAShortInterval(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "relay-address-stays-lost", "^(freshness|inclusion) ", func() error {
		for _, seed := range []uint64{8351466, 8341769, 9111897} {
			if violation := newTestSimulation(DrawPlan(seed)).runToEnd().Violation; violation != nil {
				return violation
			}
		}
		return nil
	})
}
