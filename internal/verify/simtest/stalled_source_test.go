package simtest

import "testing"

// Three early totals need the backlog of the first meter, and the others were published without it.
func TestBacklogOfAStalledSourceIsFetchedWithinAnInterval(t *testing.T) {
	t.Parallel()
	plan := newMultihopPlan(150, 10, useRelays, useRealIntervals(3))
	runEpochScript(t, plan, func(s *simulation) {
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
}
