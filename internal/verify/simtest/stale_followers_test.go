package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// See journal/bug-nat-retries-avoid-leader.md.
func TestRotationWithStaleFollowersBehindANATOmitsNoMeter(t *testing.T) {
	playRotation := func(connectedCount int) error {
		plan := natLink.newPlan(0, 12, 40)
		plan.Radio.LossPercent = 12
		return playEpochScript(plan, func(s *simulation) {
			for _, f := range s.fogs[connectedCount:] {
				f.disconnectFrom(centerEndpoints, s.getDeadlineAfter(12))
			}
			s.commitRequest(s.buildChange(RotateEpoch))
			s.advanceIntervals(10)
			s.requireCompleteTotals(s.operator.neighborhoods[0].roster.FirstInterval)
		})
	}
	if err := playRotation(3); err != nil {
		t.Fatalf("with every replica connected to the center: %v", err)
	}
	knownbug.Expect(t, "nat-retries-avoid-leader", "lacks meter", func() error { return playRotation(1) })
}
