package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Nearly half of the round trips exceed three times the lowest, although the link has no queue.
func TestJitterAndLossDoNotDelayTotalsDuringAChangeOfScheme(t *testing.T) {
	runForSeeds(t, "unlimited link", 2, func(t *testing.T, plan Plan) {
		plan.Timing = deployment.DefaultTiming()
		plan.Timing.Interval = 70 * time.Second
		plan.MeterCounts, plan.MeshCount, plan.SkipsReceiptChecks = []int{400, 80, 80}, 1, true
		plan.SetupIntervalCount, plan.IntervalCount, plan.DropoutPermille = 5, 14, 3
		plan.Radio = Link{BaseDelay: -200 * time.Millisecond, MaxDelay: 1600 * time.Millisecond, LossPercent: 5}
		s := newTestSimulation(plan)
		s.scheduleAt(7*s.Timing.Interval, func() { s.scheduleChanges([]Change{ChangeScheme}) })
		// The checks of the deadlines run, but not those at the end, which expect no intervals of key setup.
		if result := s.catchViolation(func() {
			s.provisionCluster()
			s.scheduleDeadlineChecks(s.getFirstRosterInterval())
			s.runUntil(s.getHealTime())
		}); result.Violation != nil || s.counts["deadlines_checked"] < 24 || s.counts["change/change_scheme"] != 1 {
			t.Errorf("the violation is %v and the counts are %v, expected 24 totals on time and a change",
				result.Violation, s.counts)
		}
	})
}
