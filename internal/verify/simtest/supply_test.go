package simtest

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

var supplySeedCount = flag.Uint64("supply-seeds", 24, "number of seeds of TestSupplySeeds")

// drawSupplyPlan adds losses of supply to the faults of seed. Every second plan keeps its disks, clocks and members,
// so that each statement must arrive.
func drawSupplyPlan(seed uint64) Plan {
	plan, random := DrawPlan(seed), rand.New(rand.NewPCG(seed, 1))
	plan.HasHealthyMajority, plan.MaxAddedLatency = false, 0
	if plan.RequiresStatements = seed%2 == 0; plan.RequiresStatements {
		plan.Faults = drawSubset(random, 40, []Fault{FogCrash, FogPause, FogPartition, CenterCrash, MeterDark})
		plan.HasUpgrade, plan.Changes, plan.DropoutPermille, plan.DarkAfterReceiptPercent = false, nil, 0, 0
	}
	for range len(plan.Faults)/2 + 1 {
		plan.Faults = append(plan.Faults, MeterSupplyLoss)
	}
	plan.EpisodeCount += 3
	return plan
}

func TestSupplySeeds(t *testing.T) {
	counts := runSeeds(t, *supplySeedCount, drawSupplyPlan)
	if counts["seeds"] >= 20 && counts["supply/statements"] == 0 {
		t.Error("no meter has sent a statement")
	}
	t.Logf("%d statements after %d faults", counts["supply/statements"], counts["fault/"+string(MeterSupplyLoss)])
}

// newOutageSimulation cuts the supply of the first outageCount of 20 meters, from the second interval to the fourth.
// Two meters may be missing.
func newOutageSimulation(plan Plan, outageCount int) *simulation {
	plan.MeterCounts, plan.IntervalCount = []int{20}, 7
	plan.HasScriptedOutage, plan.RequiresStatements = true, true
	s := newTestSimulation(plan)
	s.scheduleFault(MeterSupplyLoss, s.getCloseTime(firstInterval+1)-time.Second,
		s.getCloseTime(firstInterval+2)+time.Second, listIndexes(outageCount)...)
	return s
}

func checkOutageTotals(t *testing.T, s *simulation, expectedCount uint32, isOutage bool) {
	t.Helper()
	for interval := uint32(firstInterval + 1); interval <= firstInterval+3; interval++ {
		id := totalID{0, interval}
		if !s.isWithheldProvisionally(id) {
			t.Fatalf("%s is not provisional", id)
		}
		if r := s.history.withholdings[id].record; r.NoSupplyCount != expectedCount || r.IsSupplyOutage != isOutage {
			t.Errorf("%s has no_supply_count %d and supply_outage %t, expected %d and %t",
				id, r.NoSupplyCount, r.IsSupplyOutage, expectedCount, isOutage)
		}
	}
}

func TestSupplyOutageIsStatedAndStaysProvisional(t *testing.T) {
	for name, outageCount := range map[string]int{"three homes": 3, "all homes": 20} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			s := newOutageSimulation(plan, outageCount)
			requireNoViolation(t, s)
			checkOutageTotals(t, s, uint32(outageCount), true)
			if !s.history.isSettled(totalID{0, firstInterval + 4}) {
				t.Error("the first total after the outage is not settled")
			}
		})
	}
}

func TestSupplyOutageAcrossAnEpochChange(t *testing.T) {
	plan := NewFaultFreePlan(1)
	plan.MeterCounts, plan.IntervalCount, plan.Changes = []int{20}, 12, []Change{RotateEpoch}
	plan.HasScriptedOutage, plan.RequiresStatements = true, true
	s := newTestSimulation(plan)
	s.scheduleFault(MeterSupplyLoss, s.getCloseTime(firstInterval+1)-time.Second,
		s.getCloseTime(firstInterval+9), 0, 1, 2)
	requireNoViolation(t, s)
	first := s.history.withholdings[totalID{0, firstInterval + 1}].record
	last := s.history.withholdings[totalID{0, firstInterval + 9}].record
	if first.Epoch == last.Epoch || !first.IsSupplyOutage || !last.IsSupplyOutage {
		t.Errorf("the outage begins with %+v and ends with %+v, expected a supply outage in two epochs", first, last)
	}
}

// The statements are in the center's counts before the fog loses them, and a new leader's counts must not erase them.
func TestSupplyOutageSurvivesTheLossOfAllFogDisks(t *testing.T) {
	s := newOutageSimulation(NewFaultFreePlan(1), 3)
	s.scheduleFault(FogEmptyDisk, s.getCloseTime(firstInterval+6), s.getCloseTime(firstInterval+6)+time.Second, 0, 1, 2)
	requireNoViolation(t, s)
	s.runUntil(s.now + 2*s.Timing.Interval)
	checkOutageTotals(t, s, 3, true)
}

// One home loses supply, and two others only their radios. Their readings complete the totals.
func TestTotalWithStatementsIsPublishedOnceDarkMetersReturn(t *testing.T) {
	s := newOutageSimulation(NewFaultFreePlan(1), 1)
	returnAt := s.getCloseTime(firstInterval + 6)
	s.scheduleFault(MeterDark, s.getCloseTime(firstInterval+1)-time.Second, returnAt, 1, 2)
	s.scheduleAt(returnAt-time.Second, func() { checkOutageTotals(t, s, 1, false) })
	requireAllPublished(t, s)
}

// A fog node has the link keys, so it can state an outage for every meter. The reports override that.
func TestForgedStatementsChangeNoOutcome(t *testing.T) {
	plan := NewFaultFreePlan(1)
	plan.MeterCounts, plan.IntervalCount, plan.HasScriptedOutage = []int{20}, 5, true
	plan.HasForgedStatements = true
	s := newTestSimulation(plan)
	id, returnAt := totalID{0, firstInterval + 1}, s.getCloseTime(firstInterval+4)
	s.scheduleFault(MeterDark, s.getCloseTime(id.interval)-time.Second, returnAt, 0, 1, 2, 3)
	s.scheduleAt(s.getCloseTime(firstInterval+2)+s.Timing.Deadline, func() {
		r, answer := s.history.findRoster(id), wire.Answer{
			Interval: id.interval + 1, NoSupply: wire.NoSupply{First: id.interval - 100, Count: 101},
		}
		for slot, member := range r.Members {
			m := s.history.metersByID[member.ID]
			header := wire.Header{Type: wire.TypeAnswer, Epoch: r.Epoch, Slot: uint16(slot)}
			untagged := answer.Append(wire.AppendHeader(nil, header))
			forged := s.appendLinkTag(untagged, m, 0)
			s.fogs[0].receiveDatagram(func() { s.fogs[0].machine.HandleDatagram(m.address, forged) })
		}
	})
	s.scheduleAt(returnAt-time.Second, func() {
		if r := s.history.withholdings[id].record; r.NoSupplyCount != 4 || !r.IsSupplyOutage {
			t.Errorf("no_supply_count is %d, expected the 4 meters without a report", r.NoSupplyCount)
		}
	})
	requireAllPublished(t, s)
	if count := s.history.totals[id].record.ReportedCount; count != 20 {
		t.Errorf("%s has %d meters, expected 20", id, count)
	}
}

// The statements bypass the relays. Spread over one idle period, those of 2,000 meters collapse the mesh.
func TestStatementsAfterABlackoutDoNotCollapseARelayedMesh(t *testing.T) {
	checkScenario(t, "testdata/relayed-blackout.yaml", warmStart)
}
