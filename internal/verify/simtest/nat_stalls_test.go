package simtest

import (
	"testing"
	"time"
)

// stallMeters pauses all meters for two thirds of the time between the last two closes.
func stallMeters(s *simulation, closeTime time.Duration) {
	const period, duration = 2300 * time.Millisecond, 1500 * time.Millisecond
	for at := closeTime - s.Timing.Interval; at < closeTime-period; at += period {
		s.scheduleAt(at, func() {
			for _, m := range s.meters {
				m.resumeAt = at + duration
			}
		})
	}
}

// A link that counted as full would spread its reports over 60 s, and wait for their retries until about 90 s.
func TestStallsOfAFastLinkBehindANATDelayNoLaterTotal(t *testing.T) {
	const maxDelay = 53 * time.Second
	c := radioCase{
		plan: newMeshPlan(0, useCellular, useMeters(500)), faults: []radioFault{stallMeters, disconnectStormMeters},
		hasOwnKeySetup: true,
	}
	runForSeeds(t, "cellular", 2, func(t *testing.T, seeded Plan) {
		m, _ := c.measureSeed(seeded.Seed)
		if len(m.failures) > 0 || len(m.current) != 1 {
			t.Fatalf("%d totals have the failures %v, expected one total without any", len(m.current), m.failures)
		}
		if total := m.current[0]; total.delay > maxDelay || total.isShort() {
			t.Errorf("%s omits %d meters after %s, expected at most 0.5%% and %s",
				total.totalID, len(total.omitted), total.delay, maxDelay)
		}
	})
}
