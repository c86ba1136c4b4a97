package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// newRelayedLossPlan has a mesh whose link is too slow for the retries of all its meters.
func newRelayedLossPlan(seed uint64) Plan {
	plan := multihopLink.newPlan(seed, 11, 500, 500)
	useRelays(&plan)
	return plan
}

// runLossOfEveryReplica stops lostCount replicas, and the others delay after the center has replaced those.
// It requires every total by the last deadline.
func runLossOfEveryReplica(t *testing.T, plan Plan, lostCount int, delay time.Duration) *simulation {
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
	requireAllPublished(t, s)
	var slowest time.Duration
	for _, id := range s.listTotalIDs(firstInterval + uint32(s.IntervalCount)) {
		total := s.history.totals[id]
		slowest = max(slowest, total.settledAt-s.getCloseTime(id.interval))
		if total.settledAt > getLastDeadline(s) {
			t.Errorf("%s is published at %s, expected by %s", id, total.settledAt, getLastDeadline(s))
		}
	}
	t.Logf("the slowest total takes %s", slowest.Round(time.Second))
	return s
}

func getLastDeadline(s *simulation) time.Duration {
	return s.getCloseTime(firstInterval+uint32(s.IntervalCount)-1) + s.Timing.Deadline
}

func requireLiveMeters(t *testing.T, s *simulation) {
	t.Helper()
	requirePublishedBy(t, s, s.listTotalIDs(firstInterval+uint32(s.IntervalCount)), getLastDeadline(s))
}

func TestRelayedMeshOutlastsTheLossOfAllItsReplicas(t *testing.T) {
	runForSeeds(t, "relays", 1, func(t *testing.T, seeded Plan) {
		requireLiveMeters(t, runLossOfEveryReplica(t, newRelayedLossPlan(seeded.Seed), 3, 0))
	})
}

// The third replica is lost before the next collection, or while the meters fetch the route after that.
// Relayed reports then still arrive from meters that drop every request.
func TestMeshOutlastsTheLossOfItsLastKnownReplica(t *testing.T) {
	for delay, firstLateInterval := range map[time.Duration]uint32{
		time.Second: firstInterval + 5, 12 * time.Minute: firstInterval + 6,
	} {
		runForSeeds(t, fmt.Sprint("relays/", delay), 1, func(t *testing.T, seeded Plan) {
			plan := newRelayedLossPlan(seeded.Seed)
			plan.IntervalCount = 13
			runLossOfEveryReplica(t, plan, 2, delay)
		})
		for _, link := range allLinks {
			runForSeeds(t, fmt.Sprint(link.name, "/", delay), 1, func(t *testing.T, seeded Plan) {
				s := runLossOfEveryReplica(t, link.newPlan(seeded.Seed, 10, 200), 2, delay)
				// The first total after the loss has waited for every meter. The next test covers later ones.
				requirePublishedBy(t, s, []totalID{{0, firstLateInterval}}, getLastDeadline(s))
			})
		}
	}
}

// A total that meets its floor by its deadline does not wait for the meters that have yet to find the route.
func TestTimelyTotalOmitsNoMeterAfterTheLossOfTheLastKnownReplica(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "route-search-outlasts-seal", "lacks [0-9]+ live meters", func() error {
		s := runLossOfEveryReplica(t, natLink.newPlan(0, 10, 200), 2, 12*time.Minute)
		for _, id := range s.listTotalIDs(firstInterval + uint32(s.IntervalCount)) {
			if omittedCount := len(s.meters) - len(s.history.totals[id].meters); omittedCount > 0 {
				return fmt.Errorf("%s lacks %d live meters", id, omittedCount)
			}
		}
		return nil
	})
}
