package simtest

import (
	"slices"
	"testing"
	"time"
)

// Most bindings have expired by the outcome, so each meter must poll for its ack at the right time.
func TestAcksBehindANATFollowTheOutcome(t *testing.T) {
	t.Parallel()
	const meterCount, intervalCount, maxDelay = 200, 3, 45 * time.Second
	s := newLinkSimulation(natLink.newPlan(*firstSeed, intervalCount, meterCount))
	s.scheduleFault(MeterDark, s.Timing.Interval/2, never/4, 0)
	requireAllPublished(t, s)
	var delays []time.Duration
	for _, id := range s.listTotalIDs(firstInterval + intervalCount) {
		for _, m := range s.meters[1:] {
			delays = append(delays, m.readings[id.interval].finishedAt-s.history.totals[id].settledAt)
		}
	}
	slices.Sort(delays)
	if p99 := delays[len(delays)*99/100]; delays[0] < 0 || p99 > maxDelay {
		t.Errorf("acks come %s to %s (p99) after the outcome, expected 0 to %s", delays[0], p99, maxDelay)
	}
}
