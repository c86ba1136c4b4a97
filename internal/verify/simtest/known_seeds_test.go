package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// expectFailingSeed runs one seed of TestSeeds that shows a known bug.
func expectFailingSeed(t *testing.T, name, errorPattern string, seed uint64) {
	t.Parallel()
	knownbug.Expect(t, name, errorPattern, func() error {
		return findFirstViolation([]uint64{seed}, func(seed uint64) *simulation {
			return newTestSimulation(DrawPlan(seed))
		})
	})
}

// Just before the freeze, the leader stops receiving from the meters and from the two center nodes that it tries first.
func TestLeaderThatLosesItsMetersAndTwoCenterNodesAddsAtMostThreeSeconds(t *testing.T) {
	expectFailingSeed(t, "partial-partition-adds-timeouts", "^freshness .* expected at most 3s", 502824)
}

// Every meter misses the final ack of the first total, and six miss the next reading, whose total stays withheld.
func TestRelayGetsTheFinalAckOfItsOwnReportAfterAnOutage(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "relay-lacks-final-ack", "^liveness .* has no final answer", func() error {
		return findFirstViolation([]uint64{0, 1, 2, 3, 4, 5, 6, 7}, func(seed uint64) *simulation {
			plan := DrawPlan(14022694) // It has 11 relays, and intervals of 10 s.
			plan.Seed, plan.EpisodeCount, plan.Changes, plan.HasScriptedOutage = seed, 0, nil, true
			s := newTestSimulation(plan)
			var disconnectAfterPublication func()
			disconnectAfterPublication = func() {
				if s.isPublished(totalID{0, firstInterval}) {
					s.scheduleMeterLinkOutage(s.now, s.getHealTime())
					s.scheduleFault(MeterReboot, s.now, s.getHealTime(), 0, 1, 2, 3, 5, 6)
				} else {
					s.scheduleAt(s.now+time.Millisecond, disconnectAfterPublication)
				}
			}
			s.scheduleAt(s.getCloseTime(firstInterval), disconnectAfterPublication)
			return s
		})
	})
}
