package simtest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/sim/scenario"
)

const siteCount = 3

// newSiteRun returns a run of six center nodes in three sites, whose totals are ready at the cutoff.
func newSiteRun(plan Plan, roundTrip time.Duration) *simulation {
	plan.Timing, plan.IntervalCount, plan.MaxAddedLatency = longTiming, 1, 5*time.Second
	plan.CenterCount, plan.CenterSites = 2*siteCount, scenario.CenterSites{Count: siteCount, RoundTrip: roundTrip}
	plan.HasScriptedFailure, plan.Backhaul.BaseDelay = true, 10*time.Millisecond
	s := newTestSimulation(plan)
	s.scheduleFault(MeterDark, s.getCloseTime(firstInterval), s.getHealTime(), 0)
	return s
}

func TestLossOfACenterSiteDelaysATotalByAtMostFiveSeconds(t *testing.T) {
	for _, roundTrip := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond} {
		for site := range siteCount {
			runForSeeds(t, fmt.Sprintf("site %d at %s", site, roundTrip), 6, func(t *testing.T, plan Plan) {
				s := newSiteRun(plan, roundTrip)
				// The freeze and the total are committed within this range.
				offset := drawDuration(s.random, 800*time.Millisecond) - 200*time.Millisecond
				s.scheduleAt(s.getCloseTime(firstInterval)+s.Timing.Cutoff+offset, func() {
					loseSite(s, site, s.Seed%2 == 0, s.getHealTime())
				})
				requireAllPublished(t, s)
			})
		}
	}
}

func TestCenterNodeRestartsWhileASiteIsLost(t *testing.T) {
	for restarted := range 2 * siteCount {
		runForSeeds(t, fmt.Sprint("node ", restarted), 2, func(t *testing.T, plan Plan) {
			s := newSiteRun(plan, 80*time.Millisecond)
			closeTime := s.getCloseTime(firstInterval)
			s.scheduleAt(closeTime, func() { loseSite(s, (restarted+1)%siteCount, true, s.getHealTime()) })
			s.scheduleFault(CenterCrash, closeTime+20*time.Second, closeTime+30*time.Second, restarted)
			requireAllPublished(t, s)
		})
	}
}

func TestSiteLossesAmongOtherFaultsBreakNoPromise(t *testing.T) {
	runForSeeds(t, "random", 40, func(t *testing.T, seeded Plan) {
		plan, random := DrawPlan(seeded.Seed), rand.New(rand.NewPCG(seeded.Seed, 3))
		plan.CenterCount, plan.HasHealthyMajority, plan.MaxAddedLatency = 2*siteCount, false, 0
		plan.CenterSites = scenario.CenterSites{
			Count: siteCount, RoundTrip: 40*time.Millisecond + drawDuration(random, 40*time.Millisecond),
		}
		plan.EpisodeCount = max(plan.EpisodeCount, 3)
		plan.Faults = append(drawSubset(random, 30, plan.Faults), CenterSiteLoss, CenterSiteLoss, CenterOldDisk)
		requireNoViolation(t, newTestSimulation(plan))
	})
}
