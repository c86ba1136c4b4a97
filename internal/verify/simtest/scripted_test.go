package simtest

// These tests script faults that are too long or too specific for random seeds.

import (
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// scheduleFault makes fault hit the given nodes of its tier during [start, end).
func (s *simulation) scheduleFault(fault Fault, start, end time.Duration, indexes ...int) {
	s.HasScriptedFailure = s.HasScriptedFailure || !slices.Contains(meterFaults, fault)
	s.scheduleAt(start, func() {
		for _, index := range indexes {
			if target := s.listCandidates(fault)[index]; fault == FogPartition {
				target.disconnectFrom(fogEndpoints|centerEndpoints|meterEndpoints, end)
			} else {
				s.applyFault(fault, target, end-start)
			}
		}
	})
}

func (s *simulation) scheduleMeterLinkOutage(start, end time.Duration) {
	s.scheduleAt(start, func() {
		for _, f := range s.fogs {
			f.disconnectFrom(meterEndpoints, end)
		}
	})
}

var seedFactor = flag.Uint64("seed-factor", 1, "multiplier of the number of seeds of each scripted test")

// runForSeeds runs test in parallel on seedCount plans without faults.
func runForSeeds(t *testing.T, name string, seedCount uint64, test func(*testing.T, Plan)) {
	for seed := *firstSeed; seed < *firstSeed+seedCount**seedFactor; seed++ {
		t.Run(fmt.Sprintf("%s/seed %d", name, seed), func(t *testing.T) {
			t.Parallel()
			test(t, NewFaultFreePlan(seed))
		})
	}
}

// expectLateSeeds is an expected failure of the bug called name: test must return no error for any of seedCount seeds.
// While the bug lasts, t fails if test returns an error for over maxLateCount of them.
func expectLateSeeds(t *testing.T, name string, seedCount, maxLateCount uint64, test func(*testing.T, Plan) error) {
	var lateCount atomic.Uint64
	t.Cleanup(func() { // It runs after the parallel subtests.
		if lateCount.Load() > maxLateCount**seedFactor {
			t.Errorf("%d of %d seeds are late, expected at most %d",
				lateCount.Load(), seedCount**seedFactor, maxLateCount**seedFactor)
		}
		knownbug.Expect(t, name, "seeds are late", func() error {
			if lateCount.Load() == 0 {
				return nil
			}
			return fmt.Errorf("%d of %d seeds are late, expected none", lateCount.Load(), seedCount**seedFactor)
		})
	})
	runForSeeds(t, "late", seedCount, func(t *testing.T, plan Plan) {
		if err := test(t, plan); err != nil {
			lateCount.Add(1)
			t.Log(err)
		}
	})
}

func newTestSimulation(plan Plan) *simulation { return newSimulation(plan, getTraceOutput()) }

func requireNoViolation(t *testing.T, s *simulation) {
	t.Helper()
	if violation := s.runToEnd().Violation; violation != nil {
		t.Fatal(violation)
	}
}

func newScriptedRun(timing deployment.Timing, intervalCount int) *simulation {
	plan := NewFaultFreePlan(1)
	plan.Timing, plan.IntervalCount = timing, intervalCount
	return newTestSimulation(plan)
}

func requireAllPublished(t *testing.T, s *simulation) {
	t.Helper()
	requireNoViolation(t, s)
	for _, id := range s.listTotalIDs(firstInterval + uint32(s.IntervalCount)) {
		if !s.history.isSettled(id) {
			t.Fatalf("%s is withheld provisionally, expected published", id)
		} else if record := s.history.totals[id].record; record.Status != outcome.Published {
			t.Fatalf("%s is withheld (%s), expected published", id, record.Reason)
		}
	}
}

func TestBacklogOfADayDrainsWithoutDelayingCurrentTotals(t *testing.T) {
	for _, test := range []struct {
		fault   Fault
		indexes []int
	}{{FogCrash, []int{0, 1}}, {FogPartition, []int{0, 1, 2}}, {CenterCrash, []int{0, 1, 2}}} {
		t.Run(string(test.fault), func(t *testing.T) {
			t.Parallel()
			s := newScriptedRun(mediumTiming, 97)
			s.HasScriptedOutage = true
			s.scheduleFault(test.fault, s.getCloseTime(firstInterval)+s.Timing.Deadline, s.getHealTime(),
				test.indexes...)
			requireAllPublished(t, s)
		})
	}
}

func TestOneFogFailureDelaysATotalByAtMostThreeSeconds(t *testing.T) {
	for _, fault := range []Fault{FogCrash, FogPause, FogPartition, FogSlowDisk} {
		for _, afterClose := range []time.Duration{
			15 * time.Second, 44990 * time.Millisecond, 45020 * time.Millisecond,
		} {
			runForSeeds(t, fmt.Sprintf("%s at %s", fault, afterClose), 4, func(t *testing.T, plan Plan) {
				plan.Timing, plan.IntervalCount, plan.MaxAddedLatency = longTiming, 1, 3*time.Second
				s := newTestSimulation(plan)
				closeTime := s.getCloseTime(firstInterval)
				s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0) // the total is ready at the cutoff
				s.scheduleFault(fault, closeTime+afterClose, s.getHealTime(), int(s.Seed%2))
				requireAllPublished(t, s)
			})
		}
	}
}

