package simtest

// These tests check that a meter with an intermittent fault costs one total, whatever happens in between.

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/verify/knownbug"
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

func TestTotalThatNeedsADarkMeterOnProbationWaitsForItOrForOthers(t *testing.T) {
	for name, test := range map[string]struct {
		corruptOffsets []uint32
		// The meter on probation returns before the close of ownEnd, and nine others before that of othersEnd.
		ownEnd, othersEnd uint32
		missingCount      int
	}{"others return": {[]uint32{0, 2}, 100, 4, 1}, "it returns": {[]uint32{0}, 4, 100, 9}} {
		t.Run(name, func(t *testing.T) {
			runFaultScript(t, 100, func(f *faultScript) {
				f.corruptReports(f.nonHolders[0], true, test.corruptOffsets...)
				f.disconnectSlots(f.nonHolders[1:10], 2, test.othersEnd)
				f.disconnectAfterReport(f.nonHolders[0], 2, test.ownEnd)
				f.expectOutcomeByDeadline(2)
				f.runUntilClose(6)
				f.expectPublished(test.missingCount, 2)
			})
		})
	}
}

// disconnectAfterReport runs until the report of slot for offset arrives. The meter is then dark until a minute before
// the close of endOffset.
func (f *faultScript) disconnectAfterReport(slot int, offset, endOffset uint32) {
	m := f.meters[slot]
	for m.readings[firstInterval+offset] == nil || m.readings[firstInterval+offset].arrivedAt == 0 {
		f.runUntil(f.now + 10*time.Millisecond)
	}
	f.applyFault(MeterDark, &m.process, f.getCloseTime(firstInterval+endOffset)-time.Minute-f.now)
}

func TestReportOnProbationIsTestedWhenItsMeterReturnsInTheNextEpoch(t *testing.T) {
	const lastOffset = rotationLeadIntervals - 1
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 0)
		rotateAllEpochs(f.simulation, 0)
		f.disconnectSlots(f.nonHolders[1:10], lastOffset, 100)
		f.disconnectAfterReport(f.nonHolders[0], lastOffset, lastOffset+4)
		f.runUntilClose(lastOffset + 3)
		if f.history.isSettled(totalID{0, firstInterval + lastOffset}) {
			f.t.Error("the last total of the epoch is settled before the meter returns, expected withheld")
		}
		f.runUntilClose(lastOffset + 6)
		f.expectPublished(9, lastOffset)
	})
}

// delayTests has a failure in total 0 while suspects are dark. Their tests for total 1 then last until after its
// deadline, because the responses of the holders are lost.
func (f *faultScript) delayTests(suspects []int) {
	f.corruptReports(f.nonHolders[0], true, 0)
	closeTime := f.getCloseTime(firstInterval + 1)
	f.rewriters = append(f.rewriters, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeDiagnosisResponse && slices.Contains(f.holders, int(header.Slot)) &&
			f.now > closeTime+20*time.Second && f.now < closeTime+f.Timing.Deadline {
			body[0]++ // The ID then matches no request.
		}
	})
	f.runUntilClose(0)
	for _, slot := range suspects {
		f.applyFault(MeterDark, &f.meters[slot].process, closeTime+35*time.Second-f.now)
	}
}

func TestTotalThatNeedsSuspectsWaitsForTheirTests(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[1], true, 1)
		f.delayTests(f.nonHolders[1:7])
		f.disconnectSlots(f.nonHolders[7:12], 1, 2)
		f.runUntil(f.getCloseTime(firstInterval+1) + f.Timing.Deadline)
		if !f.isWithheldProvisionally(totalID{0, firstInterval + 1}) {
			f.t.Error("total 1 is not withheld at its deadline")
		}
		f.runUntilClose(2)
		f.expectPublished(6, 1)
	})
}

func TestSuspectWithASlowTestJoinsItsTotal(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.delayTests(f.nonHolders[1:7])
		f.expectOutcomeByDeadline(1)
		f.runUntilClose(2)
		f.expectPublished(0, 1)
	})
}

// expectOutcomeByDeadline runs until the deadline of offset, whose total must then read published or withheld.
func (f *faultScript) expectOutcomeByDeadline(offset uint32) {
	f.t.Helper()
	id := totalID{0, firstInterval + offset}
	if f.runUntil(f.getCloseTime(id.interval) + f.Timing.Deadline); !f.history.isSettled(id) &&
		!f.isWithheldProvisionally(id) {
		f.t.Errorf("total %d is pending at its deadline, expected published or withheld", offset)
	}
}

func TestFaultThatSeveralMetersShareCostsOneTotalDespiteSlowTests(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 1)
		f.corruptReports(f.nonHolders[7], true, 0, 1)
		f.corruptReports(f.nonHolders[1], true, 1)
		f.delayTests(f.nonHolders[1:7])
		f.expectOutcomeByDeadline(1)
		knownbug.Expect(f.t, "slow-tests-delay-total", "not published", func() error {
			if !f.history.isSettled(totalID{0, firstInterval + 1}) {
				return errors.New("total 1 is not published by its deadline")
			}
			return nil
		})
		f.runUntilClose(2)
		f.expectPublished(3, 1)
	})
}

// Until the deadline, the leader cannot tell this run from that of the previous test.
func TestSuspectWithASlowTestJoinsItsTotalAfterASharedFault(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		f.corruptReports(f.nonHolders[0], true, 1)
		f.corruptReports(f.nonHolders[7], true, 0, 1)
		f.delayTests(f.nonHolders[1:7])
		f.expectOutcomeByDeadline(1)
		f.runUntilClose(2)
		f.expectPublished(2, 1)
	})
}
