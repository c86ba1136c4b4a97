package simtest

// These tests check that a diagnosis costs no healthy meter its inclusion, and no correct total its publication.

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// faultScript is a run of one neighborhood in which the last meter without a seat is dead, so that no
// total is sealed before the cutoff. An offset counts from firstInterval.
type faultScript struct {
	*simulation
	t *testing.T
	// holders and nonHolders list the live slots.
	holders, nonHolders []int
	rewriters           []func(wire.Header, []byte)
}

func useLosslessLink(p *Plan) {
	p.Radio = newUniformLink(100*time.Millisecond, 200*time.Millisecond, 0)
}

func runFaultScript(t *testing.T, meterCount int, script func(*faultScript), modifiers ...func(*Plan)) {
	t.Parallel()
	plan := newMeshPlan(0, append([]func(*Plan){
		useLongBurst, useLosslessLink, useOneNeighborhood(scheme.ElGamal, meterCount),
	}, modifiers...)...)
	getTemplate := sync.OnceValue(diagnosisCase{plan: plan}.buildTemplate)
	runDiagnosisSeeds(t, "seed", plan, 120, func(t *testing.T, s *simulation) {
		s.restoreCluster(getTemplate())
		f := &faultScript{simulation: s, t: t, holders: s.operator.neighborhoods[0].roster.Committee}
		others := slices.Collect(slotset.NewFull(meterCount).Subtract(slotset.New(f.holders...)).All())
		f.nonHolders = others[:len(others)-1]
		rewriteBodies(s, func(header wire.Header, body []byte) {
			for _, rewrite := range f.rewriters {
				rewrite(header, body)
			}
		})
		f.disconnectSlots(others[len(others)-1:], 0, 1000)
		script(f)
	})
}

func (f *faultScript) runUntilClose(offset uint32) {
	f.runUntil(f.getCloseTime(firstInterval+offset) - 5*time.Second)
}

// disconnectSlots makes slots dark from just before the close of offset until half an interval before that of end.
func (f *faultScript) disconnectSlots(slots []int, offset, end uint32) {
	f.runUntilClose(offset)
	for _, slot := range slots {
		f.applyFault(MeterDark, &f.meters[slot].process, f.getCloseTime(firstInterval+end)-f.Timing.Interval/2-f.now)
	}
}

func (f *faultScript) corruptReports(slot int, isWellFormed bool, offsets ...uint32) {
	f.rewriters = append(f.rewriters, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeReport && int(header.Slot) == slot {
			if report := requireValue(wire.ParseReport(body)); slices.Contains(offsets, report.Interval-firstInterval) {
				corruptValue(f.Scheme, report.Payload, isWellFormed)
			}
		}
	})
}

// corruptResponses damages the share responses of slots for offset, and their confirmations.
func (f *faultScript) corruptResponses(slots []int, offset uint32) {
	correctValues := map[string]bool{}
	f.rewriters = append(f.rewriters, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeShareResponse && slices.Contains(slots, int(header.Slot)) {
			if response := requireValue(wire.ParseShareResponse(body)); response.Interval == firstInterval+offset {
				correctValues[string(response.Value)] = true
				corruptValue(f.Scheme, response.Value, true)
			}
		} else if header.Type == wire.TypeDiagnosisResponse {
			if payload := requireValue(wire.ParseDiagnosisResponse(body)).Payload; correctValues[string(payload)] {
				corruptValue(f.Scheme, payload, true)
			}
		}
	})
}

// discardResponses makes the share responses of slots name interval 0 while isDiscarded is true for their offset.
func (f *faultScript) discardResponses(slots []int, isDiscarded func(offset uint32) bool) {
	f.rewriters = append(f.rewriters, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeShareResponse && slices.Contains(slots, int(header.Slot)) {
			if response := requireValue(wire.ParseShareResponse(body)); isDiscarded(response.Interval - firstInterval) {
				response.Interval = 0
				copy(body, response.Append(nil))
			}
		}
	})
}

// expectPublished requires each total of offsets to lack missingCount meters besides the dead one.
func (f *faultScript) expectPublished(missingCount int, offsets ...uint32) {
	f.t.Helper()
	for _, offset := range offsets {
		id, expectedCount := totalID{0, firstInterval + offset}, f.MeterCounts[0]-1-missingCount
		if !f.history.isSettled(id) {
			f.t.Errorf("total %d is pending, expected published", offset)
		} else if record := f.history.totals[id].record; record.Status != outcome.Published ||
			record.Slots.Count() != expectedCount {
			f.t.Errorf("total %d is %s with %d meters, expected published with %d",
				offset, record.Status, record.Slots.Count(), expectedCount)
		}
	}
}

func (f *faultScript) expectProbation(slots ...int) {
	f.t.Helper()
	d := f.getDiagnosis()
	if actual := slotset.Set(d.GetProbation()); !bytes.Equal(actual, slotset.New(slots...)) ||
		len(d.ListQuarantined()) > 0 {
		f.t.Errorf("slots %v are on probation and %v quarantined, expected %v and none",
			slices.Collect(actual.All()), slices.Collect(d.ListQuarantined().All()), slots)
	}
}

