package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// Three early totals need the backlog of the first meter, and the others were published without it.
func TestBacklogOfAStalledSourceIsFetchedWithinAnInterval(t *testing.T) {
	t.Parallel()
	plan := newMultihopPlan(150, 10, useRelays, useRealIntervals(3))
	knownbug.Expect(t, "backlog-behind-late-reports", "^no_lost_total .* is not published", func() error {
		return playEpochScript(plan, func(s *simulation) {
			first := s.getOpenInterval()
			s.meters[0].isSourceStalled = true
			s.advanceIntervals(1)
			s.meters[1].isSourceStalled = true
			s.advanceIntervals(3)
			s.meters[1].isSourceStalled = false
			s.advanceIntervals(60)
			s.meters[0].isSourceStalled = false
			for interval := first; interval < s.getOpenInterval(); interval++ {
				s.meters[0].recordReading(interval)
			}
			s.advanceIntervals(1)
			s.requireCompleteTotals(s.getOpenInterval())
		})
	})
}
