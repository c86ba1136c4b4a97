package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// This follows scenarios/links/short-interval.yaml. The third reading waits for a sync, and the meters' retries after
// the outage are spread over several intervals. See journal/bug-short-interval-seals-early.md.
func TestLateTotalsOfShortIntervalsIncludeEveryLiveMeter(t *testing.T) {
	const readingCount, meterCount, outage = 3, 60, 125 * time.Second
	link := namedLink{radio: Link{MaxDelay: time.Millisecond}}
	for _, interval := range []time.Duration{2 * time.Second, 6 * time.Second} {
		runForSeeds(t, fmt.Sprint("interval ", interval), 3, func(t *testing.T, seeded Plan) {
			plan := link.newPlan(seeded.Seed, int(3*outage/interval), meterCount, meterCount)
			plan.Timing.Interval, plan.Burst, plan.LinkLimitTime = interval, interval/3, 0
			plan.SetupIntervalCount, plan.HasScriptedOutage = int(30*time.Second/interval), true
			s := newTestSimulation(plan)
			first := s.getFirstRosterInterval()
			start := s.getCloseTime(first) - time.Second
			s.scheduleFault(MeterDark, start, never/4, 7, 40, meterCount+14, meterCount+51)
			s.scheduleMeterLinkOutage(start, start+outage)
			s.scheduleAt(s.getCloseTime(first+readingCount)-time.Second, func() {
				for _, m := range s.meters {
					m.isSourceStalled = true
				}
			})
			ids := slices.DeleteFunc(s.listTotalIDs(first+readingCount), func(id totalID) bool { return id.interval < first })
			isPending := func(id totalID) bool { return !s.history.isSettled(id) }
			limit := start + outage + s.Timing.Deadline
			result := s.catchViolation(func() {
				s.provisionCluster()
				for s.now < limit && slices.ContainsFunc(ids, isPending) {
					s.runUntil(s.now + time.Second)
				}
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
			t.Logf("published %.0f s after the outage", (requirePublishedBy(t, s, ids, limit) - start - outage).Seconds())
		})
	}
}
