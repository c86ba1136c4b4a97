package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestRefusedWithholdingIsRepeatedWhileAMeterRetries(t *testing.T) {
	s := newScriptedRun(mediumTiming, 5)
	s.HasScriptedOutage = true
	closeTime, id := s.getCloseTime(firstInterval), totalID{0, firstInterval}
	s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0, 1)
	// This meter reports after the seal, so it gets no answer until the outcome.
	s.scheduleFault(MeterDark, closeTime, closeTime+s.Timing.Deadline, 2)
	isRefused := false
	s.network.interceptExchange = func(request *rpc.ExchangeRequest) {
		for _, operation := range request.Operations {
			if withhold := operation.GetWithhold(); withhold != nil &&
				s.now < closeTime+s.Timing.Deadline+s.Timing.MaxBackoff() {
				isRefused, withhold.View = true, 0
			}
		}
	}
	s.scheduleAt(s.getHealTime()-time.Second, func() {
		if !isRefused || !s.history.isSettled(id) {
			t.Errorf("%s: refused is %t and settled is %t, expected both", id, isRefused, s.history.isSettled(id))
		}
	})
	if violation := s.runToEnd().Violation; violation != nil {
		t.Fatal(violation)
	}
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

func TestBacklogWindowCoversAReplicaThatReturnsDuringIt(t *testing.T) {
	// Of seeds 0 to 399, only this one's jitter exceeds a window that covers fog3 alone.
	plan := NewFaultFreePlan(112)
	plan.Timing, plan.MeterCounts, plan.HasScriptedOutage = shortTiming, []int{5}, true
	plan.ReplicaCount, plan.FogCount, plan.IntervalCount = 5, 5, 3
	s := newSimulation(plan, nil)
	closeTime := s.getCloseTime(firstInterval)
	s.scheduleFault(FogCrash, closeTime, closeTime+6700*time.Millisecond, 0, 1, 4)
	s.scheduleFault(FogCrash, closeTime-3*time.Second, closeTime+10*time.Second, 2)
	s.scheduleFault(FogCrash, closeTime-3*time.Second, s.getHealTime(), 3)
	requireAllPublished(t, s)
}

func TestCurrentWindowCoversAReplicaThatReturnsDuringIt(t *testing.T) {
	for seed := range uint64(40) {
		plan := NewFaultFreePlan(seed)
		plan.Timing, plan.MeterCounts, plan.IntervalCount, plan.HasScriptedOutage = mediumTiming, []int{5}, 2, true
		s := newSimulation(plan, nil)
		closeTime := s.getCloseTime(firstInterval)
		s.scheduleFault(FogCrash, closeTime+3700*time.Millisecond, closeTime+13*time.Second, 0)
		s.scheduleFault(FogCrash, closeTime+3700*time.Millisecond, closeTime+8300*time.Millisecond, 1)
		requireAllPublished(t, s)
	}
}

func TestRollingRestartDoesNotDelayWithholding(t *testing.T) {
	s, closeTime := newDefaultCutoffRun(1, 130*time.Second)
	for node := range 3 {
		start := closeTime + time.Duration(node+2)*12*time.Second
		s.scheduleFault(FogCrash, start, start+5*time.Second, node)
	}
	requireWithheldByTheDeadline(t, s, closeTime)
}

func TestSlowFogClockDoesNotCountTheBacklogPauseAsService(t *testing.T) {
	// In this seed 2 of 5 replicas are down, and the leader's clock is 11.6 s behind.
	if violation := Run(DrawPlan(764523), nil).Violation; violation != nil {
		t.Fatal(violation)
	}
}
