package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// With 12% loss, a meter needs the followers to pass on its retries. See journal/bug-nat-retries-avoid-leader.md.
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

// playSplit splits a neighborhood whose meters do not reach the leader. The first connectedCount fog nodes keep the center.
func playSplit(plan Plan, connectedCount int) error {
	plan.MeterCounts, plan.MeshCount = []int{20}, 1
	return playEpochScript(plan, func(s *simulation) {
		for _, f := range s.fogs[connectedCount:] {
			f.disconnectFrom(centerEndpoints, s.getHealTime())
		}
		s.fogs[0].disconnectFrom(meterEndpoints, s.getHealTime())
		first := s.commitSplit()
		s.advanceIntervals(10)
		s.requireCompleteSplit(first)
	})
}

func TestFollowersWithoutTheCenterRelayForANewNeighborhood(t *testing.T) {
	if err := playSplit(NewFaultFreePlan(0), 3); err != nil {
		t.Fatalf("with every replica connected to the center: %v", err)
	}
	knownbug.Expect(t, "followers-ignore-new-neighborhood", "neighborhood 1, .* is not published", func() error {
		return playSplit(NewFaultFreePlan(0), 1)
	})
}
