package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A partial partition lasts for 12 intervals, in which one meter of each neighborhood is dark. That keeps the second
// below its floor, so every interval has an overdue total.
func TestLastingPartialPartitionEndsWithOneLeaderThatServesTheMesh(t *testing.T) {
	const intervalCount, settlingCount = 12, 8
	for _, replicaCount := range []int{3, 5} {
		for link, natTimeout := range map[string]time.Duration{"direct": 0, "nat": longTiming.Cutoff * 2 / 3} {
			runForSeeds(t, fmt.Sprint(link, replicaCount), 6, func(t *testing.T, plan Plan) {
				plan.Timing, plan.MeterCounts, plan.MeshCount = longTiming, []int{10, 5}, 1
				plan.ReplicaCount, plan.FogCount, plan.Mesh.NATTimeout = replicaCount, replicaCount, natTimeout
				plan.IntervalCount, plan.HasScriptedOutage = intervalCount+1, true
				s := newTestSimulation(plan)
				closeTime := s.getCloseTime(firstInterval + 1)
				s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0, 10)
				canBeServed, settledLeaderCount := false, 0
				s.scheduleAt(closeTime-drawDuration(s.random, s.Timing.Cutoff), func() {
					s.injectPartialPartition(s.listCandidates(FogPartialPartition), s.getHealTime())
					canBeServed = slices.ContainsFunc(s.fogs, func(f *fogNode) bool {
						return !s.isPartitioned(f.endpoint, firstCenterEndpoint) &&
							!s.isPartitioned(f.endpoint, meterEndpoint)
					})
				})
				s.scheduleAt(s.getCloseTime(firstInterval+settlingCount), func() {
					settledLeaderCount = s.counts["leaderships"]
				})
				s.scheduleAt(s.getHealTime()-time.Second, func() {
					t.Logf("%d leaderships, can be served: %t", s.counts["leaderships"], canBeServed)
					if count := s.counts["leaderships"] - settledLeaderCount; count > 0 {
						t.Errorf("%d takeovers after %d intervals of the partition, expected 0", count, settlingCount)
					}
					for offset := range uint32(settlingCount) {
						if id := (totalID{0, firstInterval + offset}); canBeServed && !s.isPublished(id) {
							t.Errorf("%s is not published at the end of the partition", id)
						}
					}
				})
				requireNoViolation(t, s)
				timelyCount := 0
				for interval := uint32(firstInterval + 1); interval <= firstInterval+intervalCount; interval++ {
					total := s.history.totals[totalID{0, interval}]
					if total.settledAt <= s.getCloseTime(interval)+s.Timing.Deadline {
						timelyCount++
					}
				}
				t.Logf("%d of %d totals are on time", timelyCount, intervalCount)
			})
		}
	}
}
