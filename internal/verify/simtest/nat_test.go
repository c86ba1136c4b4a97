package simtest

// These tests cover what meters send unasked behind a NAT.

import (
	"fmt"
	"testing"
)

// Every meter is a holder. The mesh carries about 3 exchanges per second, which 64 keepalives alone would take.
func TestHoldersPollsDelayNoTotalAfterAnOutage(t *testing.T) {
	link := multihopLink
	link.mesh.Multihop.PHYKbps, link.mesh.Multihop.Radius, link.mesh.NATTimeout = 50, 2.5, natLink.mesh.NATTimeout
	for _, meterCount := range []int{40, 50} {
		runForSeeds(t, fmt.Sprintf("%d meters", meterCount), 3, func(t *testing.T, seeded Plan) {
			s := newLinkSimulation(link.newPlan(seeded.Seed, 5, meterCount))
			s.HasScriptedOutage = true
			s.scheduleFault(FogCrash, s.getCloseTime(firstInterval+1), s.getHealTime(), 0, 1, 2)
			requireAllPublished(t, s)
		})
	}
}

func TestRetriesReachALeaderWithoutFollowers(t *testing.T) {
	runForSeeds(t, "12% loss", 2, func(t *testing.T, seeded Plan) {
		const meterCount, intervalCount = 100, 8
		plan := natLink.newPlan(seeded.Seed, intervalCount, meterCount)
		plan.Timing, plan.Radio.LossPercent = longTiming, 12
		s := newTestSimulation(plan)
		s.scheduleFault(FogCrash, s.getCloseTime(firstInterval)+s.Timing.Deadline, s.getHealTime(), 1, 2)
		requireAllPublished(t, s)
		requireIncludedFraction(t, s, 0.99)
	})
}
