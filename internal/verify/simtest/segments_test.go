package simtest

import (
	"flag"
	"math/rand/v2"
	"testing"
)

var segmentSeedCount = flag.Uint64("segment-seeds", 24, "number of seeds of TestSegmentSeeds")

// drawSegmentPlan has enough intervals for several segments, and more faults of the center. A third also destroy it.
func drawSegmentPlan(seed uint64) Plan {
	plan, random := NewFaultFreePlan(seed), rand.New(rand.NewPCG(seed, 2))
	plan.drawTopology(random)
	plan.Timing, plan.IntervalCount, plan.SealsHistory = shortTiming, 10+random.IntN(5), true
	plan.drawEnvironment(random)
	if drawChance(random, 30) {
		plan.Changes, plan.IntervalCount = []Change{RotateEpoch, RotateEpoch, RotateEpoch}, 24
	}
	plan.EpisodeCount = 1 + random.IntN(2*plan.IntervalCount)
	plan.Faults = append(drawSubset(random, 20, allFaults), CenterCrash, CenterEmptyDisk, CenterOldDisk, MeterDark)
	plan.HasUpgrade = drawChance(random, 15)
	if drawChance(random, 33) {
		plan.RestoreCount, plan.HasScriptedOutage = drawElement(random, 1, 2), true
	}
	return plan
}

func TestSegmentSeeds(t *testing.T) {
	counts := runSeeds(t, *segmentSeedCount, drawSegmentPlan)
	for _, name := range []string{"segments/committed", "segments/damaged", "segments/fetched", "restore/count"} {
		if counts[name] == 0 && *segmentSeedCount >= 24 && !*isTraceEnabled {
			t.Errorf("no seed has counted %s", name)
		}
	}
}
