package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// The link is that of scenarios/scale/uneven-peak-failure.yaml. 170 dark meters must each miss four requests.
func TestFailoverAtTheCutoffOfAStormRepeatsNoRequests(t *testing.T) {
	t.Parallel()
	killLeaderAtCutoff := func(s *simulation, closeTime time.Duration) {
		s.scheduleAt(closeTime+s.Timing.Cutoff, func() { killProcess(s.findFogLeader()) })
	}
	c := radioCase{
		plan: newMeshPlan(0, useLongBurst, func(p *Plan) {
			p.Timing.Interval, p.DropoutPermille = 130*time.Second, 5
			p.Radio = newUniformLink(200*time.Millisecond, 800*time.Millisecond, 2)
		}),
		faults: []radioFault{disconnectStormMeters, killLeaderAtCutoff}, maxAddedLatency: 6 * time.Second,
	}
	for _, seed := range []uint64{70006, 70008} {
		if m, _ := c.measureSeed(seed); len(m.failures) > 0 || c.countPassed(m.current) < len(m.current) {
			t.Errorf("seed %d: the totals are %+v with failures %q, expected at most %s added",
				seed, m.current, m.failures, c.maxAddedLatency)
		}
	}
}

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
			s.promises.scheduleDeadlineChecks(s.getFirstRosterInterval())
			s.runUntil(s.getHealTime())
		}); result.Violation != nil || s.counts["deadlines_checked"] < 24 || s.counts["change/change_scheme"] != 1 {
			t.Errorf("the violation is %v and the counts are %v, expected 24 totals on time and a change",
				result.Violation, s.counts)
		}
	})
}
