package simtest

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

var clockChangeSeedCount = flag.Uint64("clock-change-seeds", 24, "number of seeds of TestWrongClockChangeSeeds")

// drawWrongClockChangePlan combines roster changes with steps of the servers' clocks, and with lost links.
func drawWrongClockChangePlan(seed uint64) Plan {
	plan, random := NewFaultFreePlan(seed), rand.New(rand.NewPCG(seed, 2))
	plan.drawTopology(random)
	plan.drawClockSteps(random)
	plan.drawChanges(random)
	plan.MaxServerClockStep = drawElement(random, 10*plan.Timing.Interval, maxClockStep)
	plan.Faults, plan.EpisodeCount = append(plan.Faults, FogPartition), plan.EpisodeCount+3
	return plan
}

func TestWrongClockChangeSeeds(t *testing.T) {
	counts := runSeeds(t, *clockChangeSeedCount, drawWrongClockChangePlan)
	if counts["seeds"] >= 20 && counts["change/"+string(RotateEpoch)]+counts["change/rejected"] == 0 {
		t.Error("no rotation was submitted")
	}
}

func (s *simulation) stepCenterClocks(step time.Duration) {
	for _, c := range s.centers {
		c.stepClock(step)
	}
}

// The fog loses the center while that is ahead. A timely change follows the correction, and starts within the outage.
func TestFastCenterClockBeforeABackhaulOutageLosesNoTotal(t *testing.T) {
	for name, natTimeout := range map[string]time.Duration{"direct": 0, "nat": mediumTiming.Cutoff * 2 / 3} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Mesh.NATTimeout, plan.MeterCounts, plan.MeshCount, plan.FogCount = natTimeout, []int{9}, 1, 4
			runEpochScript(t, plan, func(s *simulation) {
				s.stepCenterClocks(time.Hour)
				s.advanceIntervals(1)
				for _, f := range s.fogs[:3] {
					f.disconnectFrom(centerEndpoints, s.getDeadlineAfter(10))
				}
				s.stepCenterClocks(-time.Hour)
				s.advanceIntervals(1)
				s.commitRequest(s.buildChange(RotateEpoch))
				s.advanceIntervals(14)
				s.requireCompleteTotals(s.getOpenInterval() - 2)
			})
		})
	}
}

func TestChangeThatCountsFromAFastCenterClockIsRefused(t *testing.T) {
	t.Parallel()
	runEpochScript(t, NewFaultFreePlan(0), func(s *simulation) {
		propose := func(context.Context, *ledgerpb.Command) (*ledger.Result, error) { return &ledger.Result{}, nil }
		for _, step := range []time.Duration{time.Hour, -time.Hour} {
			s.stepCenterClocks(step)
			s.advanceIntervals(1)
			for _, change := range []*rpc.ApplyRequest{
				{SiteChanges: []*rpc.SiteChange{{Feeder: "f9"}}},
				{RepairSuspension: &rpc.RepairSuspension{DurationMs: 1000}},
			} {
				_, err := s.centers[0].service.ApplyChange(t.Context(), propose, change, 1)
				if isRefused := strings.Contains(fmt.Sprint(err), "ahead of the meters"); isRefused != (step > 0) {
					t.Errorf("after a step of %s, %v gives the error %v", step, change, err)
				}
			}
		}
	})
}

// A rotation is signed in time, and applied after its start, which the center's slow clocks have yet to reach.
func TestLateChangeUnderSlowCenterClocksLosesNoTotal(t *testing.T) {
	for name, natTimeout := range map[string]time.Duration{"direct": 0, "nat": mediumTiming.Cutoff * 2 / 3} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Mesh.NATTimeout, plan.MeterCounts = natTimeout, []int{9}
			runEpochScript(t, plan, func(s *simulation) {
				request := s.buildChange(RotateEpoch)
				s.stepCenterClocks(-10 * s.Timing.Interval)
				s.advanceIntervals(7)
				s.submitChange(request, func(rejection error) {
					if rejection == nil {
						s.recordChange(request)
					}
				})
				s.advanceIntervals(2)
				s.stepCenterClocks(10 * s.Timing.Interval)
				s.advanceIntervals(8)
				s.requireCompleteTotals(s.getOpenInterval() - 2)
			})
		})
	}
}

// A new leader cannot read the clocks of its dark meters, and counts the intervals up to the center's time.
func TestCountsOfFutureIntervalsEndWithTheCorrection(t *testing.T) {
	t.Parallel()
	runEpochScript(t, NewFaultFreePlan(0), func(s *simulation) {
		countFuture := func() (count int) {
			for _, interval := range s.centers[0].service.Ledger().GetState().GetGroup(0).Provisional {
				if interval >= s.getOpenInterval() {
					count++
				}
			}
			return count
		}
		s.stepCenterClocks(20 * s.Timing.Interval)
		s.scheduleMeterLinkOutage(s.now, s.getDeadlineAfter(4))
		s.scheduleFault(FogCrash, s.now, s.now+time.Second, 0, 1, 2)
		s.advanceIntervals(3)
		countBefore := countFuture()
		s.stepCenterClocks(-20 * s.Timing.Interval)
		if s.advanceIntervals(1); countBefore == 0 || countFuture() > 0 {
			t.Errorf("%d future counts before the correction and %d after it, expected some and then none",
				countBefore, countFuture())
		}
		s.advanceIntervals(4)
		s.requireCompleteTotals(s.getOpenInterval() - 2)
	})
}
