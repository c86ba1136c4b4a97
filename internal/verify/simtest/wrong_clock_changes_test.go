package simtest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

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
