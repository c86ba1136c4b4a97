package simtest

import (
	"testing"
	"time"
)

func (s *simulation) stepCenterClocks(step time.Duration) {
	for _, c := range s.centers {
		c.stepClock(step)
	}
}

// The fog loses the center while that is ahead. A timely change follows the correction, and starts within the outage.
func TestFastCenterClockBeforeABackhaulOutageLosesNoTotal(t *testing.T) {
	for name, natTimeout := range map[string]time.Duration{"direct": 0, "nat": mediumTiming.Cutoff * 2 / 3} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Mesh.NATTimeout, plan.MeterCounts, plan.MeshCount, plan.FogCount = natTimeout, []int{9}, 1, 4
			runEpochScript(t, plan, func(s *simulation) {
				s.stepCenterClocks(time.Hour)
				s.advanceIntervals(1)
				for _, f := range s.fogs[:3] {
					f.disconnectFrom(centerEndpoints, s.getDeadlineAfter(10))
				}
				s.stepCenterClocks(-time.Hour)
				s.advanceIntervals(1)
				s.commitRequest(s.buildChange(RotateEpoch))
				s.advanceIntervals(14)
				s.requireCompleteTotals(s.getOpenInterval() - 2)
			})
		})
	}
}
