package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// newRelayedLossPlan has a mesh whose link is too slow for the retries of all its meters.
func newRelayedLossPlan(seed uint64) Plan {
	plan := multihopLink.newPlan(seed, 11, 500, 500)
	useRelays(&plan)
	return plan
}

// newLossOfEveryReplica stops lostCount replicas, and the others delay after the center has replaced those.
func newLossOfEveryReplica(plan Plan, lostCount int, delay time.Duration) *simulation {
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
	return s
}

// runLossOfEveryReplica requires every total of newLossOfEveryReplica by the last deadline.
func runLossOfEveryReplica(t *testing.T, plan Plan, lostCount int, delay time.Duration) *simulation {
	t.Helper()
	s := newLossOfEveryReplica(plan, lostCount, delay)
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
	for _, delay := range []time.Duration{time.Second, 12 * time.Minute} {
		runForSeeds(t, fmt.Sprint("relays/", delay), 1, func(t *testing.T, seeded Plan) {
			plan := newRelayedLossPlan(seeded.Seed)
			plan.IntervalCount = 13
			requireLiveMeters(t, runLossOfEveryReplica(t, plan, 2, delay))
		})
		for _, link := range allLinks {
			runForSeeds(t, fmt.Sprint(link.name, "/", delay), 1, func(t *testing.T, seeded Plan) {
				requireLiveMeters(t, runLossOfEveryReplica(t, link.newPlan(seeded.Seed, 10, 200), 2, delay))
			})
		}
	}
}

// Ten meters lose every sync request until the last known replica is lost, two collections after the move. The totals
// meet their floor in time, and must wait for the probes of those meters.
func TestTimelyTotalOmitsNoMeterAfterTheLossOfTheLastKnownReplica(t *testing.T) {
	const strandedCount, delay = 10, 27 * time.Minute
	for _, link := range []namedLink{fastLink, natLink} {
		runForSeeds(t, link.name, 1, func(t *testing.T, seeded Plan) {
			s := newLossOfEveryReplica(link.newPlan(seeded.Seed, 12, 200), 2, delay)
			s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
				isSync := wire.GetType(datagram.Data) == wire.TypeSyncRequest
				if isSync && m.index < strandedCount && len(s.repairs.moves) > 0 && datagram.Node == 2 {
					datagram.Data = nil
				}
			}
			requireAllPublished(t, s)
			requireLiveMeters(t, s)
		})
	}
}
