package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// A center node resumes from a pause of several intervals, and proposes a change with a time from before it.
// See journal/bug-stale-change-loses-total.md.
func TestChangeWithAnOutdatedTimeLosesNoTotal(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "stale-change-loses-total", "^no_lost_total ", func() error {
		return findFirstViolation([]uint64{21000356}, func(seed uint64) *simulation {
			return newTestSimulation(DrawPlan(seed))
		})
	})
}
