package simtest

import "testing"

// With 12% loss, a meter needs the followers to pass on its retries. See journal/bug-nat-retries-avoid-leader.md.
func TestRotationWithStaleFollowersBehindANATOmitsNoMeter(t *testing.T) {
	for name, connectedCount := range map[string]int{"connected": 3, "stale": 1} {
		runForSeeds(t, name, 1, func(t *testing.T, seeded Plan) {
			plan := natLink.newPlan(seeded.Seed, 12, 40)
			plan.Radio.LossPercent = 12
			runEpochScript(t, plan, func(s *simulation) {
				for _, f := range s.fogs[connectedCount:] {
					f.disconnectFrom(centerEndpoints, s.getDeadlineAfter(12))
				}
				s.commitRequest(s.buildChange(RotateEpoch))
				s.advanceIntervals(10)
				s.requireCompleteTotals(s.operator.neighborhoods[0].roster.FirstInterval)
			})
		})
	}
}
