package simtest

import (
	"fmt"
	"testing"
	"time"
)

// newRelayedLossPlan has a mesh whose link is too slow for the retries of all its meters.
func newRelayedLossPlan(seed uint64) Plan {
	plan := multihopLink.newPlan(seed, 11, 500, 500)
	useRelays(&plan)
	return plan
}

// runLossOfEveryReplica stops lostCount replicas, and the others delay after the center has replaced those.
func runLossOfEveryReplica(t *testing.T, plan Plan, lostCount int, delay time.Duration) {
	t.Helper()
	plan.FogCount, plan.HasScriptedOutage = 6, true
	s := newLinkSimulation(plan)
	lossTime := s.getCloseTime(firstInterval) + s.Timing.Interval/2
	s.scheduleFault(FogCrash, lossTime, never/2, []int{0, 1, 2}[:lostCount]...)
	var crashAfterMove func()
	crashAfterMove = func() {
		if len(s.repairs.moves) == 0 {
			s.scheduleAfter(time.Second, crashAfterMove)
			return
		}
		for _, f := range s.fogs[lostCount:3] {
			s.scheduleAfter(delay, func() { f.crashFor(never / 2) })
		}
	}
	s.scheduleAt(lossTime, crashAfterMove)
	requireNoViolation(t, s)
	end := firstInterval + uint32(plan.IntervalCount)
	requirePublishedBy(t, s, s.listTotalIDs(end), s.getCloseTime(end-1)+s.Timing.Deadline)
	var slowest time.Duration
	for _, id := range s.listTotalIDs(end) {
		slowest = max(slowest, s.history.totals[id].settledAt-s.getCloseTime(id.interval))
	}
	t.Logf("the slowest total takes %s", slowest.Round(time.Second))
}

func TestRelayedMeshOutlastsTheLossOfAllItsReplicas(t *testing.T) {
	runForSeeds(t, "relays", 1, func(t *testing.T, seeded Plan) {
		runLossOfEveryReplica(t, newRelayedLossPlan(seeded.Seed), 3, 0)
	})
}

// The third replica is lost before the next collection, or while the meters fetch the route after that.
// Relayed reports then still arrive from meters that drop every request.
func TestMeshOutlastsTheLossOfItsLastKnownReplica(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 12 * time.Minute} {
		runForSeeds(t, fmt.Sprint("relays/", delay), 1, func(t *testing.T, seeded Plan) {
			plan := newRelayedLossPlan(seeded.Seed)
			plan.IntervalCount = 13
			runLossOfEveryReplica(t, plan, 2, delay)
		})
		for _, link := range []namedLink{fastLink, channelLink, multihopLink} {
			runForSeeds(t, fmt.Sprint(link.name, "/", delay), 1, func(t *testing.T, seeded Plan) {
				runLossOfEveryReplica(t, link.newPlan(seeded.Seed, 9, 200), 2, delay)
			})
		}
	}
}
