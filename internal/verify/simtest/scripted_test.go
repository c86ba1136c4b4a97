package simtest

// These tests script faults that are too long or too specific for random seeds.

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// scheduleFault makes fault hit the given nodes of its tier during [start, end).
func (s *simulation) scheduleFault(fault Fault, start, end time.Duration, indexes ...int) {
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

func newScriptedRun(timing deployment.Timing, intervalCount int) *simulation {
	plan := NewFaultFreePlan(1)
	plan.Timing, plan.IntervalCount = timing, intervalCount
	return newSimulation(plan, nil)
}

func requireAllPublished(t *testing.T, s *simulation) {
	t.Helper()
	if violation := s.runToEnd().Violation; violation != nil {
		t.Fatal(violation)
	}
	for id, total := range s.history.totals {
		if total.record != nil && total.record.Status != outcome.Published {
			t.Fatalf("%s is withheld (%s), expected published", id, total.record.Reason)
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
	// measureDelay returns the time from the cutoff to publication. One meter is
	// dark, so the total is ready at the cutoff.
	measureDelay := func(t *testing.T, fault Fault, node int, afterClose time.Duration) time.Duration {
		timing := deployment.DefaultTiming()
		timing.Interval = 130 * time.Second
		s := newScriptedRun(timing, 1)
		closeTime := s.getCloseTime(firstInterval)
		s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0)
		s.scheduleFault(fault, closeTime+afterClose, s.getHealTime(), node)
		requireAllPublished(t, s)
		settledAt := time.UnixMilli(s.history.totals[totalID{0, firstInterval}].record.SettledUnixMs)
		return settledAt.Sub(timing.CloseTime(firstInterval).Add(timing.Cutoff))
	}
	for _, fault := range []Fault{FogCrash, FogPause, FogPartition, FogSlowDisk} {
		for node := range 2 {
			t.Run(fmt.Sprintf("%s of fog%d", fault, node), func(t *testing.T) {
				t.Parallel()
				for _, afterClose := range []time.Duration{
					15 * time.Second, 44990 * time.Millisecond, 45020 * time.Millisecond,
				} {
					delay := measureDelay(t, fault, node, afterClose)
					if t.Logf("at %s: %s", afterClose, delay); delay > 3*time.Second {
						t.Errorf("published %s after the cutoff, expected at most 3s", delay)
					}
				}
			})
		}
	}
}

func TestFollowerRecoversFromADuplicateRegistration(t *testing.T) {
	s := newScriptedRun(shortTiming, 2)
	s.scheduleAt(5*time.Second, func() {
		s.centers[0].serveExchange(2, &rpc.ExchangeRequest{}, func(_ *rpc.ExchangeResponse, err error) {
			requireNoError(err)
		})
	})
	s.scheduleFault(FogCrash, 8*time.Second, 9*time.Second, 1)
	requireAllPublished(t, s)
}

func TestFastFogClockAndAnOutageDoNotWithholdATotal(t *testing.T) {
	s := newScriptedRun(mediumTiming, 2)
	s.HasScriptedOutage = true
	closeTime := s.getCloseTime(firstInterval)
	s.scheduleAt(3*time.Second, func() { s.fogs[0].stepClock(s.Timing.Interval) })
	s.scheduleAt(s.getHealTime(), func() { s.fogs[0].stepClock(-s.Timing.Interval) })
	s.scheduleAt(closeTime, func() {
		for _, f := range s.fogs {
			f.disconnectFrom(meterEndpoints, closeTime+s.Timing.Deadline)
		}
	})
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
	if violation := s.runToEnd().Violation; violation != nil {
		t.Fatal(violation)
	}
}
