package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// expectTriggeredBug requires play to pass without its trigger, and to show the bug called name with it.
func expectTriggeredBug(t *testing.T, name, errorPattern string, play func(hasTrigger bool) error) {
	t.Helper()
	t.Parallel()
	if err := play(false); err != nil {
		t.Fatalf("without the trigger of %s: %v", name, err)
	}
	knownbug.Expect(t, name, errorPattern, func() error { return play(true) })
}

// submitSwaps replaces one meter of each neighborhood from interval on.
func (s *simulation) submitSwaps(interval uint32) {
	request := &rpc.ApplyRequest{}
	for _, n := range s.operator.neighborhoods {
		swap := roster.Amendment{Interval: interval, Remove: []string{n.roster.Members[0].ID}}
		swap.Add = []roster.Member{s.createMeter().getMember()}
		request.Rosters = append(request.Rosters, s.signRoster(s.amendRoster(n.roster, swap)))
	}
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		s.recordChange(request)
	})
}

// The idle period is too short for 300 meters to sync. See journal/bug-roster-change-collapses-mesh.md.
func TestUnfetchedRosterChangeDelaysNoTotal(t *testing.T) {
	expectTriggeredBug(t, "roster-change-collapses-mesh", "^(freshness|inclusion) ", func(hasSwaps bool) error {
		return findFirstViolation([]uint64{1}, func(seed uint64) *simulation {
			plan := multihopLink.newPlan(seed, 3, 150, 150)
			plan.Timing.Interval, plan.LinkLimitTime = 150*time.Second, 75*time.Second
			plan.Burst, plan.Mesh.Multihop.Interleaved = 2*time.Second, true
			s := newLinkSimulation(plan)
			if hasSwaps {
				s.scheduleAt(s.getCloseTime(firstInterval+1)+5*time.Second, func() { s.submitSwaps(firstInterval + 6) })
			}
			return s
		})
	})
}

func newNATPlan(meterCount int) Plan {
	plan := NewFaultFreePlan(0)
	plan.Timing, plan.MeterCounts, plan.CenterCount = deployment.DefaultTiming(), []int{meterCount}, 1
	plan.Mesh.NATTimeout = plan.Timing.Cutoff * 2 / 3
	return plan
}

// Meters 38 and 39 pause, and the leader crashes as the center returns. The trigger is a further crash, whose
// times are relative to that. See journal/bug-outage-end-omits-paused-meters.md.
func TestSecondFaultAtTheEndOfACenterOutageLeavesOutNoMeter(t *testing.T) {
	for name, c := range map[string]struct {
		start, end time.Duration
		fogIndexes []int
	}{
		"second failover": {20 * time.Second, 30 * time.Minute, []int{1}},
		"late restart":    {-2 * time.Second, -time.Second, []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			expectTriggeredBug(t, "outage-end-omits-paused-meters", "lacks meter3[89]", func(hasCrash bool) error {
				plan := newNATPlan(40)
				plan.Burst = time.Second
				return playEpochScript(plan, func(s *simulation) {
					closeAt := s.getCloseTime(s.getOpenInterval() + 3)
					end := closeAt + 10*time.Second
					for _, f := range s.fogs {
						f.disconnectFrom(centerEndpoints, end)
					}
					s.scheduleFault(MeterDark, closeAt-time.Second, end+2*time.Second, listIndexes(38)...)
					s.scheduleFault(FogCrash, end, end+15*time.Second, 0)
					if hasCrash {
						s.scheduleFault(FogCrash, end+c.start, end+c.end, c.fogIndexes...)
					}
					s.advanceIntervals(7)
					s.requireCompleteTotals(firstInterval)
				})
			})
		})
	}
}

// Four more meters have no reading for the previous total. See journal/bug-returned-follower-delays-total.md.
func TestReturnedFollowerMeetsTheDeadlineAfterATotalBelowItsFloor(t *testing.T) {
	expectTriggeredBug(t, "returned-follower-delays-total", "1000006 is not published", func(hasOutage bool) error {
		return playEpochScript(newNATPlan(20), func(s *simulation) {
			last := s.getOpenInterval() + 4
			closeAt := s.getCloseTime(last)
			s.applyFault(MeterDark, &s.meters[0].process, never/2)
			s.scheduleFault(MeterReboot, s.getCloseTime(last-1)-time.Minute, closeAt-s.Timing.Interval/2, 1, 2, 3, 4)
			if hasOutage {
				for _, f := range s.fogs[1:] {
					f.disconnectFrom(centerEndpoints, closeAt+time.Second)
				}
			}
			s.scheduleFault(FogCrash, closeAt+40*time.Second, closeAt+s.Timing.Interval, 0)
			s.advanceIntervals(5)
			s.requirePublishedFrom(last)
		})
	})
}
