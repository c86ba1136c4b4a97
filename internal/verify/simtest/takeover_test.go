package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

func TestReportsPassADeadLeaderAndLoss(t *testing.T) {
	t.Parallel()
	const meterCount, intervalCount = 100, 10
	plan := NewFaultFreePlan(1)
	plan.Timing, plan.MeterCounts, plan.IntervalCount = longTiming, []int{meterCount}, intervalCount
	plan.HasScriptedFailure, plan.Radio.LossPercent = true, 15
	s := newTestSimulation(plan)
	for offset := range uint32(intervalCount) {
		closeTime := s.getCloseTime(firstInterval + offset)
		s.scheduleAt(closeTime-time.Second, func() { s.applyFault(FogCrash, s.findFogLeader(), time.Minute) })
	}
	requireAllPublished(t, s)
	requireIncludedFraction(t, s, 0.995)
}

// requireIncludedFraction is for a run with one neighborhood, whose totals are all published.
func requireIncludedFraction(t *testing.T, s *simulation, minFraction float64) {
	t.Helper()
	includedCount := 0
	for _, id := range s.listTotalIDs(firstInterval + uint32(s.IntervalCount)) {
		includedCount += len(s.history.totals[id].meters)
	}
	fraction := float64(includedCount) / float64(s.MeterCounts[0]*s.IntervalCount)
	if t.Logf("%.4f of the reports were included", fraction); fraction < minFraction {
		t.Errorf("expected at least %.3f", minFraction)
	}
}

func TestFailoverBehindANATDoesNotDelayWithholding(t *testing.T) {
	for _, fault := range []Fault{FogCrash, FogPause} {
		for _, afterClose := range []time.Duration{70 * time.Second, 100 * time.Second} {
			runForSeeds(t, fmt.Sprintf("%s at %s", fault, afterClose), 3, func(t *testing.T, plan Plan) {
				plan.Timing, plan.MeterCounts, plan.Mesh.NATTimeout = longTiming, []int{20}, 30*time.Second
				s := newTestSimulation(plan)
				closeTime := s.getCloseTime(firstInterval)
				s.scheduleFault(fault, closeTime+afterClose, s.getHealTime(), 0)
				requireWithheldByTheDeadline(t, s, closeTime)
			})
		}
	}
}

func TestFailoverBehindANATDelaysATotalByAtMostThreeSeconds(t *testing.T) {
	for _, fault := range []Fault{FogCrash, FogPause} {
		for _, afterClose := range []time.Duration{29 * time.Second, 40 * time.Second, 44990 * time.Millisecond} {
			runForSeeds(t, fmt.Sprintf("%s at %s", fault, afterClose), 2, func(t *testing.T, plan Plan) {
				plan.Timing, plan.MeterCounts, plan.Mesh.NATTimeout = longTiming, []int{20}, 30*time.Second
				plan.MaxAddedLatency = 3 * time.Second
				s := newTestSimulation(plan)
				closeTime := s.getCloseTime(firstInterval + 1)
				s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0) // the total is ready at the cutoff
				s.scheduleFault(fault, closeTime+afterClose, s.getHealTime(), 0)
				requireAllPublished(t, s)
			})
		}
	}
}

// No replica can ask for a report that went to the failed leader, so the total waits for its meter's retry.
func TestFailoverBehindANATDelaysTheLastReportByAtMostThreeSeconds(t *testing.T) {
	for _, fault := range []Fault{FogCrash, FogPause, FogPartition} {
		for _, afterClose := range []time.Duration{0, 28 * time.Second, 29 * time.Second} {
			runForSeeds(t, fmt.Sprintf("%s at %s", fault, afterClose), 2, func(t *testing.T, plan Plan) {
				plan.Timing, plan.MeterCounts, plan.Mesh.NATTimeout = longTiming, []int{20}, 30*time.Second
				plan.MaxAddedLatency = 3 * time.Second
				s := newTestSimulation(plan)
				s.scheduleFault(fault, s.getCloseTime(firstInterval+1)+afterClose, s.getHealTime(), 0)
				requireAllPublished(t, s)
			})
		}
	}
}

