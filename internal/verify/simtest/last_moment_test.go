package simtest

import (
	"fmt"
	"testing"
	"time"
)

// The meters that the floor lacks return in the last half minute, so that a recovery may not finish in time.
func TestTotalThatMeetsItsFloorAtTheLastMomentIsVisibleByTheDeadline(t *testing.T) {
	const meterCount, darkCount, returningCount = 60, 12, 9
	for _, link := range allLinks {
		for _, hasFailover := range []bool{false, true} {
			runForSeeds(t, fmt.Sprint(link.name, "/failover=", hasFailover), 3, func(t *testing.T, seeded Plan) {
				s := newLinkSimulation(link.newPlan(seeded.Seed, 2, meterCount))
				id, closeTime := totalID{0, firstInterval + 1}, s.getCloseTime(firstInterval+1)
				returnTime := closeTime + 90*time.Second + drawDuration(s.random, 25*time.Second)
				darkIndexes := listIndexes(darkCount)
				s.scheduleFault(MeterDark, closeTime-time.Second, returnTime, darkIndexes[:returningCount]...)
				s.scheduleFault(MeterDark, closeTime-time.Second, never/4, darkIndexes[returningCount:]...)
				if s.HasScriptedFailure = true; hasFailover {
					s.scheduleAt(closeTime+105*time.Second+drawDuration(s.random, 12*time.Second), func() {
						s.applyFault(FogCrash, s.findFogLeader(), time.Minute)
					})
				}
				// The simulation's check of the deadline requires a published or withheld total.
				requireNoViolation(t, s)
				if !s.history.isSettled(id) || !s.promises.isPromised(id.interval) {
					t.Errorf("%s is not settled, or its deadline was not checked", id)
				}
			})
		}
	}
}

// The link returns so close to the last seal time that some meters cannot have answered by it.
// See journal/bugs/collection/seal-at-the-end-of-an-outage.md.
func TestOutageThatEndsAtTheLastSealTimeOmitsNoMeter(t *testing.T) {
	const meterCount, darkCount = 60, 2
	// An outage from 28 s on begins when most totals have met their floor.
	for _, start := range []time.Duration{-time.Second, 28 * time.Second} {
		for _, link := range []namedLink{{name: "ideal", radio: Link{MaxDelay: 20 * time.Millisecond}}, fastLink} {
			runForSeeds(t, fmt.Sprint(link.name, "/", start), 16, func(t *testing.T, seeded Plan) {
				plan := link.newPlan(seeded.Seed, 2, meterCount)
				plan.HasScriptedOutage, plan.Burst = true, 30*time.Second
				s := newLinkSimulation(plan)
				id, closeTime := totalID{0, firstInterval + 1}, s.getCloseTime(firstInterval+1)
				end := closeTime + 106*time.Second + drawDuration(s.random, 10*time.Second)
				s.scheduleFault(MeterDark, closeTime-time.Second, never/4, listIndexes(darkCount)...)
				s.scheduleMeterLinkOutage(closeTime+start, end)
				requireNoViolation(t, s)
				requirePublishedBy(t, s, []totalID{id}, end+30*time.Second)
			})
		}
	}
}
