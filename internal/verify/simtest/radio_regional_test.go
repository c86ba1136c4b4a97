package simtest

import "time"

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