// The leader keeps its peers, so only its own timeouts reveal the fault.
func TestLeaderCutFromItsMetersDelaysATotalByAtMostThreeSeconds(t *testing.T) {
	for name, test := range map[string]struct {
		others         endpointSet
		afterClose     time.Duration
		natTimeout     time.Duration
		darkMeterSlots []int
	}{
		"in the burst":            {meterEndpoints, 15 * time.Second, 0, nil},
		"and from the center":     {meterEndpoints | centerEndpoints, 44500 * time.Millisecond, 0, []int{0}},
		"behind a NAT":            {meterEndpoints, 44500 * time.Millisecond, 30 * time.Second, []int{0}},
		"behind a NAT, at a seal": {meterEndpoints, 45 * time.Second, 30 * time.Second, []int{0}},

		"behind a NAT, in the burst":    {meterEndpoints, 28 * time.Second, 30 * time.Second, nil},
		"behind a NAT, from the center": {meterEndpoints | centerEndpoints, 29 * time.Second, 30 * time.Second, nil},
	} {
		runForSeeds(t, name, 8, func(t *testing.T, plan Plan) {
			plan.Timing, plan.MeterCounts, plan.Mesh.NATTimeout = longTiming, []int{20}, test.natTimeout
			plan.HasScriptedFailure, plan.MaxAddedLatency = true, 3*time.Second
			s := newTestSimulation(plan)
			closeTime := s.getCloseTime(firstInterval + 1)
			s.scheduleFault(MeterDark, closeTime, s.getHealTime(), test.darkMeterSlots...)
			s.scheduleAt(closeTime+test.afterClose, func() {
				s.findFogLeader().disconnectFrom(test.others, closeTime+s.Timing.Deadline)
			})
			requireAllPublished(t, s)
		})
	}
}

func TestTotalIsPublishedWithinADeadlineOfTheLossOfEveryDisk(t *testing.T) {
	runForSeeds(t, "narrow mesh", 4, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.HasScriptedOutage = longTiming, []int{100}, true
		plan.Timing.Interval, plan.IntervalCount = 15*time.Minute, 3
		plan.Mesh = MeshLink{BitsPerSecond: 30_000, FrameOverheadBytes: 160}
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval)
		outageEnd := closeTime + s.Timing.Deadline + time.Minute
		s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0, 1)
		s.scheduleFault(FogEmptyDisk, closeTime, outageEnd, 0, 1, 2)
		requireAllPublished(t, s)
		if delay := s.history.totals[totalID{0, firstInterval}].settledAt - outageEnd; delay > s.Timing.Deadline {
			t.Errorf("published %s after the outage, expected at most %s", delay, s.Timing.Deadline)
		}
	})
}

// On a slow backhaul, a follower that returns may reach the center long before its peers.
func TestReturningFollowerDoesNotTakeOverForAWithheldTotal(t *testing.T) {
	for name, test := range map[string]struct{ meterCounts, darkMeterSlots []int }{
		"below the floor":           {[]int{10}, []int{0, 1, 2}},
		"one neighborhood all dark": {[]int{6, 10}, []int{0, 1, 2, 3, 4, 5}},
		"every meter dark":          {[]int{6}, []int{0, 1, 2, 3, 4, 5}},
	} {
		runForSeeds(t, name, 3, func(t *testing.T, plan Plan) {
			plan.Timing, plan.MeterCounts, plan.MeshCount = longTiming, test.meterCounts, 1
			plan.IntervalCount, plan.HasScriptedOutage = 5, true
			s := newTestSimulation(plan)
			closeTime := s.getCloseTime(firstInterval)
			s.scheduleFault(MeterDark, closeTime, s.getHealTime(), test.darkMeterSlots...)
			s.scheduleFault(FogCrash, closeTime, s.getCloseTime(firstInterval+2), 2)
			s.scheduleAt(closeTime, func() { s.fogs[2].disconnectFrom(fogEndpoints, s.getHealTime()) })
			requireAllPublished(t, s)
			requireOneLeader(t, s)
		})
	}
}

func TestFollowerThatLosesItsPeersDoesNotTakeOverForAWithheldTotal(t *testing.T) {
	runForSeeds(t, "below the floor", 3, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.IntervalCount, plan.HasScriptedOutage = longTiming, []int{10}, 5, true
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval)
		s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0, 1, 2)
		cutAt := s.getCloseTime(firstInterval+1) + 5*time.Second
		s.scheduleAt(cutAt, func() { s.fogs[2].disconnectFrom(fogEndpoints, s.getHealTime()) })
		requireAllPublished(t, s)
		requireOneLeader(t, s)
	})
}

func requireOneLeader(t *testing.T, s *simulation) {
	t.Helper()
	if count := s.counts["leaderships"]; count != 1 {
		t.Errorf("the mesh had %d leaders, expected 1", count)
	}
}

func TestLastReplicaTakesOverForAWithheldTotal(t *testing.T) {
	runForSeeds(t, "two crashes after the count", 3, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.IntervalCount, plan.HasScriptedOutage = longTiming, []int{10}, 5, true
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval)
		s.scheduleFault(MeterDark, closeTime, closeTime+s.Timing.Deadline, 0, 1, 2)
		s.scheduleFault(FogCrash, closeTime+s.Timing.Deadline, s.getHealTime(), 0, 1)
		requireAllPublished(t, s)
		requirePublishedBy(t, s, []totalID{{0, firstInterval}}, closeTime+s.Timing.Deadline+s.Timing.Cutoff)
	})
}

