package simtest

import (
	"testing"
	"time"
)

// fog0 and fog2 miss the reset that revokes a scheduled epoch. The meters get it from fog1, and then lose fog1.
func TestLeaderThatHasMissedAResetCostsNoReading(t *testing.T) {
	for name, natTimeout := range map[string]time.Duration{"direct": 0, "nat": mediumTiming.Cutoff * 2 / 3} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Mesh.NATTimeout, plan.MeterCounts = natTimeout, []int{10}
			runEpochScript(t, plan, func(s *simulation) {
				first := s.operator.neighborhoods[0].roster
				s.applyRoster(s.buildEpoch(2, 2, s.listNextMembers(first, nil), 4), 1)
				s.advanceIntervals(1)
				swapAt, healAt := s.getDeadlineAfter(6), s.getDeadlineAfter(12)
				for _, index := range []int{0, 2} {
					s.fogs[index].disconnectFrom(centerEndpoints|1<<1, healAt)
					s.fogs[index].disconnectFrom(meterEndpoints, swapAt)
				}
				s.applyRoster(s.buildEpoch(2, 2, first.Members, 30), 2)
				s.runUntil(swapAt)
				s.fogs[1].disconnectFrom(meterEndpoints, healAt)
				s.runUntil(healAt)
				s.advanceIntervals(8)
				for interval := uint32(firstInterval); interval < s.getOpenInterval(); interval++ {
					if id := (totalID{0, interval}); !s.isPublished(id) {
						t.Errorf("%s is not published; %d readings are dropped", id, s.counts["meter/dropped"])
					}
				}
			})
		})
	}
}
