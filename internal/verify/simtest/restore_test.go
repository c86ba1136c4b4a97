package simtest

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

var restoreSeedCount = flag.Uint64("restore-seeds", 40, "number of seeds of TestRestoreSeeds")

// drawRestorePlan adds one to three losses of the whole center to the plan of seed, with all its other faults.
func drawRestorePlan(seed uint64) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, 1))
	plan.RestoreCount, plan.IntervalCount = drawElement(random, 1, 1, 2, 3), plan.IntervalCount+1
	plan.HasScriptedOutage, plan.HasHealthyMajority, plan.MaxAddedLatency = true, false, 0
	return plan
}

func TestRestoreSeeds(t *testing.T) {
	counts := runSeeds(t, *restoreSeedCount, drawRestorePlan)
	for _, name := range []string{"restore/count", "restore/lost_entries", "restore/imported"} {
		if counts[name] == 0 && *restoreSeedCount >= 40 && !*isTraceEnabled {
			t.Errorf("no seed has counted %s", name)
		}
	}
}

// newRestoreRun returns a run of plan whose test destroys the center.
func newRestoreRun(plan Plan) *simulation {
	plan.RestoreCount, plan.HasScriptedOutage = 1, true
	s := newTestSimulation(plan)
	s.recovery.isScripted = true
	return s
}

// The center is lost for over an interval, and is restored just before a close. The total of the outage
// has its deadline from the restore.
func TestCurrentTotalsMeetTheirDeadlineAfterARestore(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 1,000 meters")
	}
	runForSeeds(t, "relays", 1, func(t *testing.T, seeded Plan) {
		const setupCount, firstRestored = 1, firstInterval + 5
		plan := newMultihopPlan(150, 1000, useRelays)
		plan.Timing.Interval, plan.SkipsReceiptChecks = 15*time.Minute, true
		plan.Seed, plan.SetupIntervalCount, plan.IntervalCount = seeded.Seed, setupCount, 9
		plan.LinkLimitTime = plan.Timing.Interval
		s := newRestoreRun(plan)
		restoreTime := s.getCloseTime(firstRestored) - 10*time.Second
		if violation := s.catchViolation(func() {
			s.provisionCluster()
			s.recovery.scheduleRestores()
			s.runUntil(s.getCloseTime(firstRestored-2) + s.Timing.Interval/2)
			s.recovery.destroyCenter(time.Second, restoreTime-s.now)
			s.runUntil(s.getHealTime())
		}).Violation; violation != nil {
			t.Fatal(violation)
		}
		for _, id := range s.listTotalIDs(firstInterval + uint32(s.IntervalCount)) {
			if id.interval < firstRestored-1 {
				continue
			} else if !s.history.isSettled(id) {
				t.Fatalf("%s is not published", id)
			}
			total := s.history.totals[id]
			delay := total.settledAt - max(s.getCloseTime(id.interval), restoreTime)
			if t.Logf("%s: %d meters after %s", id, len(total.meters), delay); delay > s.Timing.Deadline ||
				len(total.meters) < 498 {
				t.Errorf("%s has %d meters after %s, expected 99.5%% by the deadline", id, len(total.meters), delay)
			}
		}
	})
}

// The center is lost with its last freeze, while a meter is dark. That meter returns before the restore.
// fogFault hits the given replicas, of which the first leads, delay after the holders have answered.
func newRunWithLostFreeze(seed uint64, fogFault Fault, delay time.Duration, replicas ...int) *simulation {
	plan := NewFaultFreePlan(seed)
	plan.MeterCounts, plan.IntervalCount = []int{20}, 3
	s := newRestoreRun(plan)
	s.recovery.requiresEveryTotal = true
	cutoffTime := s.getCloseTime(firstInterval) + s.Timing.Cutoff
	s.scheduleFault(MeterDark, s.getCloseTime(firstInterval)-time.Second, cutoffTime+5*time.Second, 0)
	s.network.interceptExchange = func(request *rpc.ExchangeRequest) {
		if slices.ContainsFunc(request.Operations, func(o *rpc.Operation) bool { return o.GetPublish() != nil }) {
			s.network.interceptExchange = nil
			s.scheduleAfter(0, func() { s.recovery.destroyCenter(s.Timing.Cutoff, 20*time.Second) })
			s.scheduleFault(fogFault, s.now+delay, s.now+delay+time.Second, replicas...)
		}
	}
	return s
}

func TestFrozenSetThatTheArchiveLacksOutlivesAFogRestart(t *testing.T) {
	for _, seed := range listSeeds(3) {
		s := newRunWithLostFreeze(seed, FogCrash, 5*time.Second, 0, 1, 2)
		if requireAllPublished(t, s); s.counts["restore/lost_totals"] == 0 {
			t.Error("the restore has lost no frozen set")
		}
	}
}

func TestFrozenSetThatTheArchiveLacksOutlivesTheDiskOfTheLeader(t *testing.T) {
	for seed := range uint64(8) {
		requireAllPublished(t, newRunWithLostFreeze(seed, FogEmptyDisk, time.Duration(seed)*10*time.Millisecond, 0))
	}
}

func TestFrozenSetThatTheArchiveLacksOutlivesTheFogDisks(t *testing.T) {
	for _, seed := range listSeeds(8) {
		s := newRunWithLostFreeze(seed, FogEmptyDisk, 5*time.Second, 0, 1, 2)
		requireAllPublished(t, s)
		if meters := s.history.totals[s.listTotalIDs(firstInterval + 1)[0]].meters; len(meters) != 19 {
			t.Errorf("the total has %d meters, expected the 19 of the first freeze", len(meters))
		}
	}
}

