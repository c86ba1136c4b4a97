package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// As in the authority's rosters, both epochs have the same keys, and a meter that leaves has none.
func TestBackfillEpochPublishesTheTotalsAfterAnExpiry(t *testing.T) {
	for name, natTimeout := range map[string]time.Duration{"direct": 0, "nat": mediumTiming.Cutoff * 2 / 3} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Mesh.NATTimeout, plan.MeterCounts, plan.ValidIntervalCount = natTimeout, []int{20}, 4
			plan.Scheme = []scheme.ID{scheme.ElGamal, scheme.Paillier}[plan.Seed%2]
			runEpochScript(t, plan, func(s *simulation) {
				s.advanceIntervals(10)
				expired, effective := s.operator.neighborhoods[0].roster, s.getOpenInterval()+roster.MinLead
				members := s.listNextMembers(expired, nil)
				members[0].EpochKey = keys.Public{}
				signEpoch := func(epoch uint16, first, expiry uint32, members []roster.Member) []byte {
					return s.signRoster(requireValue(roster.New(roster.Spec{
						NeighborhoodID: expired.NeighborhoodID, Epoch: epoch, Version: epoch, Scheme: s.Scheme,
						FirstInterval: first, ExpiryInterval: expiry, IssuedInterval: s.getOpenInterval(),
						Members: members,
					}, s.entropy)))
				}
				backfill := signEpoch(2, expired.ExpiryInterval, effective, members)
				next := signEpoch(3, effective, effective+100, members[1:])
				for index, rosters := range [][][]byte{
					{backfill},
					{signEpoch(2, expired.ExpiryInterval-1, effective, members), next},
					{backfill, signEpoch(3, effective-1, effective+100, members[1:])},
				} {
					s.submitChange(&rpc.ApplyRequest{Rosters: rosters}, func(rejection error) {
						if rejection == nil {
							t.Errorf("the center has accepted invalid backfill %d", index)
						}
					})
				}
				s.runUntil(s.now + time.Second)
				s.commitRequest(&rpc.ApplyRequest{Rosters: [][]byte{backfill, next}})
				s.advanceIntervals(6)
				s.requireCompleteTotals(firstInterval)
			})
		})
	}
}
