package simtest

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// listSeeds returns the seeds below count.
func listSeeds(count int) (seeds []uint64) {
	for seed := range uint64(count) {
		seeds = append(seeds, seed)
	}
	return seeds
}

// newRunWithoutEpisodes returns the deployment and the links that TestSeeds draws for planSeed, without its faults.
func newRunWithoutEpisodes(planSeed, seed uint64) *simulation {
	plan := DrawPlan(planSeed)
	plan.Seed, plan.EpisodeCount = seed, 0
	return newTestSimulation(plan)
}

// At the freeze, the leader stops receiving from the meters, a follower, and the two center nodes that it tries first.
func TestLeaderThatLosesItsMetersAndTwoCenterNodesAddsAtMostThreeSeconds(t *testing.T) {
	runForSeeds(t, "long timing", 20, func(t *testing.T, seeded Plan) {
		s := newRunWithoutEpisodes(502824, seeded.Seed)
		s.HasScriptedFailure = true
		isFreeze := func(o *rpc.Operation) bool { return o.GetFreeze() != nil }
		s.network.interceptExchange = func(request *rpc.ExchangeRequest) {
			if slices.ContainsFunc(request.Operations, isFreeze) {
				s.network.interceptExchange = nil
				const secondReplica, firstTwoCenters = 1 << 1, 0b11 << firstCenterEndpoint
				s.addPartition(partition{
					senders: meterEndpoints | secondReplica | firstTwoCenters, receivers: 1, end: s.getHealTime(),
				})
			}
		}
		requireNoViolation(t, s)
	})
}
