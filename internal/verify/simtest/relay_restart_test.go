package simtest

import (
	"testing"
	"time"
)

// Half of the relays return at a new port, and their announcements would collide with the bundles.
func TestAnnouncementsOfRestartedRelaysCostNoTotalItsMeters(t *testing.T) {
	t.Parallel()
	rebootBeforeClose := func(s *simulation, closeTime time.Duration) {
		s.scheduleFault(MeterReboot, closeTime-15*time.Second, closeTime-10*time.Second, listIndexes(len(s.meters))...)
	}
	c := radioCase{plan: newMultihopPlan(150, 1000, useRelays), faults: []radioFault{rebootBeforeClose}}
	for index := range uint64(3) {
		m, _ := c.measureSeed(*firstSeed + index)
		for _, total := range m.current {
			if len(m.failures) > 0 || !c.isPassed(total) || total.delay > c.plan.Timing.RetryLimit() {
				t.Errorf("seed %d: %s lacks %d meters after %s, with failures %q",
					*firstSeed+index, total.totalID, len(total.omitted), total.delay, m.failures)
			}
		}
	}
}

// The fog sends no ack to a meter that a total lacks, so only the meter's own retry brings its too_late.
func TestRelayThatMissesATotalHasItsAckBeforeTheNextClose(t *testing.T) {
	t.Parallel()
	missTotal := func(s *simulation, closeTime time.Duration) {
		s.scheduleAt(closeTime-s.Timing.Interval-time.Second, func() {
			for _, m := range s.drawMeters(stormPercent) {
				s.applyFault(MeterDark, &m.process, s.Timing.Interval*2/3)
			}
		})
	}
	c := radioCase{
		plan:   newMultihopPlan(150, 400, useRelays, useRealIntervals(3)),
		faults: []radioFault{missTotal}, liveBy: permanent,
	}
	if m, _ := c.measureSeed(*firstSeed); m.unansweredCount > 0 {
		t.Errorf("%d readings have no ack", m.unansweredCount)
	}
}

// The fog has fetched a part of each head's list when the restart erases it.
func TestRelaysThatRestartAfterTheBurstHandOverTheirReportsAgain(t *testing.T) {
	rebootAfterBurst := func(s *simulation, closeTime time.Duration) {
		s.scheduleFault(MeterReboot, closeTime+33*time.Second, closeTime+38*time.Second, listIndexes(len(s.meters))...)
	}
	c := radioCase{plan: newMultihopPlan(150, 2000, useRelays, keepPorts), faults: []radioFault{rebootAfterBurst}}
	runForSeeds(t, "relays", 2, func(t *testing.T, seeded Plan) {
		m, _ := c.measureSeed(seeded.Seed)
		for _, total := range m.current {
			if !c.isPassed(total) {
				t.Errorf("%s takes %s and omits %d meters, expected it by the deadline with 99.5%%",
					total.totalID, total.delay, len(total.omitted))
			}
		}
		if len(m.failures) > 0 {
			t.Error(m.failures)
		}
	})
}

// The restart erases the routes to the holders, and half of them return at a port that no direct request reaches.
func TestRelaysThatRestartDuringTheRecoveryAreFoundBelowTheirNewHeads(t *testing.T) {
	rebootAtFreeze := func(s *simulation, closeTime time.Duration) {
		isRestarted := false
		for at := closeTime + s.Burst; at < closeTime+s.Timing.Cutoff; at += 100 * time.Millisecond {
			s.scheduleAt(at, func() {
				if !isRestarted && s.history.totals[totalID{0, s.getOpenInterval() - 1}] != nil {
					isRestarted = true
					s.scheduleFault(MeterReboot, s.now, s.now+5*time.Second, listIndexes(len(s.meters))...)
				}
			})
		}
	}
	c := radioCase{plan: newMultihopPlan(150, 1000, useRelays), faults: []radioFault{rebootAtFreeze}}
	runForSeeds(t, "relays", 3, func(t *testing.T, seeded Plan) {
		m, _ := c.measureSeed(seeded.Seed)
		for _, total := range m.current {
			if len(m.failures) > 0 || !c.isPassed(total) || total.delay > c.plan.Timing.RetryLimit() {
				t.Errorf("%s lacks %d meters after %s, with failures %q",
					total.totalID, len(total.omitted), total.delay, m.failures)
			}
		}
	})
}
