package simtest

import (
	"testing"
	"time"
)

// The reports wait for the fog when every clock steps back, except those of two meters that the total needs.
func TestReportsOutlastAStepBackOfMostClocks(t *testing.T) {
	runForSeeds(t, "hour", 8, func(t *testing.T, plan Plan) {
		plan.MeterCounts = []int{12}
		err := playEpochScript(plan, func(s *simulation) {
			id := totalID{0, s.getOpenInterval()}
			s.scheduleFault(MeterDark, s.now, s.getDeadlineAfter(2), 0, 1)
			s.advanceIntervals(1)
			stepped := s.listServers()
			for _, m := range s.meters[2:] {
				stepped = append(stepped, &m.process)
			}
			for _, p := range stepped {
				p.stepClockUntil(-time.Hour, s.getDeadlineAfter(3))
			}
			if s.advanceIntervals(8); !s.isPublished(id) {
				s.failf(NoLostTotal, "%s is not published", id)
			}
		})
		if err != nil {
			t.Error(err)
		}
	})
}
