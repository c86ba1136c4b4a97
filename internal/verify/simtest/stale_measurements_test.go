package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/sim/scenario"
)

// All clocks are a day behind, and are corrected as the leader loses its meters. Only fog1, which is cut off from the
// other replicas, still hears them.
func TestLeaderWithStaleMeterTimeIsReplacedInAPartialPartition(t *testing.T) {
	for link, natTimeout := range map[string]time.Duration{"direct": 0, "nat": longTiming.Cutoff * 2 / 3} {
		runForSeeds(t, link, 2, func(t *testing.T, plan Plan) {
			plan.Timing, plan.MeshCount, plan.Mesh.NATTimeout = longTiming, 1, natTimeout
			plan.IntervalCount, plan.HasScriptedOutage = 8, true
			s := newTestSimulation(plan)
			cutTime := s.getCloseTime(firstInterval+1) - time.Second
			s.scheduleAt(s.getCloseTime(firstInterval)+time.Second, func() {
				for _, server := range s.listServers() {
					server.stepClockUntil(-24*time.Hour, cutTime)
				}
				for _, m := range s.meters {
					m.stepClockUntil(-24*time.Hour, cutTime)
				}
			})
			s.scheduleAt(cutTime, func() {
				s.fogs[1].disconnectFrom(fogEndpoints, s.getHealTime())
				s.fogs[0].disconnectFrom(meterEndpoints, s.getHealTime())
				s.fogs[2].disconnectFrom(meterEndpoints, s.getHealTime())
			})
			requireNoViolation(t, s)
			requirePublishedBy(t, s, []totalID{{0, firstInterval + 2}}, s.getCloseTime(firstInterval+5))
		})
	}
}

// No meter has had an ack for an interval, so each needs a manifest before it reports. With this seed a meter's first
// request to the lone leader is lost, and the other replicas cannot pass its retries on.
func TestLoneLeaderBehindANATGetsTheRetriesOfASync(t *testing.T) {
	t.Parallel()
	loaded := requireValue(scenario.Load(scenarioDirectory + "/faults/partial-partition-nat.yaml"))
	loaded.Seed += 15000
	if fraction := runScenario(t, loaded, coldStart).LiveIncludedFraction; fraction != 1 {
		t.Errorf("the totals include a fraction %g of the live meters, expected 1", fraction)
	}
}

// The leader stalls while the shares of the first total arrive, and loses its meters just before the next cutoff.
func TestStallInThePreviousIntervalDoesNotSlowTheSearchForAGateway(t *testing.T) {
	runForSeeds(t, "direct", 8, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.IntervalCount = longTiming, []int{20}, 3
		plan.Radio = newUniformLink(30*time.Millisecond, 30*time.Millisecond, 0)
		s := newTestSimulation(plan)
		s.scheduleFault(MeterDark, s.getCloseTime(firstInterval), never/4, 0)
		sealTime := s.getCloseTime(firstInterval) + s.Timing.Cutoff
		for start := sealTime + 30*time.Millisecond; start < sealTime+8*time.Second; start += 640 * time.Millisecond {
			s.scheduleFault(FogPause, start, start+600*time.Millisecond, 0)
		}
		cutoffTime := sealTime + s.Timing.Interval
		s.scheduleAt(cutoffTime-2300*time.Millisecond, func() {
			s.findFogLeader().disconnectFrom(meterEndpoints, cutoffTime+time.Minute)
		})
		requireAllPublished(t, s)
		requirePublishedBy(t, s, []totalID{{0, firstInterval + 1}}, cutoffTime+3*time.Second)
	})
}