func TestCorruptReportBehindANATCostsNoHealthyMeter(t *testing.T) {
	runFaultScript(t, 300, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 1)
		f.runUntilClose(5)
		f.expectPublished(0, 2, 3, 4)
		f.expectProbation(f.nonHolders[0])
	}, useNAT)
}

func TestWrongResponseBehindANATCostsNoHealthyMeter(t *testing.T) {
	runFaultScript(t, 300, func(f *faultScript) {
		f.corruptResponses(f.holders[:3], 1)
		f.disconnectSlots(f.nonHolders[:20], 1, 2)
		f.runUntilClose(5)
		f.expectPublished(20, 1)
		f.expectPublished(0, 2, 3, 4)
		f.expectProbation()
	}, useNAT)
}

func TestIntermittentFaultBehindANATCostsOneTotal(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 1, 3, 5)
		f.runUntilClose(7)
		f.expectPublished(0, 2, 4, 6)
		f.expectPublished(1, 3, 5)
		f.expectProbation(f.nonHolders[0])
	}, useNAT)
}

func TestFailureOfALateTotalPutsNoHealthyMeterOnProbation(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 1)
		f.disconnectSlots(f.nonHolders[1:13], 1, 4)
		f.runUntilClose(6)
		f.expectPublished(0, 4, 5)
		f.expectProbation(f.nonHolders[0])
		for _, slot := range f.nonHolders {
			if count := f.meters[slot].machine.PendingCount(); count > 0 {
				f.t.Errorf("slot %d has %d reports without a final ack, expected 0", slot, count)
			}
		}
	}, func(p *Plan) { p.Mesh.BitsPerSecond = 50_000 })
}

func TestWrongReportsOfAQuarantinedMeterJoinNoLateTotal(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 0, 1, 2, 3)
		f.disconnectSlots(f.nonHolders[1:13], 1, 7)
		f.runUntil(f.getCloseTime(firstInterval+5) - time.Minute)
		killProcess(f.findFogLeader()) // Its successor has no verdicts.
		f.runUntilClose(9)
		f.expectPublished(1, 1, 2, 3)
		f.expectPublished(0, 4, 5, 6, 7, 8)
	})
}

func TestWrongReportJoinsNoTotalThatOutlastsItsProbation(t *testing.T) {
	const returnOffset = 102
	runFaultScript(t, 76, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 0, 1)
		f.disconnectSlots(f.nonHolders[1:10], 1, returnOffset)
		f.runUntil(f.getCloseTime(firstInterval+4) - time.Minute)
		killProcess(f.findFogLeader())
		f.runUntilClose(returnOffset + 2)
		f.expectPublished(1, 1)
		f.expectPublished(0, 2, 50, returnOffset)
		if d := f.getDiagnosis(); len(d.GetEndedProbation()) > 0 {
			f.t.Errorf("the record is %v, expected no ended probation after the last late total", d)
		}
	})
}

func TestMeterThatIsReleasedInTheNextEpochJoinsTheLateTotalsOfTheLast(t *testing.T) {
	const lateOffset, repairOffset = 3, rotationLeadIntervals + 6
	runFaultScript(t, 100, func(f *faultScript) {
		isRepaired := false
		f.corruptReports(f.nonHolders[0], true, 0)
		f.rewriters = append(f.rewriters, func(header wire.Header, body []byte) {
			if header.Type == wire.TypeDiagnosisResponse && int(header.Slot) == f.nonHolders[1] && !isRepaired {
				body[0]++ // The ID then matches no request.
			}
		})
		f.disconnectSlots(f.nonHolders[2:14], lateOffset, repairOffset+3)
		rotateAllEpochs(f.simulation, 0)
		f.runUntilClose(repairOffset)
		if !f.getDiagnosis().IsQuarantined(f.nonHolders[1]) ||
			f.history.isSettled(totalID{0, firstInterval + lateOffset}) {
			f.t.Fatalf("the record is %v, expected a quarantined meter and a pending total", f.getDiagnosis())
		}
		isRepaired = true
		f.runUntilClose(repairOffset + 5)
		f.expectPublished(0, lateOffset)
	})
}

func TestWrongReportInAProvisionalTotalKeepsNoRepairedMeterOut(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 0, 1)
		for _, slot := range f.nonHolders[1:13] { // These keep total 1 below its floor.
			f.corruptReports(slot, false, 1)
		}
		f.runUntilClose(7)
		f.expectPublished(0, 2, 3, 4, 5, 6)
		f.expectProbation(f.nonHolders[:13]...)
	})
}

func TestMalformedReportMakesNoEarlierTotalUndecodable(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptResponses(f.holders[:1], 1)
		f.discardResponses(f.holders[1:21], func(offset uint32) bool {
			return offset == 1 && f.now < f.getCloseTime(firstInterval+3)
		})
		f.corruptReports(f.nonHolders[0], false, 2)
		f.runUntilClose(5)
		f.expectPublished(0, 1)
		f.expectPublished(1, 2)
	})
}