func TestHealthyMeshOnASlowBackhaulKeepsItsLeader(t *testing.T) {
	for _, roundTrip := range []time.Duration{500 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		runForSeeds(t, fmt.Sprint(roundTrip), 6, func(t *testing.T, plan Plan) {
			const jitter = 100 * time.Millisecond
			plan.Timing, plan.DropoutPermille = longTiming, 30
			plan.Backhaul = Link{BaseDelay: roundTrip/2 - jitter, MaxDelay: jitter}
			s := newTestSimulation(plan)
			if requireNoViolation(t, s); s.counts["leaderships"] != 1 || s.counts["deadlines_checked"] == 0 {
				t.Errorf("the counts are %v, expected one leadership and a total on time", s.counts)
			}
		})
	}
}

func TestFollowerRecoversFromADuplicateRegistration(t *testing.T) {
	s := newScriptedRun(shortTiming, 2)
	s.scheduleAt(5*time.Second, func() {
		registration := &rpc.ExchangeRequest{Version: clusterversion.DescribeProgram("")}
		s.centers[0].serveExchange(2, registration, func(_ *rpc.ExchangeResponse, err error) {
			requireNoError(err)
		})
	})
	s.scheduleFault(FogCrash, 8*time.Second, 9*time.Second, 1)
	requireAllPublished(t, s)
}

func TestFastFogClockAndAnOutageLoseNoTotal(t *testing.T) {
	s := newScriptedRun(mediumTiming, 2)
	s.HasScriptedOutage = true
	closeTime := s.getCloseTime(firstInterval)
	s.scheduleAt(3*time.Second, func() { s.fogs[0].stepClock(s.Timing.Interval) })
	s.scheduleAt(s.getHealTime(), func() { s.fogs[0].stepClock(-s.Timing.Interval) })
	s.scheduleMeterLinkOutage(closeTime, closeTime+s.Timing.Deadline)
	requireAllPublished(t, s)
}

func TestDelayedCopyOfAChangeDoesNotUndoALaterChange(t *testing.T) {
	s := newScriptedRun(shortTiming, 3)
	s.FogCount, s.Changes = 4, []Change{ReplaceLostFog}
	s.scheduleAt(2*s.Timing.Interval, func() {
		firstEntry := s.history.entries[slices.Min(slices.Collect(maps.Keys(s.history.entries)))]
		requireNoError(s.centers[0].raft.Propose(firstEntry, func(_ any, err error) { requireNoError(err) }))
	})
	requireAllPublished(t, s)
}

func TestFormerHoldersStayReachableForAPendingTotal(t *testing.T) {
	s := newScriptedRun(shortTiming, 10)
	s.HasScriptedOutage = true
	s.MeterCounts, s.Changes = []int{6, 5}, []Change{MoveMeter, MoveMeter}
	// The center is down from before both moves until after every meter has rebooted
	// with a new address. The two that moved are then needed as holders.
	s.scheduleFault(CenterCrash, 29*time.Second, s.getHealTime(), 0, 1, 2)
	s.scheduleAt(s.getHealTime()-time.Second, func() {
		for _, m := range s.meters {
			m.address = netip.AddrPortFrom(m.address.Addr(), 100)
			s.applyFault(MeterReboot, &m.process, time.Second)
		}
	})
	requireNoViolation(t, s)
}
