package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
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

// Meter 19 pauses at the last close of the outage, and dies.
func TestPausedMeterThatGoesDarkDelaysNoTotalPastItsDeadline(t *testing.T) {
	for _, cutoff := range []time.Duration{45 * time.Second, 70 * time.Second, 100 * time.Second} {
		t.Run(cutoff.String(), func(t *testing.T) {
			t.Parallel()
			plan := newNATPlan(20)
			plan.Timing.Cutoff, plan.Burst = cutoff, time.Second
			runEpochScript(t, plan, func(s *simulation) {
				last := s.getOpenInterval() + 4
				end := s.getCloseTime(last) - s.Timing.Interval/2
				for _, f := range s.fogs {
					f.disconnectFrom(centerEndpoints, end)
				}
				s.scheduleFault(MeterDark, end, never/4, 19)
				s.advanceIntervals(5)
				s.requirePublishedFrom(last)
			})
		})
	}
}

// cutBackhaul disconnects every fog node from the center until delay after the close of intervalCount more intervals.
func (s *simulation) cutBackhaul(intervalCount uint32, delay time.Duration) {
	for _, f := range s.fogs {
		f.disconnectFrom(centerEndpoints, s.getCloseTime(s.getOpenInterval()+intervalCount)+delay)
	}
}

// No fog node knows the new meter during the outage, so none stores a pause for it.
func TestMeterThatJoinsInACenterOutageIsNotLeftOut(t *testing.T) {
	runForSeeds(t, "nat", 1, func(t *testing.T, seeded Plan) {
		plan := newNATPlan(70) // With a full committee, the join needs no new epoch.
		plan.Seed, plan.Burst = seeded.Seed, time.Second
		runEpochScript(t, plan, func(s *simulation) {
			s.cutBackhaul(5, 20*time.Second)
			s.commitAmendment(0, roster.Amendment{
				Interval: s.getOpenInterval() + roster.MinLead, Add: []roster.Member{s.createMeter().getMember()},
			})
			s.advanceIntervals(9)
			s.requireCompleteTotals(firstInterval)
		})
	})
}

func TestMeterThatHasNeverCalledDelaysNoTotalAfterACenterOutage(t *testing.T) {
	t.Parallel()
	plan := newNATPlan(20)
	plan.Burst = time.Second
	runEpochScript(t, plan, func(s *simulation) {
		request := s.buildChange(SwapMeter)
		s.applyFault(MeterDark, &s.meters[len(s.meters)-1].process, never/2)
		s.commitRequest(request)
		s.advanceIntervals(6)
		s.cutBackhaul(4, 20*time.Second)
		s.advanceIntervals(5)
		s.requirePublishedFrom(s.getOpenInterval() - 1)
	})
}
