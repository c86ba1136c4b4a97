package simtest

import (
	"testing"
	"time"
)

func TestReportsPassADeadLeaderAndLoss(t *testing.T) {
	t.Parallel()
	const meterCount, intervalCount = 100, 10
	plan := NewFaultFreePlan(1)
	plan.Timing, plan.MeterCounts, plan.IntervalCount = longTiming, []int{meterCount}, intervalCount
	plan.HasScriptedFailure, plan.Radio.LossPercent = true, 15
	s := newTestSimulation(plan)
	for offset := range uint32(intervalCount) {
		closeTime := s.getCloseTime(firstInterval + offset)
		s.scheduleAt(closeTime-time.Second, func() { s.applyFault(FogCrash, s.findFogLeader(), time.Minute) })
	}
	requireAllPublished(t, s)
	includedCount := 0
	for _, id := range s.listTotalIDs(firstInterval + intervalCount) {
		includedCount += len(s.history.totals[id].meters)
	}
	if fraction := float64(includedCount) / (meterCount * intervalCount); fraction < 0.995 {
		t.Errorf("%.4f of the reports were included, expected at least 0.995", fraction)
	}
}
