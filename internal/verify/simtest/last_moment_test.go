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
				if !s.history.isSettled(id) || !s.isPromised(id.interval) {
					t.Errorf("%s is not settled, or its deadline was not checked", id)
				}
			})
		}
	}
}
