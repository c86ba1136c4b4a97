package simtest

// This file adds one meter with damaged reports to the faults of each random seed.

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/outcome"
)

var faultyMeterSeedCount = flag.Uint64("faulty-meter-seeds", 60, "number of seeds of TestFaultyMeterSeeds")

func TestFaultyMeterSeeds(t *testing.T) {
	counts := runSeedsWith(t, *faultyMeterSeedCount, drawSeedPlan, runWithFaultyMeter)
	if counts["seeds"] >= 10 && counts["undecodable"] == 0 {
		t.Error("no seed has an undecodable total, expected most of them")
	}
}

// runWithFaultyMeter is Run in which a meter damages its reports from some interval on. That may cost one total of
// each neighborhood in which it is enrolled, and those that must be frozen for their deadlines before that one fails.
func runWithFaultyMeter(plan Plan, traceOutput io.Writer) Result {
	const faultyMeterStream = 53
	random := rand.New(rand.NewPCG(plan.Seed, faultyMeterStream))
	plan.SkipsReceiptChecks, plan.MaxAddedLatency = true, 0 // Both exempt suspects, and a failure suspects every meter.
	s := newSimulation(plan, traceOutput)
	s.scheduleAt(plan.Timing.Interval/2, func() {
		first := firstInterval + random.Uint32N(uint32(plan.IntervalCount))
		s.scheduleAt(max(s.getCloseTime(first)-plan.Timing.Interval/4, s.now), func() {
			s.damageReports(drawElement(random, s.meters...))
		})
	})
	result := s.runToEnd()
	for neighborhood := range uint32(len(plan.MeterCounts)) {
		lost := s.listUndecodable(neighborhood)
		result.Counts["undecodable"] += len(lost)
		for _, total := range lost[min(1, len(lost)):] {
			isOnTime := total.frozenAt <= s.getCloseTime(total.interval)+s.Timing.Deadline
			if result.Violation == nil && (!isOnTime || total.frozenAt > lost[0].settledAt) {
				detail := fmt.Sprintf("%s is undecodable after %s", total, lost[0])
				result.Violation = &Violation{NoLostTotal, s.now, detail}
			}
		}
	}
	return result
}

// listUndecodable returns those totals of neighborhood in the order of their freezes.
func (s *simulation) listUndecodable(neighborhood uint32) (lost []*total) {
	for id, t := range s.history.totals {
		if id.neighborhood == neighborhood && t.record != nil && t.record.Reason == outcome.ReasonUndecodable {
			lost = append(lost, t)
		}
	}
	slices.SortFunc(lost, func(a, b *total) int { return cmp.Compare(a.frozenAt, b.frozenAt) })
	return lost
}