// The fog nodes are destroyed with the center, when only some holders have their request.
func TestFrozenSetOfSomeHoldersOutlivesTheFogDisks(t *testing.T) {
	for _, answeredCount := range []int{0, 1, 5, 6, 10, 14} {
		plan := NewFaultFreePlan(uint64(answeredCount))
		plan.MeterCounts, plan.IntervalCount = []int{20}, 3
		s := newRestoreRun(plan)
		s.recovery.requiresEveryTotal = true
		closeTime := s.getCloseTime(firstInterval)
		lossTime := closeTime + s.Timing.Deadline
		s.scheduleFault(MeterDark, closeTime-time.Second, lossTime, 0)
		s.network.interceptExchange = func(request *rpc.ExchangeRequest) {
			if slices.ContainsFunc(request.Operations, func(o *rpc.Operation) bool { return o.GetFreeze() != nil }) {
				s.network.interceptExchange = nil
				archived := s.recovery
				s.scheduleAt(lossTime, func() { s.recovery = archived; s.recovery.destroyCenter(0, 20*time.Second) })
				for index := 1 + answeredCount; index < 20; index++ {
					s.scheduleFault(MeterDark, s.now, lossTime, index)
				}
			}
		}
		s.scheduleFault(FogEmptyDisk, lossTime, lossTime+time.Second, 0, 1, 2)
		requireAllPublished(t, s)
		meters := s.history.totals[s.listTotalIDs(firstInterval + 1)[0]].meters
		// A recovery needs 15 of the 20 holders.
		if isNewSet := len(meters) == 20; s.counts["restore/lost_totals"] == 0 || isNewSet != (answeredCount <= 5) {
			t.Errorf("after %d answers, the total has %d meters; counts: %v", answeredCount, len(meters), s.counts)
		}
	}
}

// The fog disks are lost with the reports of the frozen set, and one of its meters is dark long after the restore.
// The meter that the set lacks is back, so the reports meet the floor without the dark one.
func TestHeldTotalWaitsForTheReportsOfItsFrozenSet(t *testing.T) {
	for _, seed := range listSeeds(8) {
		s := newRunWithLostFreeze(seed, FogEmptyDisk, 5*time.Second, 0, 1, 2)
		closeTime := s.getCloseTime(firstInterval)
		s.scheduleFault(MeterDark, closeTime+s.Timing.Deadline, closeTime+s.Timing.Deadline+2*time.Minute, 1)
		requireAllPublished(t, s)
	}
}

// The followers learn from the leader that the total is settled, before the center has sent them its copy.
func TestPublishedTotalThatTheArchiveLacksOutlivesTheDiskOfTheLeader(t *testing.T) {
	for _, seed := range listSeeds(8) {
		plan := NewFaultFreePlan(seed)
		plan.MeterCounts, plan.IntervalCount = []int{20}, 3
		s := newRestoreRun(plan)
		s.recovery.requiresEveryTotal = true
		s.scheduleFault(MeterDark, s.getCloseTime(firstInterval)-time.Second,
			s.getCloseTime(firstInterval)+15*time.Second, 0)
		s.network.interceptEnvelope = func(leader *fogNode, envelope *rpc.Envelope) {
			if slices.ContainsFunc(envelope.Messages, func(m *rpc.GroupMessage) bool {
				return m.GetAppend().GetSettledBefore() > firstInterval
			}) {
				s.network.interceptEnvelope = nil
				s.scheduleAfter(0, func() { s.recovery.destroyCenter(s.Timing.Cutoff, 20*time.Second) })
				s.scheduleFault(FogEmptyDisk, s.now+5*time.Millisecond, s.now+time.Second, int(leader.number))
			}
		}
		requireAllPublished(t, s)
	}
}

// Every center clock is a day ahead from before the restore until after its first leader. A later dropout is withheld.
func TestFastClocksAtARestoreHoldNoLaterTotal(t *testing.T) {
	for _, seed := range listSeeds(3) {
		const darkInterval = firstInterval + 4
		plan := NewFaultFreePlan(seed)
		plan.MeterCounts, plan.IntervalCount = []int{20}, 7
		s := newRestoreRun(plan)
		lossTime := s.getCloseTime(firstInterval) + s.Timing.Interval/2
		s.scheduleFault(MeterDark, s.getCloseTime(darkInterval)-time.Second,
			s.getCloseTime(darkInterval+1)-time.Second, 0, 1, 2, 3, 4)
		if violation := s.catchViolation(func() {
			s.provisionCluster()
			s.recovery.scheduleRestores()
			s.runUntil(lossTime)
			s.recovery.destroyCenter(0, 10*time.Second)
			for _, c := range s.centers {
				c.stepClockUntil(24*time.Hour, s.getCloseTime(firstInterval+2))
			}
			s.runUntil(s.getCloseTime(firstInterval+2) - time.Second)
			if !s.history.state.GetGroup(0).IsHeld(darkInterval + 10) {
				t.Fatalf("seed %d: the fast clocks have extended no hold", seed)
			}
			s.runUntil(s.getHealTime())
		}).Violation; violation != nil {
			t.Fatal(violation)
		}
		if s.history.withholdings[totalID{0, darkInterval}] == nil {
			t.Errorf("seed %d: the total below the floor was never withheld, and the hold ends at interval %d",
				seed, s.history.state.GetGroup(0).HeldBefore)
		}
	}
}
