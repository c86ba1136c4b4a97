package simtest

import (
	"testing"
	"time"
)

// runMinorityScript gives five replicas behind a NAT one dark meter in each neighborhood. Before a close it calls
// partition, and then requires timely totals of neighborhood 0, but for the first lateCount.
func runMinorityScript(t *testing.T, seed uint64, meterCounts []int, lateCount uint32, partition func(*simulation)) {
	plan := natLink.newPlan(seed, 0, meterCounts[0])
	plan.MeterCounts, plan.MeshCount, plan.ReplicaCount, plan.FogCount = meterCounts, 1, 5, 5
	runEpochScript(t, plan, func(s *simulation) {
		for _, n := range s.operator.neighborhoods {
			s.applyFault(MeterDark, &n.meters[0].process, never/4)
		}
		s.advanceIntervals(2)
		first := s.getOpenInterval()
		s.runUntil(s.getCloseTime(first) - drawDuration(s.random, 2*time.Minute))
		partition(s)
		s.advanceIntervals(7)
		for interval := first; interval < s.getOpenInterval(); interval++ {
			deadline := s.getCloseTime(interval) + s.Timing.Deadline
			if interval < first+lateCount {
				deadline += 5 * s.Timing.Interval
			}
			requirePublishedBy(t, s, []totalID{{0, interval}}, deadline)
		}
		t.Logf("%d leaderships", s.counts["leaderships"])
	})
}

// Replicas 1 to 3 are connected, 0 reaches only 3, and 4 only 1. The second neighborhood is below its floor.
func TestMajorityBehindANATReplacesALeaderWithoutOne(t *testing.T) {
	runForSeeds(t, "nat", 2, func(t *testing.T, seeded Plan) {
		runMinorityScript(t, seeded.Seed, []int{20, 5}, 0, func(s *simulation) {
			s.fogs[0].disconnectFrom(1<<1|1<<2|1<<4, never/2)
			s.fogs[4].disconnectFrom(1<<2|1<<3, never/2)
		})
	})
}

func partitionIntoPairs(s *simulation) {
	s.fogs[0].crashFor(never / 2)
	for _, f := range s.fogs[1:3] {
		f.disconnectFrom(1<<3|1<<4, never/2)
	}
}

func TestTwoPairsOfReplicasBehindANATDoNotReplaceEachOther(t *testing.T) {
	runForSeeds(t, "nat", 2, func(t *testing.T, seeded Plan) {
		runMinorityScript(t, seeded.Seed, []int{20}, 1, partitionIntoPairs)
	})
}

// The leader may notice the loss before its last follower, whose takeover would have to wait for the dark meter.
func TestLeaderBehindANATOutlastsTheLossOfThreeFollowers(t *testing.T) {
	runForSeeds(t, "nat", 2, func(t *testing.T, seeded Plan) {
		runMinorityScript(t, seeded.Seed, []int{20}, 0, func(s *simulation) {
			for _, f := range s.fogs[2:] {
				f.disconnectFrom(1<<1, never/2)
				f.crashFor(never / 2)
			}
		})
	})
}

func TestTwoPairsOfReplicasBehindANATOutlastAWithheldTotal(t *testing.T) {
	runForSeeds(t, "nat", 2, func(t *testing.T, seeded Plan) {
		plan := natLink.newPlan(seeded.Seed, 0, 20)
		plan.MeterCounts, plan.MeshCount, plan.ReplicaCount, plan.FogCount = []int{20, 5}, 1, 5, 5
		runEpochScript(t, plan, func(s *simulation) {
			for _, n := range s.operator.neighborhoods {
				s.applyFault(MeterDark, &n.meters[0].process, never/4)
			}
			id := totalID{0, s.getOpenInterval()}
			partitionIntoPairs(s)
			if s.advanceIntervals(8); !s.isPublished(id) {
				s.failf(Freshness, "%s is not published", id)
			}
		})
	})
}

// The leader reaches only fog1, which reaches all replicas but not the center.
func TestMajorityWithTheCenterReplacesAnUnmonitoredLeaderBeforeTheDeadline(t *testing.T) {
	for name, hasCenter := range map[string]bool{"leader with the center": true, "leader without it": false} {
		runForSeeds(t, name, 2, func(t *testing.T, seeded Plan) {
			runMinorityScript(t, seeded.Seed, []int{20}, 0, func(s *simulation) {
				s.fogs[0].disconnectFrom(1<<2|1<<3|1<<4, never/2)
				if s.fogs[1].disconnectFrom(centerEndpoints, never/2); !hasCenter {
					s.fogs[0].disconnectFrom(centerEndpoints, never/2)
				}
				t.Cleanup(func() {
					if count := s.counts["leaderships"]; count > 2 {
						t.Errorf("%d leaderships, expected at most 2", count)
					}
				})
			})
		})
	}
}
