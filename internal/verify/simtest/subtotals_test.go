package simtest

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

var subtotalSeedCount = flag.Uint64("subtotal-seeds", 4, "number of seeds of TestSubtotalSeeds")

// useSubtotals gives every neighborhood of the plan three phases.
func useSubtotals(p *Plan) { p.LabelCounts = slices.Repeat([]int{3}, len(p.MeterCounts)) }

// drawSubtotalPlan gives the faults and changes of seed to a neighborhood with labels. Its link has no rate limit,
// because those of DrawPlan are for a dozen meters. A dropout of 8% often leaves one label below its floor.
func drawSubtotalPlan(seed uint64) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, 2))
	if drawChance(random, 25) {
		plan = drawRestorePlan(seed)
	}
	labelCount := drawElement(random, 2, 2, 3)
	plan.MeterCounts[0], plan.LabelCounts = 101*labelCount, []int{labelCount}
	plan.HasUpgrade, plan.Mesh = false, MeshLink{NATTimeout: plan.Mesh.NATTimeout}
	if plan.DropoutPermille > 0 {
		plan.DropoutPermille = 80
	}
	return plan
}

func TestSubtotalSeeds(t *testing.T) { runSeeds(t, *subtotalSeedCount, drawSubtotalPlan) }

// Label A has the even slots of 220, so its floor is 99. The total's floor is 198.
func TestLabelBelowItsFloorCostsOnlyTheSubtotals(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		t.Parallel()
		plan := NewFaultFreePlan(1)
		plan.Scheme, plan.MeterCounts, plan.LabelCounts, plan.IntervalCount = id, []int{220}, []int{2}, 3
		s := newTestSimulation(plan)
		for offset, darkCount := range []int{11, 12, 22} {
			closeTime := s.getCloseTime(firstInterval + uint32(offset))
			for index := range darkCount {
				s.scheduleFault(MeterDark, closeTime-time.Second, closeTime+s.Timing.Deadline, 2*index)
			}
		}
		requireAllPublished(t, s)
		var delays []time.Duration
		reasons := []outcome.Reason{outcome.ReasonNone, outcome.ReasonDropout, outcome.ReasonDropout}
		for offset, expected := range reasons {
			total := s.history.totals[totalID{0, firstInterval + uint32(offset)}]
			if subtotals := total.record.Subtotals; !subtotals.IsPresent() || subtotals.Reason != expected {
				t.Errorf("%s has the subtotals %+v, expected the reason %q", total, subtotals, expected)
			}
			delays = append(delays, total.settledAt-s.getCloseTime(total.interval))
		}
		if slices.Max(delays[1:]) > delays[0]+time.Second {
			t.Errorf("the totals took %v, expected no more time without subtotals", delays)
		}
	})
}
