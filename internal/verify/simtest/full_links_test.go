package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Sync requests that are at most 21 s apart would take over half of the channel.
func TestKeySetupBehindANATTakesAtMostTwiceItsAirtime(t *testing.T) {
	t.Parallel()
	c := radioCase{plan: newMeshPlan(50, useMeters(400), useNAT, useLongKeySetup), isKeySetup: true}
	m, result := c.measureSeed(*firstSeed)
	if result.Violation != nil || m.setupDuration > 2*m.minSetupAirtime {
		t.Errorf("key setup takes %s with violation %v, expected at most twice %s",
			m.setupDuration, result.Violation, m.minSetupAirtime)
	}
}

// Half of the meters return at new ports, and the channel cannot carry their announcements by the deadline.
func TestOverloadedLinkDelaysATotalInsteadOfLeavingOutMeters(t *testing.T) {
	rebootInCollection := func(s *simulation, closeTime time.Duration) {
		s.scheduleFault(MeterReboot, closeTime+50*time.Second, closeTime+55*time.Second, listIndexes(len(s.meters))...)
	}
	c := radioCase{plan: newMeshPlan(100), faults: []radioFault{rebootInCollection}}
	runForSeeds(t, "channel", 2, func(t *testing.T, seeded Plan) {
		m, _ := c.measureSeed(seeded.Seed)
		for _, total := range m.current {
			if !total.isPublished || 50*len(total.omitted) > total.liveCount {
				t.Errorf("%s: isPublished=%t, and %d meters are omitted, expected at most 2%%",
					total.totalID, total.isPublished, len(total.omitted))
			}
		}
		if len(m.failures) > 0 {
			t.Error(m.failures)
		}
	})
}

// measureOutageEnd returns the current totals of 1,000 relays whose fog nodes return endDelay after the close. The
// outage has left every reading unconfirmed, so each meter needs a request of its own.
func measureOutageEnd(t *testing.T, endDelay time.Duration) []totalResult {
	t.Helper()
	const intervalCount = 6
	c := radioCase{
		plan:              newMultihopPlan(150, 1000, useRelays, useRealIntervals(intervalCount)),
		lateIntervalCount: intervalCount - 1, liveBy: permanent,
	}
	c.faults = []radioFault{func(s *simulation, closeTime time.Duration) {
		s.scheduleFault(FogCrash, s.getCloseTime(firstInterval+1)-3*time.Second, closeTime+endDelay, 0, 1, 2)
	}}
	m, _ := c.measureSeed(*firstSeed)
	if len(m.failures) > 0 {
		t.Error(m.failures)
	}
	return m.current
}

func TestTotalWaitsForMetersThatAFullLinkHasYetToAsk(t *testing.T) {
	t.Parallel()
	for _, total := range measureOutageEnd(t, 20*time.Second) {
		if total.isShort() {
			t.Errorf("%s omits %d live meters, expected at most 0.5%%", total.totalID, len(total.omitted))
		}
	}
}

func TestRelaysMeetTheDeadlineThatFollowsAnOutage(t *testing.T) {
	t.Parallel()
	for _, total := range measureOutageEnd(t, -40*time.Second) {
		if deadline := deployment.DefaultTiming().Deadline; total.delay > deadline {
			t.Errorf("%s is published after %s, expected at most %s", total.totalID, total.delay, deadline)
		}
	}
}

// The link first works after a close, so each meter has a reading, and answers every request without a report.
func TestRequestsDoNotStarveAFirstKeySetup(t *testing.T) {
	const meterCount, maxSetupIntervals = 100, 1
	runForSeeds(t, "multihop", 2, func(t *testing.T, seeded Plan) {
		plan := newMultihopPlan(50, meterCount, useRealIntervals(2+maxSetupIntervals))
		plan.Seed, plan.HasScriptedOutage, plan.SkipsReceiptChecks = seeded.Seed, true, true
		s := newTestSimulation(plan)
		s.scheduleMeterLinkOutage(0, s.getCloseTime(firstInterval))
		result := s.catchViolation(func() {
			s.provisionCluster()
			s.runUntil(s.getCloseTime(firstInterval + maxSetupIntervals))
		})
		if count := result.Counts["meter/set_up"]; result.Violation != nil || count != meterCount {
			t.Errorf("%d meters are set up with violation %v, expected %d", count, result.Violation, meterCount)
		}
	})
}
