package meterinput

// A telegram's registers are compared with the power that it states. Some meters refresh their registers only hourly,
// and a faulty register can stop at its true value or step up. The power only refuses telegrams, and is in no reading.

import (
	"errors"
	"time"
)

const (
	// maxUncountedW is the power below which a meter need not count.
	maxUncountedW = 10
	// maxUnseenW is the load that may come and go between two telegrams: a connection of 3 x 35 A.
	maxUnseenW = 25_000
	// maxRoundingDigits is the energy, in units of their last digit, by which the registers of a direction may trail.
	maxRoundingDigits = 3
	// maxStepFactor is the factor by which a rise of the registers may exceed the stated power.
	maxStepFactor = 2
	// lagDivisor gives the part of a short interval by which the registers and the power may trail each other.
	lagDivisor = 30
)

var (
	errStaleRegisters = errors.New("the registers stand still while the telegrams state a power, so they are faulty " +
		"or refreshed too rarely, such as hourly")
	errUnexplainedRise = errors.New("a register rose by far more than the stated power within it")
)

// standstill is the time since the registers of one direction last changed.
type standstill struct {
	// minWh and maxWh are the energy of the lower and of the higher power of each two successive telegrams.
	minWh, maxWh float64
	// peakW is the highest of those powers.
	peakW float64
	// hasKnownStart means that the telegrams show the whole standstill.
	hasKnownStart bool
}

// directionSample is what a telegram states about one direction.
type directionSample struct {
	registerWh int64
	// netW has the other direction subtracted, as a polyphase meter may do before it counts.
	grossW, netW float64
}

// sampleDirections returns import and export. a must have a Power.
func sampleDirections(a *arrival) (samples [2]directionSample) {
	powersW := [2]float64{a.Power.ImportW, a.Power.ExportW}
	for direction, registersWh := range [2][]int64{a.ImportWh, a.ExportWh} {
		grossW := powersW[direction]
		samples[direction] = directionSample{grossW: grossW, netW: grossW - powersW[1-direction]}
		for _, wh := range registersWh {
			samples[direction].registerWh += wh
		}
	}
	return samples
}

// powerChecker follows the confirmed telegrams of one meter.
type powerChecker struct {
	// previous is the last telegram that stated a power, or nil.
	previous    *arrival
	standstills [2]standstill
}

// checkTelegram reports whether the registers of next lack energy that the power shows, so that it can end no interval.
// If discontinuity is not nil, no reading may be the difference between a telegram before next and one from it on.
func (c *powerChecker) checkTelegram(next *arrival, interval time.Duration) (isStale bool, discontinuity error) {
	if next.Power == nil {
		return false, nil
	}
	previous := c.previous
	if c.previous = next; previous == nil {
		return false, nil
	}
	// The telegrams' own times are used, because those that were queued during a pause arrive at once.
	elapsed, roundingWh := next.Time.Sub(previous.Time), maxRoundingDigits*next.Power.ResolutionWh
	isContiguous := elapsed >= 0 && elapsed <= maxTelegramGap
	lag := min(registerLag, interval/lagDivisor).Truncate(time.Second)
	earlierSamples := sampleDirections(previous)
	for direction, later := range sampleDirections(next) {
		s, earlier := &c.standstills[direction], earlierSamples[direction]
		peakW := max(earlier.grossW, later.grossW)
		if s.hasKnownStart = s.hasKnownStart && isContiguous; isContiguous {
			s.addPeriod(elapsed, min(earlier.netW, later.netW), peakW)
		}
		if riseWh := float64(later.registerWh - earlier.registerWh); riseWh != 0 {
			statedWh := s.maxWh + peakW*registerLag.Hours()
			if isContiguous && riseWh > maxStepFactor*statedWh+maxUnseenW*(elapsed+registerLag).Hours()+roundingWh {
				discontinuity = errUnexplainedRise
			}
			*s = standstill{hasKnownStart: isContiguous}
		} else if s.minWh > roundingWh+s.peakW*lag.Hours() {
			if isStale = true; !s.hasKnownStart {
				discontinuity = errStaleRegisters // The earlier telegrams of the standstill may have been stale too.
			}
		}
	}
	return isStale, discontinuity
}

func (s *standstill) addPeriod(elapsed time.Duration, minW, maxW float64) {
	s.minWh, s.maxWh = max(0, s.minWh+(minW-maxUncountedW)*elapsed.Hours()), s.maxWh+maxW*elapsed.Hours()
	s.peakW = max(s.peakW, maxW)
}
