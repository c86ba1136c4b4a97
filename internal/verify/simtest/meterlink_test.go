package simtest

// These tests cover failures that only the meter link reveals.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/radio"
)

func newDefaultCutoffRun(seed uint64, interval time.Duration) (s *simulation, closeTime time.Duration) {
	plan := NewFaultFreePlan(seed)
	plan.Timing, plan.IntervalCount, plan.MeterCounts = deployment.DefaultTiming(), 1, []int{20}
	plan.Timing.Interval, plan.HasScriptedFailure = interval, true
	s = newTestSimulation(plan)
	return s, s.getCloseTime(firstInterval)
}

func TestLeaderThatMetersCannotReachDelaysATotalByAtMostThreeSeconds(t *testing.T) {
	for name, applyFault := range map[string]func(*simulation){
		"crash":      func(s *simulation) { s.scheduleFault(FogCrash, s.now, s.getHealTime(), 0) },
		"meter link": func(s *simulation) { s.fogs[0].disconnectFrom(meterEndpoints, s.getHealTime()) },
		"meter and center links": func(s *simulation) {
			s.fogs[0].disconnectFrom(meterEndpoints|centerEndpoints, s.getHealTime())
		},
		"downlink": func(s *simulation) {
			s.addPartition(partition{senders: 1 << s.fogs[0].endpoint, receivers: meterEndpoints, end: s.getHealTime()})
		},
	} {
		for _, afterClose := range []time.Duration{
			10 * time.Second, 24 * time.Second, 44990 * time.Millisecond, 45020 * time.Millisecond,
		} {
			t.Run(fmt.Sprintf("%s at %s", name, afterClose), func(t *testing.T) {
				t.Parallel()
				s, closeTime := newDefaultCutoffRun(1, 15*time.Minute)
				if afterClose > 30*time.Second {
					s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0)
				}
				s.scheduleAt(closeTime+afterClose, func() { applyFault(s) })
				requireAllPublished(t, s)
				for id, published := range s.history.totals {
					if published.record != nil && published.settledAt-s.findReadyTime(id) > 3*time.Second {
						t.Errorf("%s is published %s after it was ready, expected at most 3s",
							id, published.settledAt-s.findReadyTime(id))
					}
				}
			})
		}
	}
}

// scheduleFlappingMeterLink cuts the given fog nodes off from the meters until the
// deadline, in outages that each end before the link counts as down.
func (s *simulation) scheduleFlappingMeterLink(closeTime time.Duration, nodes ...int) {
	const outageDuration, period = 5 * time.Second, 6500 * time.Millisecond
	for start := closeTime; start < closeTime+s.Timing.Deadline; start += period {
		s.scheduleAt(start, func() {
			for _, node := range nodes {
				s.fogs[node].disconnectFrom(meterEndpoints, start+outageDuration)
			}
		})
	}
}

func TestFlappingMeterLinkLosesNoTotal(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			s, closeTime := newDefaultCutoffRun(seed, 130*time.Second)
			s.IntervalCount, s.HasScriptedOutage = 2, true
			s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0, 1) // each remaining report is required
			s.scheduleFlappingMeterLink(closeTime, 0, 1, 2)
			requireAllPublished(t, s)
		})
	}
}

func TestFlappingMeterLinkOfTheLeaderDoesNotDelayWithholding(t *testing.T) {
	s, closeTime := newDefaultCutoffRun(1, 130*time.Second)
	s.scheduleFlappingMeterLink(closeTime, 0)
	requireWithheldByTheDeadline(t, s, closeTime)
}

// requireWithheldByTheDeadline runs s with 3 of its 20 meters dark until the faults heal.
func requireWithheldByTheDeadline(t *testing.T, s *simulation, closeTime time.Duration) {
	t.Helper()
	s.IntervalCount = 2
	s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0, 1, 2)
	s.scheduleAt(closeTime+s.Timing.Deadline, func() {
		if !s.isWithheldProvisionally(totalID{0, firstInterval}) {
			t.Error("the total is pending at the deadline, expected withheld")
		}
	})
	requireAllPublished(t, s)
}

func TestRecoveryOfManyNeighborhoodsDoesNotOverflowTheQueueOfTheirMesh(t *testing.T) {
	t.Parallel()
	const neighborhoodCount, meterCount = 30, 10
	plan := NewFaultFreePlan(1)
	plan.MeterCounts, plan.MeshCount, plan.IntervalCount = slices.Repeat([]int{meterCount}, neighborhoodCount), 1, 1
	plan.Timing, plan.Mesh = longTiming, MeshLink{BitsPerSecond: 250_000, FrameOverheadBytes: 160}
	s := newTestSimulation(plan)
	closeTime := s.getCloseTime(firstInterval)
	// With one meter dark, every neighborhood freezes at the cutoff.
	for neighborhood := range neighborhoodCount {
		s.scheduleFault(MeterDark, closeTime, s.getHealTime(), neighborhood*meterCount)
	}
	var period trafficPeriod
	s.scheduleAt(closeTime, func() { s.takeTraffic(0) })
	s.scheduleAt(s.getHealTime(), func() { period = s.takeTraffic(closeTime) })
	requireAllPublished(t, s)
	for _, datagramType := range []wire.Type{wire.TypeShareRequest, wire.TypeShareResponse} {
		counted := period.classes[trafficClass{datagramType: datagramType}]
		if counted.carriedAirtime <= radio.DefaultQueue || counted.droppedAirtime > 0 ||
			counted.offeredCount > neighborhoodCount*meterCount {
			t.Errorf("%s: the traffic is %+v, expected more than one queue, with no loss or repeat",
				datagramType, *counted)
		}
	}
}
