package simtest

import (
	"testing"
	"time"
)

const regionalStormPercent, regionalStormIntervalCount = 30, 3

// newRegionalStormCase has a calm interval, three that a storm keeps below their floor, and the measured one.
func newRegionalStormCase(name string, plan Plan) radioCase {
	plan.IntervalCount = regionalStormIntervalCount + 2
	return radioCase{
		name: name, plan: plan, faults: []radioFault{startRegionalStorm},
		lateIntervalCount: regionalStormIntervalCount + 1, liveBy: permanent,
	}
}

// startRegionalStorm lets the meters return at any time between the last deadline but one and the last close.
func startRegionalStorm(s *simulation, closeTime time.Duration) {
	lead := drawDuration(s.random, s.Timing.Interval-s.Timing.Deadline)
	s.counts["return_ms"] = -int(lead.Milliseconds())
	duration := regionalStormIntervalCount * s.Timing.Interval
	s.scheduleAt(closeTime-lead-duration, func() {
		for _, m := range s.drawMeters(regionalStormPercent) {
			s.applyFault(MeterDark, &m.process, duration)
		}
	})
}

// The meters return just after the deadline, when the live ones are still waiting for their acks.
func TestAcksOfAWithheldTotalDoNotDelayItsRecovery(t *testing.T) {
	t.Parallel()
	const darkPercent, returnDelay, maxRecoveryTime = 20, 130 * time.Second, 45 * time.Second
	c := radioCase{plan: newMultihopPlan(150, 1000, useRelays), lateIntervalCount: 1, liveBy: permanent}
	c.faults = []radioFault{func(s *simulation, closeTime time.Duration) {
		s.scheduleAt(closeTime-s.Timing.Interval, func() {
			for _, m := range s.drawMeters(darkPercent) {
				s.applyFault(MeterDark, &m.process, returnDelay)
			}
		})
	}}
	m, _ := c.measureSeed(*firstSeed)
	if len(m.failures) > 0 || len(m.backlog) != len(c.plan.MeterCounts) {
		t.Fatalf("%d totals are late with failures %q, expected %d and none", len(m.backlog), m.failures,
			len(c.plan.MeterCounts))
	}
	for _, total := range m.backlog {
		if recoveryTime := total.delay - returnDelay; recoveryTime > maxRecoveryTime {
			t.Errorf("neighborhood %d is published %s after the return, expected at most %s",
				total.neighborhood, recoveryTime, maxRecoveryTime)
		}
	}
}
