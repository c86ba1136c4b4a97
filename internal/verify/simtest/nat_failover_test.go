package simtest

import (
	"testing"
	"time"
)

// fog0 and fog1 fail together. Without a backhaul they still give receipts, which end the meters' retries.
func TestLoneLeaderBehindANATLeavesOutNoLiveMeter(t *testing.T) {
	for name, isKilled := range map[string]bool{"no backhaul": false, "killed": true} {
		runForSeeds(t, name, 2, func(t *testing.T, seeded Plan) {
			plan := natLink.newPlan(seeded.Seed, 16, 40)
			plan.HasScriptedOutage = true
			s := newLinkSimulation(plan)
			start := s.getCloseTime(firstInterval) + s.Timing.Interval/2
			s.scheduleFault(MeterDark, start, never/4, 0)
			if isKilled {
				s.scheduleFault(FogCrash, start, s.getHealTime(), 0, 1)
			}
			s.scheduleAt(start, func() {
				for _, f := range s.fogs[:2] {
					f.disconnectFrom(centerEndpoints|1<<s.fogs[2].endpoint, s.getHealTime())
				}
			})
			requireNoViolation(t, s)
			requirePublishedBy(t, s, s.listTotalIDs(firstInterval+8), s.getHealTime())
		})
	}
}

// fog2 leads alone, and waits for the dead meter 0 until fog1 returns.
func TestLoneLeaderBehindANATMeetsTheDeadlineOnceAMajorityIsBack(t *testing.T) {
	for name, test := range map[string]struct {
		fault       Fault
		unreachable endpointSet
	}{
		"restart":                    {FogCrash, 0},
		"empty disk":                 {FogEmptyDisk, 0},
		"end of a pause":             {FogPause, 0},
		"end of a partition":         {FogPartition, 0},
		"restart without the center": {FogCrash, centerEndpoints},
		"return without the center":  {FogPartition, centerEndpoints},
	} {
		runForSeeds(t, name, 2, func(t *testing.T, seeded Plan) {
			plan := natLink.newPlan(seeded.Seed, 6, 20)
			plan.HasScriptedOutage = true
			s := newLinkSimulation(plan)
			start, closeTime := s.getCloseTime(firstInterval)+s.Timing.Interval/2, s.getCloseTime(firstInterval+3)
			s.scheduleFault(MeterDark, start, never/4, 0)
			s.scheduleFault(FogCrash, start, s.getHealTime(), 0)
			s.scheduleFault(test.fault, start, closeTime-5*time.Second, 1)
			s.scheduleAt(start, func() { s.fogs[1].disconnectFrom(test.unreachable, s.getHealTime()) })
			requireNoViolation(t, s)
			requirePublishedBy(t, s, s.listTotalIDs(firstInterval+4), closeTime+s.Timing.Deadline)
		})
	}
}

// fog1 and fog2 reach the center and the meters, but not each other. Meter 0 is dead.
func TestDisconnectedMajorityBehindANATMeetsTheDeadlineAfterItsTakeover(t *testing.T) {
	runForSeeds(t, "nat", 3, func(t *testing.T, seeded Plan) {
		plan := natLink.newPlan(seeded.Seed, 8, 20)
		plan.HasScriptedOutage = true
		s := newLinkSimulation(plan)
		start := s.getCloseTime(firstInterval) + s.Timing.Interval/2
		s.scheduleFault(MeterDark, start, never/4, 0)
		s.scheduleFault(FogCrash, start, s.getHealTime(), 0)
		s.scheduleAt(start, func() { s.fogs[1].disconnectFrom(fogEndpoints, s.getHealTime()) })
		requireNoViolation(t, s)
		for _, id := range s.listTotalIDs(firstInterval + 7)[2:] {
			requirePublishedBy(t, s, []totalID{id}, s.getCloseTime(id.interval)+s.Timing.Deadline)
		}
		requirePublishedBy(t, s, []totalID{{0, firstInterval + 1}}, s.getCloseTime(firstInterval+6)+s.Timing.Deadline)
	})
}

// The meters send their first attempts to fog1, which has led the previous collection.
func TestFailureOfAFollowerAfterAFailbackDelaysNoTotalBehindANAT(t *testing.T) {
	runForSeeds(t, "nat", 4, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.Mesh.NATTimeout = longTiming, []int{10}, 30*time.Second
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval + 1)
		s.scheduleFault(MeterDark, closeTime, never/4, 0)
		s.scheduleFault(FogCrash, closeTime-s.Timing.Interval-5*time.Second, closeTime-time.Minute, 0)
		s.scheduleFault(FogCrash, closeTime+40*time.Second, s.getHealTime(), 1)
		requireAllPublished(t, s)
		requirePublishedBy(t, s, []totalID{{0, firstInterval + 1}}, closeTime+s.Timing.Cutoff+3*time.Second)
	})
}

// The stalls of fog0 during the key setup inflate the round trips from which the first collection starts.
func TestCutLeaderAfterStallsDelaysATotalByAtMostThreeSeconds(t *testing.T) {
	runForSeeds(t, "nat", 8, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.Mesh.NATTimeout = longTiming, []int{20}, 30*time.Second
		plan.Burst = 30 * time.Second
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval)
		for start := time.Second; start < closeTime-20*time.Second; start += 2100 * time.Millisecond {
			s.scheduleFault(FogPause, start, start+2*time.Second, 0)
		}
		s.scheduleFault(MeterDark, closeTime, never/4, 0)
		s.scheduleAt(closeTime+38*time.Second, func() {
			s.findFogLeader().disconnectFrom(meterEndpoints, closeTime+s.Timing.Deadline)
		})
		requireAllPublished(t, s)
		requirePublishedBy(t, s, []totalID{{0, firstInterval}}, closeTime+s.Timing.Cutoff+3*time.Second)
	})
}

// The lone leader gets none of the first attempts of meter 1.
func TestDisconnectedMajorityBehindANATWaitsForARecentMeter(t *testing.T) {
	runForSeeds(t, "nat", 2, func(t *testing.T, seeded Plan) {
		runEpochScript(t, natLink.newPlan(seeded.Seed, 0, 20), func(s *simulation) {
			s.fogs[0].crashFor(never / 2)
			s.fogs[1].disconnectFrom(fogEndpoints, never/2)
			closeTime := s.getCloseTime(s.getOpenInterval() + 2)
			s.scheduleFault(MeterDark, closeTime, closeTime+time.Minute, 1)
			s.advanceIntervals(5)
			s.requireCompleteTotals(firstInterval)
		})
	})
}
