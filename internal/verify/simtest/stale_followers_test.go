package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// With 12% loss, a meter needs the followers to pass on its retries.
// See journal/bugs/fog-replication/nat-retries-avoid-leader.md.
func TestRotationWithStaleFollowersBehindANATOmitsNoMeter(t *testing.T) {
	for name, connectedCount := range map[string]int{"connected": 3, "stale": 1} {
		runForSeeds(t, name, 1, func(t *testing.T, seeded Plan) {
			plan := natLink.newPlan(seeded.Seed, 12, 40)
			plan.Radio.LossPercent = 12
			runEpochScript(t, plan, func(s *simulation) {
				for _, f := range s.fogs[connectedCount:] {
					f.disconnectFrom(centerEndpoints, s.getDeadlineAfter(12))
				}
				s.commitRequest(s.buildChange(RotateEpoch))
				s.advanceIntervals(10)
				s.requireCompleteTotals(s.operator.neighborhoods[0].roster.FirstInterval)
			})
		})
	}
}

// commitSplit moves half of the meters of the only neighborhood to a new one, and returns its first interval.
func (s *simulation) commitSplit() uint32 {
	source, first := s.operator.neighborhoods[0].roster, s.getOpenInterval()+5
	moved, removal := s.listNextMembers(source, nil)[:len(source.Members)/2], roster.Amendment{Interval: first}
	for _, member := range moved {
		s.history.metersByID[member.ID].hasMoved = true
		removal.Remove = append(removal.Remove, member.ID)
	}
	definition := &rpc.Neighborhood{Number: 1, Id: "n1", Mesh: 1}
	created := requireValue(roster.New(roster.Spec{
		Neighborhood: definition.Number, NeighborhoodID: definition.Id, Epoch: 1, Version: 1, Scheme: source.Scheme,
		FirstInterval: first, ExpiryInterval: source.ExpiryInterval, Members: moved,
	}, s.entropy))
	s.operator.addNeighborhood(definition, created)
	s.commitRequest(&rpc.ApplyRequest{
		Neighborhoods: []*rpc.Neighborhood{definition},
		Rosters:       [][]byte{s.signRoster(s.startEpoch(source, source.Scheme, removal)), s.signRoster(created)},
	})
	return first
}

// requireCompleteSplit requires both neighborhoods of a split to have published every meter from first on.
func (s *simulation) requireCompleteSplit(first uint32) {
	for interval := first; interval < s.getOpenInterval(); interval++ {
		for _, id := range []totalID{{0, interval}, {1, interval}} {
			if !s.isPublished(id) {
				s.failf(NoLostTotal, "%s is not published", id)
			}
			if count := len(s.history.totals[id].meters); count != len(s.meters)/2 {
				s.failf(Inclusion, "%s has %d meters, expected %d", id, count, len(s.meters)/2)
			}
		}
	}
}

// runWithAndWithoutNAT is runForSeeds for both kinds of link, under longTiming.
func runWithAndWithoutNAT(t *testing.T, name string, test func(*testing.T, Plan)) {
	for link, natTimeout := range map[string]time.Duration{"direct": 0, "nat": longTiming.Cutoff * 2 / 3} {
		runForSeeds(t, name+"/"+link, 1, func(t *testing.T, plan Plan) {
			plan.Timing, plan.Mesh.NATTimeout = longTiming, natTimeout
			test(t, plan)
		})
	}
}

// The first connectedCount replicas reach the center, and only the others reach the meters.
func TestFollowersWithoutTheCenterRelayForANewNeighborhood(t *testing.T) {
	for name, test := range map[string]struct{ replicaCount, connectedCount int }{
		"one leader": {3, 1}, "failover": {5, 2},
	} {
		runWithAndWithoutNAT(t, name, func(t *testing.T, plan Plan) {
			plan.MeterCounts, plan.MeshCount = []int{20}, 1
			plan.ReplicaCount, plan.FogCount = test.replicaCount, test.replicaCount
			runEpochScript(t, plan, func(s *simulation) {
				for index, f := range s.fogs {
					if index < test.connectedCount {
						f.disconnectFrom(meterEndpoints, s.getHealTime())
					} else {
						f.disconnectFrom(centerEndpoints, s.getDeadlineAfter(11))
					}
				}
				first := s.commitSplit()
				s.advanceIntervals(8)
				if test.connectedCount > 1 {
					s.fogs[0].crashFor(never / 2)
				}
				for range 2 { // The second check follows the return of the center.
					s.advanceIntervals(2)
					s.requireCompleteSplit(first)
				}
			})
		})
	}
}

