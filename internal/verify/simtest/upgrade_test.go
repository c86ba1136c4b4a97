package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Each server is upgraded, rolled back and upgraded again, one at a time, at the worst moments of the intervals.
func TestRollingUpgradeDelaysNoTotalPastItsDeadline(t *testing.T) {
	runForSeeds(t, "upgrade", 8, func(t *testing.T, plan Plan) {
		const stepsPerInterval, downtime = 3, 5 * time.Second
		plan.Timing, plan.IntervalCount = longTiming, 8
		plan.HasUpgrade, plan.HasScriptedFailure, plan.MeterCounts = true, true, []int{30}
		s := newTestSimulation(plan)
		s.upgrade.isScripted = true
		s.scheduleAt(s.getCloseTime(firstInterval)-time.Second, func() {
			step := 0
			for _, isOutdated := range []bool{false, true, false} {
				servers := s.listServers()
				s.random.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
				for _, server := range servers {
					// The steps fall into the burst, on the cutoff, and after it.
					offset := time.Duration(step%stepsPerInterval)*30*time.Second + 14*time.Second +
						drawDuration(s.random, 2*time.Second)
					s.scheduleAt(s.getCloseTime(firstInterval+uint32(step/stepsPerInterval))+offset, func() {
						s.upgrade.installRelease(server, isOutdated, downtime)
					})
					step++
				}
			}
			s.scheduleAt(s.getCloseTime(firstInterval+5), s.upgrade.scheduleFinalization)
		})
		s.scheduleFault(MeterDark, s.getCloseTime(firstInterval), s.getHealTime(), 0) // Totals wait for the cutoff.
		requireAllPublished(t, s)
		if s.counts["finalizations_refused"] == 0 || !s.history.state.HasVersion(clusterversion.Latest) ||
			s.counts["release_changes"] != 18 {
			t.Errorf("the counts are %v, expected 18 restarts, a refusal and the finalization", s.counts)
		}
		for _, id := range s.listTotalIDs(firstInterval + uint32(s.IntervalCount)) {
			if total := s.history.totals[id]; total.settledAt > s.getCloseTime(id.interval)+s.Timing.Deadline {
				t.Errorf("%s was settled %s after its close", id, total.settledAt-s.getCloseTime(id.interval))
			}
		}
	})
}

func TestCenterLearnsTheCapabilitiesOfEveryMeter(t *testing.T) {
	for name, hasUpgrade := range map[string]bool{"new deployment": false, "upgrade": true} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Timing, plan.HasUpgrade = shortTiming, hasUpgrade
			s := newTestSimulation(plan)
			if s.upgrade.isScripted = true; hasUpgrade { // The meters' first extra syncs precede the finalization.
				s.IntervalCount, s.HasScriptedOutage = 60, true
				s.scheduleAt(s.getCloseTime(firstInterval+9), func() {
					for _, server := range s.listServers() {
						s.upgrade.installRelease(server, false, time.Second)
					}
					s.upgrade.scheduleFinalization()
				})
			}
			requireAllPublished(t, s)
			c := s.centers[0]
			classes := requireValue(c.service.ListCapabilities(c.raft.Reader(), ""))
			const expected = wire.CapabilityBase | wire.CapabilitySubtotals | wire.CapabilityOverload |
				wire.CapabilitySupplyStatements
			if len(classes) != 1 || classes[0].Capabilities != uint32(expected) {
				t.Errorf("the center has %v, expected the same capabilities for every meter", classes)
			}
		})
	}
}

// The center nodes pass on no evidence about the leader.
func TestUpgradedLastReplicaLeadsUnderAnOutdatedCenter(t *testing.T) {
	runForSeeds(t, "two crashes", 3, func(t *testing.T, plan Plan) {
		plan.Timing, plan.IntervalCount, plan.MeterCounts = longTiming, 5, []int{10}
		plan.HasUpgrade, plan.HasScriptedOutage = true, true
		s := newTestSimulation(plan)
		s.upgrade.isScripted = true
		s.scheduleAt(s.getCloseTime(firstInterval), func() {
			s.upgrade.installRelease(&s.fogs[2].process, false, time.Second)
		})
		id := totalID{0, firstInterval + 2}
		s.scheduleFault(FogCrash, s.getCloseTime(id.interval)-s.Timing.Interval/4, s.getHealTime(), 0, 1)
		s.scheduleAt(s.getHealTime(), func() {
			for _, server := range s.listServers() {
				s.upgrade.installRelease(server, false, time.Second)
			}
			s.upgrade.scheduleFinalization()
		})
		requireNoViolation(t, s)
		requirePublishedBy(t, s, []totalID{id}, s.getCloseTime(id.interval)+2*s.Timing.Deadline)
	})
}
