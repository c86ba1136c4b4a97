package simtest

// These tests follow scenarios/links/short-interval.yaml. The meters' retries after the outage are spread over several
// intervals. See journal/bugs/collection/short-interval-seals-early.md.

import (
	"slices"
	"testing"
	"time"
)

// runShortIntervalOutage takes three readings in an outage, of which the third waits for a confirmed roster. The meters
// at movedIndexes get a new port in it. Every total must have all live meters by maxDelay after its end.
func runShortIntervalOutage(t *testing.T, interval, maxDelay time.Duration, movedIndexes ...int) {
	const readingCount, meterCount, outage = 3, 60, 125 * time.Second
	runForSeeds(t, interval.String(), 2, func(t *testing.T, seeded Plan) {
		link := namedLink{radio: Link{MaxDelay: time.Millisecond}}
		plan := link.newPlan(seeded.Seed, int(3*outage/interval), meterCount, meterCount)
		plan.Timing.Interval, plan.Burst, plan.LinkLimitTime = interval, interval/3, 0
		plan.SetupIntervalCount, plan.HasScriptedOutage = int(30*time.Second/interval), true
		s := newTestSimulation(plan)
		first := s.getFirstRosterInterval()
		start := s.getCloseTime(first) - time.Second
		end := start + outage
		s.scheduleFault(MeterDark, start, never/4, 7, 40, meterCount+14, meterCount+51)
		s.scheduleMeterLinkOutage(start, end)
		s.scheduleAt(s.getCloseTime(first+readingCount)-time.Second, func() {
			for _, m := range s.meters {
				m.isSourceStalled = true
			}
			for _, index := range movedIndexes {
				s.meters[index].changePort()
				s.meters[index].announceAddress()
			}
		})
		ids := slices.DeleteFunc(s.listTotalIDs(first+readingCount), func(id totalID) bool {
			return id.interval < first
		})
		isPending := func(id totalID) bool { return !s.history.isSettled(id) }
		result := s.catchViolation(func() {
			s.provisionCluster()
			for s.now < end+s.Timing.Deadline && slices.ContainsFunc(ids, isPending) {
				s.runUntil(s.now + time.Second)
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
		t.Logf("published %.0f s after the outage", (requirePublishedBy(t, s, ids, end+maxDelay) - end).Seconds())
	})
}

// A meter that waits for its own sync can take 30 s, or minutes once it has been told of a slow link.
func TestLateTotalsOfShortIntervalsNeedNoRetryOfAMeter(t *testing.T) {
	runShortIntervalOutage(t, 2*time.Second, 20*time.Second)
	runShortIntervalOutage(t, 6*time.Second, 20*time.Second)
}

func TestLateTotalsOfShortIntervalsWaitForMetersThatCannotBeAsked(t *testing.T) {
	runShortIntervalOutage(t, 6*time.Second, 2*time.Minute, 3, 21, 75, 100)
}
