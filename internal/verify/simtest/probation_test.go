package simtest

// These tests check that a meter with an intermittent fault costs one total, whatever happens in between.

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestProbationFromALateTotalHoldsInTheNextEpoch(t *testing.T) {
	const lastOffset = rotationLeadIntervals - 1
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, lastOffset, lastOffset+4)
		rotateAllEpochs(f.simulation, 0)
		f.disconnectSlots(f.nonHolders[1:13], lastOffset, lastOffset+2)
		f.runUntilClose(lastOffset + 5)
		f.expectPublished(1, lastOffset+4)
	})
}

func TestProbationHoldsInALateTotalOfThePreviousEpoch(t *testing.T) {
	const lastOffset = rotationLeadIntervals - 1
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, lastOffset, lastOffset+2)
		rotateAllEpochs(f.simulation, 0)
		f.runUntilClose(lastOffset)
		rewriters := f.rewriters
		f.rewriters = append(rewriters, func(header wire.Header, body []byte) {
			if header.Epoch == 1 && slices.Contains(f.nonHolders[1:13], int(header.Slot)) {
				clear(body) // That keeps the last total of the epoch below its floor.
			}
		})
		f.runUntilClose(lastOffset + 4)
		f.rewriters = rewriters
		f.runUntilClose(lastOffset + 7)
		f.expectPublished(1, lastOffset)
	})
}

func TestNewLeaderKnowsWhoHasNotProvenItsReportInAFailedTotal(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 0, 5)
		closeTime := f.getCloseTime(firstInterval)
		f.runUntil(closeTime + 40*time.Second)
		f.applyFault(MeterDark, &f.meters[f.nonHolders[0]].process, f.Timing.Interval*5/2)
		f.runUntil(f.getCloseTime(firstInterval+2) - time.Minute)
		killProcess(f.findFogLeader())
		f.runUntilClose(7)
		f.expectPublished(1, 5)
		f.expectProbation(f.nonHolders[0])
	}, useNAT)
}