// Unlike the meters of a split, these are in no roster that the followers have.
func TestFollowersWithoutTheCenterRelayForANeighborhoodOfNewMeters(t *testing.T) {
	t.Parallel()
	plan := NewFaultFreePlan(0)
	plan.MeterCounts, plan.MeshCount = []int{10}, 1
	runEpochScript(t, plan, func(s *simulation) {
		for _, f := range s.fogs[1:] {
			f.disconnectFrom(centerEndpoints, never/2)
		}
		s.fogs[0].disconnectFrom(meterEndpoints, never/2)
		n := s.createNeighborhood(10)
		n.roster.FirstInterval = s.getOpenInterval() + 4
		for slot := range n.roster.Members {
			n.roster.Members[slot].From = n.roster.FirstInterval
		}
		s.commitRequest(&rpc.ApplyRequest{
			Neighborhoods: []*rpc.Neighborhood{n.definition}, Rosters: [][]byte{s.signRoster(n.roster)},
		})
		s.advanceIntervals(20)
		if id := (totalID{1, s.getOpenInterval() - 2}); !s.isPublished(id) {
			s.failf(NoLostTotal, "%s is not published", id)
		}
	})
}

func TestFollowerWithoutTheCenterAndTheLeaderRelaysForANewEpoch(t *testing.T) {
	runWithAndWithoutNAT(t, "rotation", func(t *testing.T, plan Plan) {
		runEpochScript(t, plan, func(s *simulation) {
			s.fogs[2].disconnectFrom(centerEndpoints|primaryEndpoints, s.getHealTime())
			for _, f := range s.fogs[:2] {
				f.disconnectFrom(meterEndpoints, s.getHealTime())
			}
			s.commitRequest(s.buildChange(RotateEpoch))
			s.advanceIntervals(8)
			s.requireCompleteTotals(firstInterval)
		})
	})
}

// Only fog1 has the center, and only fog2 the meters. fog2 does not reach fog1, so it takes fog0 for the leader.
func TestReplacedLeaderWithoutTheCenterForwardsToItsSuccessor(t *testing.T) {
	runWithAndWithoutNAT(t, "partition", func(t *testing.T, plan Plan) {
		runEpochScript(t, plan, func(s *simulation) {
			s.fogs[0].disconnectFrom(centerEndpoints|meterEndpoints, s.getHealTime())
			s.fogs[1].disconnectFrom(meterEndpoints, s.getHealTime())
			s.fogs[2].disconnectFrom(centerEndpoints|1<<s.fogs[1].endpoint, s.getHealTime())
			s.advanceIntervals(6)
			s.requireCompleteTotals(firstInterval)
		})
	})
}

// The meters reach only fog2, which reaches the leader only through fog1.
func TestReplicaWithoutTheCenterForwardsForANewNeighborhood(t *testing.T) {
	runWithAndWithoutNAT(t, "split", func(t *testing.T, plan Plan) {
		plan.MeterCounts, plan.MeshCount = []int{20}, 1
		runEpochScript(t, plan, func(s *simulation) {
			s.fogs[0].disconnectFrom(meterEndpoints, s.getHealTime())
			s.fogs[1].disconnectFrom(centerEndpoints|meterEndpoints, s.getHealTime())
			s.fogs[2].disconnectFrom(primaryEndpoints, s.getHealTime())
			first := s.commitSplit()
			s.advanceIntervals(10)
			s.requireCompleteSplit(first)
			for interval := first; interval < s.getOpenInterval(); interval++ {
				requirePublishedBy(t, s, []totalID{{1, interval}}, s.getCloseTime(interval)+s.Timing.Deadline)
			}
		})
	})
}
