package simtest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// After two intervals without the fog, every relay has overdue reports and an unconfirmed roster.
func newRelayOutageCase(interval time.Duration) radioCase {
	disconnectMeters := func(s *simulation, _ time.Duration) {
		s.scheduleAt(s.getCloseTime(firstInterval+1)-3*time.Second, func() {
			for _, f := range s.fogs {
				f.disconnectFrom(meterEndpoints, s.now+2*s.Timing.Interval)
			}
		})
	}
	c := radioCase{
		plan:   newMultihopPlan(150, 1000, useRelays, useQuadrants),
		faults: []radioFault{disconnectMeters}, lateIntervalCount: 3, liveBy: permanent,
	}
	c.plan.Timing.Interval, c.plan.IntervalCount = interval, 6
	return c
}

func TestRelaysWithShortIntervalsRecoverFromAnOutage(t *testing.T) {
	for _, interval := range []time.Duration{150 * time.Second, 200 * time.Second} {
		c := newRelayOutageCase(interval)
		runForSeeds(t, interval.String(), 1, func(t *testing.T, seeded Plan) {
			m := c.reportSeed(t, seeded.Seed)
			if passedCount := c.countPassed(m.current); passedCount != len(m.current) {
				t.Errorf("%d of %d totals after the outage pass, expected all", passedCount, len(m.current))
			}
		})
	}
}

func TestRelaysWithAnIntervalBelowTheDeadlineRecoverFromAnOutage(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "relays-keep-backlog", "^([^;]* is published after [^;]*;?)+$", func() error {
		for seed := range uint64(32) { // One seed in six has a late total. The search ends at the first failure.
			if m, _ := newRelayOutageCase(100 * time.Second).measureSeed(seed); len(m.failures) > 0 {
				return errors.New(strings.Join(m.failures, "; "))
			}
		}
		return nil
	})
}

// A window of 300 once sent a request to every missing meter at once, and no total was published for minutes.
func TestWindowOfAFasterLinkDoesNotCollapseARelayedMesh(t *testing.T) {
	checkScenario(t, "testdata/mixed-mesh.yaml", warmStart)
}

// The first old report once cancelled the misses of every dead meter, and their timeouts then held the window.
func TestDeadMetersDelayNoTotalAfterAnOutageOfTheCenterOnARelayedMesh(t *testing.T) {
	checkScenario(t, "testdata/relayed-center-outage.yaml", warmStart)
}

// Each orphan once kept its alternate parent, and probed its repaired route in every burst, which made totals late.
func TestOrphansOfAStormDelayNoTotalOfTheNextInterval(t *testing.T) {
	checkScenario(t, "testdata/relays-after-storm.yaml", warmStart)
}
