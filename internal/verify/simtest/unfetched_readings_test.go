package simtest

import (
	"testing"
	"time"
)

// The clocks of three meters and the center are wrong at once.
// See journal/bugs/collection/unfetched-readings-after-faults.md.
func TestReadingsAreFetchedSoonAfterRandomFaultsHaveHealed(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, newTestSimulation(DrawPlan(8331043)))
}

// Two meters step back while the center is ahead, and then restart.
// See journal/bugs/clocks/two-wrong-clocks-drop-reading.md.
func TestOtherMetersOutvoteTwoWrongClocksBeforeARestart(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, newTestSimulation(DrawPlan(9500147)))
}

// The same as a script, whose faults do not depend on the traffic before them.
func TestWaitingReadingOutlastsOppositeClockStepsAndARestart(t *testing.T) {
	runForSeeds(t, "hour", 8, func(t *testing.T, plan Plan) {
		plan.MeterCounts = []int{12}
		if err := playEpochScript(plan, func(s *simulation) {
			id, end := totalID{0, s.getOpenInterval() + 3}, s.getDeadlineAfter(10)
			s.scheduleFault(MeterDark, s.now, s.getDeadlineAfter(5), 0, 1)
			s.scheduleFault(MeterReboot, s.getDeadlineAfter(9), end, 0, 1)
			s.advanceIntervals(4)
			for _, server := range s.listServers() {
				server.stepClockUntil(time.Hour, end)
			}
			for _, m := range s.meters[:2] {
				m.stepClockUntil(-time.Hour, end)
			}
			if s.advanceIntervals(12); !s.isPublished(id) {
				s.failf(NoLostTotal, "%s is not published", id)
			}
		}); err != nil {
			t.Error(err)
		}
	})
}
