package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/meter"
)

func TestRefusedCountIsRepeated(t *testing.T) {
	s := newScriptedRun(mediumTiming, 2)
	s.HasScriptedOutage = true
	closeTime := s.getCloseTime(firstInterval)
	refusalEnd := closeTime + s.Timing.Deadline*5/4
	s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0, 1)
	// This meter reports after the first count.
	s.scheduleFault(MeterDark, closeTime, closeTime+s.Timing.Deadline, 2)
	isRefused := false
	s.network.interceptExchange = func(request *rpc.ExchangeRequest) {
		for _, operation := range request.Operations {
			if count := operation.GetCount(); count != nil && s.now < refusalEnd {
				isRefused, count.Fence = true, count.Fence+1
			}
		}
	}
	s.scheduleAt(refusalEnd+s.Timing.Deadline, func() {
		w := s.history.withholdings[totalID{0, firstInterval}]
		if !isRefused || w == nil || w.record.ReportedCount != 8 {
			t.Errorf("refused is %t and the withholding is %+v, expected a refusal and then a count of 8", isRefused, w)
		}
	})
	requireAllPublished(t, s)
}

func TestAckUnderAFastMeterClockDoesNotConfirmALaterEpoch(t *testing.T) {
	s := newScriptedRun(mediumTiming, 8)
	s.HasScriptedOutage = true
	closeTime, step := s.getCloseTime(firstInterval), 8*s.Timing.Interval
	stepClocks := func(step time.Duration) {
		for _, m := range s.meters[:2] {
			m.stepClock(step)
		}
	}
	s.scheduleAt(closeTime, func() { stepClocks(step) })
	s.scheduleAt(closeTime+s.Timing.Deadline, func() {
		stepClocks(-step)
		for _, f := range s.fogs {
			f.disconnectFrom(meterEndpoints, s.getHealTime())
		}
		s.scheduleChanges([]Change{RotateEpoch})
	})
	// The correction must be durable.
	s.scheduleFault(MeterReboot, closeTime+20*time.Second, closeTime+21*time.Second, 0, 1)
	requireAllPublished(t, s)
}

// Behind a NAT, the report of an overdue total arrives only when its meter retries.
// Here each of three retries goes to a replica that cannot receive just then.
func TestOverdueTotalGetsAReportThatIsRetriedThroughFailedReplicas(t *testing.T) {
	const failedRetryCount = 3
	for _, clockStep := range []time.Duration{0, -11600 * time.Millisecond, 11600 * time.Millisecond} {
		runForSeeds(t, fmt.Sprint("leader's clock off by ", clockStep), 8, func(t *testing.T, plan Plan) {
			plan.Timing, plan.MeterCounts, plan.HasScriptedOutage = shortTiming, []int{5}, true
			plan.ReplicaCount, plan.FogCount, plan.IntervalCount, plan.Mesh.NATTimeout = 5, 5, 4, time.Minute
			s := newTestSimulation(plan)
			closeTime := s.getCloseTime(firstInterval)
			outageEnd := closeTime + 2*s.Timing.Interval
			s.scheduleFault(FogCrash, closeTime, outageEnd, 0, 1, 2, 3, 4)
			s.scheduleAt(closeTime, func() { s.fogs[0].stepClockUntil(clockStep, s.getHealTime()) })
			failedNodes, receiptedCount := map[uint32]bool{}, 0
			s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
				if m != s.meters[0] || s.now < outageEnd || len(failedNodes) == failedRetryCount {
					return
				}
				s.fogs[datagram.Node].disconnectFrom(meterEndpoints, s.now+1)
				if datagram.IsReport {
					failedNodes[datagram.Node], receiptedCount = true, s.counts["meter/receipted"]
				}
			}
			if requireAllPublished(t, s); len(failedNodes) != failedRetryCount || receiptedCount == 0 {
				t.Errorf("retries to %v failed, the last after %d receipts; expected %d failures, and a receipt",
					failedNodes, receiptedCount, failedRetryCount)
			}
		})
	}
}

func TestTotalWaitsForAMajorityThatReturnsBeforeTheDeadline(t *testing.T) {
	runForSeeds(t, "two crashes", 40, func(t *testing.T, plan Plan) {
		plan.MeterCounts, plan.HasScriptedOutage = []int{5}, true
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval)
		s.scheduleFault(FogCrash, closeTime+3700*time.Millisecond, closeTime+13*time.Second, 0)
		s.scheduleFault(FogCrash, closeTime+3700*time.Millisecond, closeTime+8300*time.Millisecond, 1)
		requireAllPublished(t, s)
	})
}

func TestRollingRestartDoesNotDelayWithholding(t *testing.T) {
	s, closeTime := newDefaultCutoffRun(1, 130*time.Second)
	for node := range 3 {
		start := closeTime + time.Duration(node+2)*12*time.Second
		s.scheduleFault(FogCrash, start, start+5*time.Second, node)
	}
	requireWithheldByTheDeadline(t, s, closeTime)
}
