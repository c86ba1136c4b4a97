package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

func newNATPlan(meterCount int) Plan {
	plan := NewFaultFreePlan(0)
	plan.Timing, plan.MeterCounts, plan.CenterCount = deployment.DefaultTiming(), []int{meterCount}, 1
	plan.Mesh.NATTimeout = plan.Timing.Cutoff * 2 / 3
	return plan
}

// Meters 38 and 39 pause, and the leader crashes as the center returns. The times of the further crash are
// relative to that.
func TestSecondFaultAtTheEndOfACenterOutageLeavesOutNoMeter(t *testing.T) {
	for name, c := range map[string]struct {
		start, end time.Duration
		fogIndexes []int
	}{
		"second failover": {20 * time.Second, 30 * time.Minute, []int{1}},
		"late restart":    {-2 * time.Second, -time.Second, []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := newNATPlan(40)
			plan.Burst = time.Second
			runEpochScript(t, plan, func(s *simulation) {
				closeAt := s.getCloseTime(s.getOpenInterval() + 3)
				end := closeAt + 10*time.Second
				for _, f := range s.fogs {
					f.disconnectFrom(centerEndpoints, end)
				}
				s.scheduleFault(MeterDark, closeAt-time.Second, end+2*time.Second, listIndexes(38)...)
				s.scheduleFault(FogCrash, end, end+15*time.Second, 0)
				s.scheduleFault(FogCrash, end+c.start, end+c.end, c.fogIndexes...)
				s.advanceIntervals(7)
				s.requireCompleteTotals(firstInterval)
			})
		})
	}
}

// Four more meters have no reading for the previous total.
func TestReturnedFollowerMeetsTheDeadlineAfterATotalBelowItsFloor(t *testing.T) {
	t.Parallel()
	runEpochScript(t, newNATPlan(20), func(s *simulation) {
		last := s.getOpenInterval() + 4
		closeAt := s.getCloseTime(last)
		s.applyFault(MeterDark, &s.meters[0].process, never/2)
		s.scheduleFault(MeterReboot, s.getCloseTime(last-1)-time.Minute, closeAt-s.Timing.Interval/2, 1, 2, 3, 4)
		for _, f := range s.fogs[1:] {
			f.disconnectFrom(centerEndpoints, closeAt+time.Second)
		}
		s.scheduleFault(FogCrash, closeAt+40*time.Second, closeAt+s.Timing.Interval, 0)
		s.advanceIntervals(5)
		s.requirePublishedFrom(last)
	})
}

// Meters 38 and 39 pause while the fog knows only the old epoch.
func TestEpochThatBeginsInACenterOutageLeavesOutNoPausedMeter(t *testing.T) {
	t.Parallel()
	plan := newNATPlan(40)
	plan.Burst = time.Second
	runEpochScript(t, plan, func(s *simulation) {
		closeAt := s.getCloseTime(s.getOpenInterval() + 7)
		end := closeAt + 40*time.Second
		for _, f := range s.fogs {
			f.disconnectFrom(centerEndpoints, end)
		}
		s.commitRequest(s.buildChange(RotateEpoch))
		s.scheduleFault(MeterDark, closeAt-time.Second, end+2*time.Second, listIndexes(38)...)
		s.advanceIntervals(11)
		s.requireCompleteTotals(firstInterval)
	})
}
