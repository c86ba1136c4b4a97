package simtest

import (
	"testing"
	"time"
)

// The relay has not synced when it returns, and waits to be asked.
func TestRelayThatMissesTheNoticeOfAnEpochJoinsItsFirstTotal(t *testing.T) {
	runForSeeds(t, "relays", 3, func(t *testing.T, seeded Plan) {
		plan := multihopLink.newPlan(seeded.Seed, 0, 20)
		useRelays(&plan)
		runEpochScript(t, plan, func(s *simulation) {
			s.commitRequest(s.buildChange(RotateEpoch))
			first := s.operator.neighborhoods[0].roster.FirstInterval
			s.scheduleFault(MeterDark, s.now, s.getCloseTime(first)-3*time.Minute, 19)
			s.runUntil(s.getCloseTime(first) + s.Timing.Deadline)
			s.requireCompleteTotals(first)
		})
	})
}
