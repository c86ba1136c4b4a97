package scenario

import (
	"math/rand/v2"
	"time"
)

// purpose separates the independent streams of draws.
type purpose uint64

const (
	purposePlacement purpose = iota + 1
	purposeDropout
	purposeStraggler
	purposeArrival
	purposeMeterSkew
	purposeFogSkew
	purposeCenterSkew
	purposeReading
	purposeHousehold
	purposeFaultTargets
	purposeRandomFaults
	purposeReactive
)

// hashCoordinates chains the SplitMix64 finalizer over the seed and coordinates.
func (s *Scenario) hashCoordinates(p purpose, first, second int) uint64 {
	var state uint64
	for _, word := range [...]uint64{uint64(s.Seed), uint64(p), uint64(first), uint64(second)} {
		state += word + 0x9e3779b97f4a7c15
		state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
		state = (state ^ state>>27) * 0x94d049bb133111eb
		state ^= state >> 31
	}
	return state
}

// drawUniform returns a value in [0, 1).
func (s *Scenario) drawUniform(p purpose, first, second int) float64 {
	return float64(s.hashCoordinates(p, first, second)>>11) / (1 << 53)
}

func (s *Scenario) newGenerator(p purpose, first, second int) *rand.Rand {
	return rand.New(rand.NewPCG(s.hashCoordinates(p, first, second), uint64(p)))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// DrawArrival returns the time from the close of interval until the reading of
// the meter with fleet-wide index meter is available.
func (s *Scenario) DrawArrival(meter, interval int) time.Duration {
	position := s.drawUniform(purposeArrival, meter, interval)
	if s.drawUniform(purposeStraggler, meter, interval) < s.Arrivals.StragglerFraction {
		return s.Arrivals.StragglerMax - scaleDuration(s.Arrivals.StragglerMax-s.Arrivals.Burst, position)
	}
	return scaleDuration(s.Arrivals.Burst, position)
}

// DrawMeterSkew returns the constant error of a meter's wall clock.
func (s *Scenario) DrawMeterSkew(meter int) time.Duration {
	return scaleDuration(s.ClockSkew, 2*s.drawUniform(purposeMeterSkew, meter, 0)-1)
}

// DrawNodeSkew returns the constant error of a node's wall clock.
func (s *Scenario) DrawNodeSkew(node Node) time.Duration {
	p := purposeFogSkew
	if node.Tier == TierCenter {
		p = purposeCenterSkew
	}
	return scaleDuration(s.NodeClockSkew, 2*s.drawUniform(p, node.Index, 0)-1)
}

// DrawTargets returns the indexes, below candidateCount, that the fault at
// faultIndex hits in a neighborhood.
func (s *Scenario) DrawTargets(faultIndex, neighborhood, candidateCount int) []int {
	fault := &s.Faults[faultIndex]
	count := candidateCount
	if fault.Count != nil {
		count = min(*fault.Count, candidateCount)
	} else if fault.Fraction != nil {
		// The epsilon keeps 0.29 of 100 at 29 in binary floating point.
		count = int(*fault.Fraction*float64(candidateCount) + 1e-9)
	}
	generator := s.newGenerator(purposeFaultTargets, faultIndex, neighborhood)
	if !fault.Contiguous {
		return generator.Perm(candidateCount)[:count]
	}
	first := generator.IntN(candidateCount - count + 1)
	targets := make([]int, count)
	for index := range targets {
		targets[index] = first + index
	}
	return targets
}
