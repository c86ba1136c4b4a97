package simtest

import (
	"flag"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

var reactiveSeedCount = flag.Uint64("reactive-seeds", 12, "number of seeds of TestReactiveSeeds")

// useReactive gives every neighborhood of the plan reactive energy.
func useReactive(p *Plan) { p.HasReactive = slices.Repeat([]bool{true}, len(p.MeterCounts)) }

// drawReactivePlan gives the faults and changes of seed to a first neighborhood with reactive energy. Meters move
// from it to one without, and a change of scheme ends and resumes it. One seed in twelve has labels too.
func drawReactivePlan(seed uint64) Plan {
	plan := DrawPlan(seed)
	if seed%12 == 0 {
		plan = drawSubtotalPlan(seed)
	} else if seed%4 == 0 {
		plan = drawRestorePlan(seed)
	}
	plan.Scheme, plan.HasReactive, plan.HasUpgrade = scheme.ElGamal, []bool{true}, false
	return plan
}

func TestReactiveSeeds(t *testing.T) { runSeeds(t, *reactiveSeedCount, drawReactivePlan) }

// Two of 20 meters are the most that may be missing.
func TestMeterWithoutReactiveEnergyCountsAsMissing(t *testing.T) {
	plan := NewFaultFreePlan(1)
	plan.Scheme, plan.MeterCounts, plan.IntervalCount = scheme.ElGamal, []int{20}, 3
	useReactive(&plan)
	s := newTestSimulation(plan)
	s.scheduleAt(s.getCloseTime(firstInterval+1)-s.Timing.Interval/4, func() {
		for _, m := range s.meters[:2] {
			m.lacksReactive = true
			m.markImpaired(permanent) // A total need not include it.
		}
	})
	requireAllPublished(t, s)
	for offset, expectedCount := range []uint32{20, 18, 18} {
		record := s.history.totals[totalID{0, firstInterval + uint32(offset)}].record
		if record.ReportedCount != expectedCount || record.EnrolledCount != 20 || !record.Reactive.IsPresent {
			t.Errorf("interval %d has %+v, expected reactive energy of %d of 20 meters", offset, record.Outcome,
				expectedCount)
		}
	}
}
