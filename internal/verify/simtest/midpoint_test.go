package simtest

import (
	"fmt"
	"testing"
	"time"
)

// This is scenarios/faults/meters-return-late.yaml in virtual time, in which the midpoint at 82.5 s is exact.
func TestOnlyATotalWhoseMetersReturnAfterTheMidpointIsWithheldFirst(t *testing.T) {
	const meterCount = 60
	for _, seconds := range []int{50, 60, 70, 90} {
		returnDelay := time.Duration(seconds) * time.Second
		runForSeeds(t, fmt.Sprint(returnDelay), 2, func(t *testing.T, seeded Plan) {
			s := newTestSimulation(fastLink.newPlan(seeded.Seed, 2, meterCount))
			id, closeTime := totalID{0, firstInterval + 1}, s.getCloseTime(firstInterval+1)
			s.scheduleFault(FogCrash, s.getCloseTime(firstInterval)-time.Second, s.getHealTime(), 0)
			s.scheduleFault(MeterDark, closeTime-time.Second, closeTime+returnDelay, listIndexes(meterCount)...)
			requireAllPublished(t, s)
			requirePublishedBy(t, s, []totalID{id}, closeTime+s.Timing.Deadline)
			expected := returnDelay > (s.Timing.Cutoff+s.Timing.Deadline)/2
			if isWithheld := s.history.withholdings[id] != nil; isWithheld != expected {
				t.Errorf("%s: withheld first is %t, expected %t", id, isWithheld, expected)
			}
		})
	}
}
