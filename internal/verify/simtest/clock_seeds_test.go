package simtest

import (
	"math/rand/v2"
	"testing"
)

// TestSeeds draws wrong clocks on meters and servers together too rarely to test the label gate.
func TestClockStepsOfMetersAndServersLoseNoTotal(t *testing.T) {
	runForSeeds(t, "steps", 30, func(t *testing.T, plan Plan) {
		random := rand.New(rand.NewPCG(plan.Seed, 1))
		plan.Timing, plan.IntervalCount, plan.MeterCounts = drawElement(random, mediumTiming, shortTiming), 6, []int{6}
		plan.EpisodeCount = 6 + random.IntN(12)
		plan.Faults = []Fault{MeterDark, MeterReboot, MeterClockStep, MeterClockStep, ServerClockStep}
		requireNoViolation(t, newTestSimulation(plan))
	})
}
