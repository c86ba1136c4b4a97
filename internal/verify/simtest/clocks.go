package simtest

// This file steps wall clocks, and checks that no decision comes early because of them.

import (
	"cmp"
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const maxClockStep = 50 * 365 * 24 * time.Hour

func (s *simulation) drawClockStep(fault Fault) time.Duration {
	limit := s.MaxServerClockStep
	if fault == MeterClockStep {
		limit = s.MaxMeterClockStep
	}
	// Steps of about an interval are the hardest to recognize, so they are drawn more often.
	limit = cmp.Or(drawElement(s.random, 0, limit), 8*s.Timing.Interval)
	magnitude := drawLogDuration(s.random, s.Timing.Cutoff/32, limit)
	return drawElement(s.random, -magnitude, magnitude)
}

// injectClockStep gives targets one common error, as a wrong time server does, or one each.
func (s *simulation) injectClockStep(fault Fault, targets []*process) {
	step, duration, isCommon := s.drawClockStep(fault), s.drawFaultDuration(), drawChance(s.random, 60)
	for _, target := range targets {
		target.stepClockUntil(step, s.now+duration)
		if !isCommon {
			step, duration = s.drawClockStep(fault), s.drawFaultDuration()
		}
	}
}

func (p *process) stepClockUntil(step, end time.Duration) {
	if m, isMeter := p.program.(*meterNode); isMeter {
		m.markImpaired(end)
	}
	p.stepClock(step)
	p.sim.scheduleAt(end, func() { p.stepClock(-step) })
}

func (p *process) stepClock(step time.Duration) {
	p.clockStep += step
	p.maxClockStep = max(p.maxClockStep, p.clockStep)
	p.sim.tracef("fault: the clock of %s is off by %s", p.name, p.clockStep)
	if m, isMeter := p.program.(*meterNode); isMeter {
		p.deliverInput(m.tickMachine)
	}
}

// getEarliestDecisionTime returns the time before which t must be neither frozen nor final.
func (pc *promiseChecker) getEarliestDecisionTime(t *total) time.Duration {
	s := pc.sim
	closeTime := s.getCloseTime(t.interval)
	switch {
	case t.isExpired() || !t.isFrozen:
		// The ledger's own count would excuse a wrong one.
		retainedCount := uint32(deployment.DefaultRetainedIntervals)
		if s.history.state.HasVersion(clusterversion.V5) {
			retainedCount = s.Timing.CountRetainedIntervals()
		}
		return s.getCloseTime(t.interval + retainedCount)
	case len(t.meters) < len(s.history.listEnrolledMeters(t.totalID)):
		return closeTime + s.Timing.Cutoff
	}
	return closeTime
}

// getServerClockError returns how far the steps of the servers' clocks may have put their time ahead.
func (s *simulation) getServerClockError() (step time.Duration) {
	for _, server := range s.listServers() {
		step = max(step, server.maxClockStep)
	}
	// Center nodes read each other's clocks across a link that may be slow in one direction.
	step += s.Backhaul.MaxDelay + time.Millisecond
	if s.EpisodeCount > 0 || s.Backhaul != s.Backhaul.removeImpairments() {
		step += 1500 * time.Millisecond
	}
	return step
}

// getClockTolerance returns how far a fog node's time may be ahead. That is the error of
// the servers' clocks, but at most that of the meters' plus the error of measuring it.
func (s *simulation) getClockTolerance() time.Duration {
	var meterStep time.Duration
	for _, m := range s.meters {
		meterStep = max(meterStep, m.maxClockStep)
	}
	return s.MaxClockSkew + min(s.getServerClockError(), meterStep+s.MaxMeterClockSkew+s.Timing.Cutoff*2/15)
}

func (pc *promiseChecker) checkNotEarly(t *total) {
	s := pc.sim
	if s.network.interceptExchange != nil {
		return // A fog node that misstates its set can use all of the center's skew tolerance.
	}
	if early, tolerance := pc.getEarliestDecisionTime(t)-s.now, s.getClockTolerance(); early > tolerance {
		s.failf(NoEarlyDecision, "%s: decided with %d meters %s early, expected at most %s",
			t, len(t.meters), early, tolerance)
	}
}