// One follower and then the leader crash in the burst, and return before the deadline.
func TestLastReplicaPublishesBeforeItsPeersReturn(t *testing.T) {
	runForSeeds(t, "two crashes in the burst", 4, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.HasScriptedFailure = deployment.DefaultTiming(), []int{20}, true
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval + 1)
		s.scheduleFault(MeterDark, closeTime, never/4, 0)
		s.scheduleFault(FogCrash, closeTime+15*time.Second, closeTime+75*time.Second, 1)
		s.scheduleFault(FogCrash, closeTime+30*time.Second, closeTime+90*time.Second, 0)
		requireAllPublished(t, s)
		requirePublishedBy(t, s, []totalID{{0, firstInterval + 1}}, closeTime+s.Timing.Cutoff+3*time.Second)
	})
}

// Both sides of the partition hear every meter, and no meter has a reading.
func TestMetersWithoutReadingsCauseNoTakeover(t *testing.T) {
	runForSeeds(t, "isolated follower", 2, func(t *testing.T, plan Plan) {
		plan.Timing, plan.IntervalCount, plan.HasScriptedOutage, plan.DropoutPermille = longTiming, 5, true, 1000
		s := newTestSimulation(plan)
		s.scheduleAt(s.getCloseTime(firstInterval), func() { s.fogs[2].disconnectFrom(fogEndpoints, s.getHealTime()) })
		requireNoViolation(t, s)
		requireOneLeader(t, s)
	})
}

func TestLoneFollowerReplacesALeaderThatReachesOnlyTheCenter(t *testing.T) {
	runForSeeds(t, "other follower down", 3, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.IntervalCount, plan.HasScriptedOutage = longTiming, []int{10}, 5, true
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval)
		s.scheduleFault(FogCrash, closeTime, s.getHealTime(), 1)
		s.scheduleAt(closeTime, func() { s.fogs[0].disconnectFrom(fogEndpoints|meterEndpoints, s.getHealTime()) })
		requireAllPublished(t, s)
		limit := s.Timing.Deadline + s.Timing.Cutoff
		if delay := s.history.totals[totalID{0, firstInterval}].settledAt - closeTime; delay > limit {
			t.Errorf("published %s after the close, expected at most %s", delay, limit)
		}
	})
}

// The leader has met the floor, and then waits for a link that does not return.
func TestLoneFollowerReplacesALeaderThatLosesItsMetersBeforeTheSeal(t *testing.T) {
	runForSeeds(t, "other follower down", 3, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.IntervalCount, plan.HasScriptedOutage = longTiming, []int{20}, 5, true
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval + 1)
		s.scheduleFault(MeterDark, closeTime, never/4, 0)
		s.scheduleFault(FogCrash, closeTime, s.getHealTime(), 1)
		s.scheduleAt(closeTime+s.Timing.Cutoff-time.Second, func() {
			s.fogs[0].disconnectFrom(fogEndpoints|meterEndpoints, s.getHealTime())
		})
		requireAllPublished(t, s)
		requirePublishedBy(t, s, []totalID{{0, firstInterval + 1}}, closeTime+s.Timing.Deadline+s.Timing.Cutoff)
	})
}

// fog2 reaches fog1, which reaches the leader but not the center.
func TestOnlyReplicaWithTheCenterTakesOverForAnOverdueTotal(t *testing.T) {
	for name, hasCenter := range map[string]bool{"leader with the center": true, "leader without it": false} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Timing, plan.MeterCounts, plan.IntervalCount, plan.HasScriptedOutage = longTiming, []int{10}, 5, true
			s := newTestSimulation(plan)
			closeTime := s.getCloseTime(firstInterval)
			s.HasScriptedFailure = true
			s.scheduleAt(closeTime, func() {
				s.fogs[2].disconnectFrom(1<<s.fogs[0].endpoint, s.getHealTime())
				if s.fogs[1].disconnectFrom(centerEndpoints, s.getHealTime()); !hasCenter {
					s.fogs[0].disconnectFrom(centerEndpoints, s.getHealTime())
				}
			})
			requireAllPublished(t, s)
			requirePublishedBy(t, s, []totalID{{0, firstInterval}}, closeTime+s.Timing.Deadline+s.Timing.Cutoff)
			if hasCenter {
				requireOneLeader(t, s)
			}
		})
	}
}
