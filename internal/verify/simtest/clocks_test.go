package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

var clockSteps = []time.Duration{
	-maxClockStep, -24 * time.Hour, -90 * time.Second, -5 * time.Second,
	5 * time.Second, 90 * time.Second, 24 * time.Hour, 720 * time.Hour, maxClockStep,
}

func TestStepOfEveryServerClockOnlyDelaysTotals(t *testing.T) {
	for _, step := range clockSteps {
		runForSeeds(t, fmt.Sprint(step), 4, func(t *testing.T, plan Plan) {
			plan.IntervalCount, plan.HasScriptedOutage = 4, true
			s := newTestSimulation(plan)
			start, end := s.Timing.Interval/2+drawDuration(s.random, s.Timing.Interval), s.getHealTime()
			s.scheduleFault(MeterDark, start, end, 0)
			s.scheduleAt(start, func() {
				for _, server := range s.listServers() {
					server.stepClockUntil(step, end)
				}
			})
			// A restarted leader has never seen the meters' time.
			s.scheduleFault(FogCrash, start+s.Timing.Interval, start+s.Timing.Interval+time.Second, 0, 1, 2)
			s.scheduleAt(end-time.Second, func() {
				offset := s.centers[0].clock.Now().Sub(s.meters[0].getWallTime())
				if (offset - step).Abs() > time.Second {
					t.Errorf("the center's time is off by %s, expected %s", offset, step)
				}
			})
			requireAllPublished(t, s)
		})
	}
}

func TestMinorityOfWrongClocksDelaysATotalByAtMostThreeSeconds(t *testing.T) {
	for _, step := range clockSteps {
		runForSeeds(t, fmt.Sprint(step), 4, func(t *testing.T, plan Plan) {
			plan.Timing, plan.IntervalCount, plan.MaxAddedLatency = longTiming, 1, 3*time.Second
			s := newTestSimulation(plan)
			closeTime := s.getCloseTime(firstInterval)
			s.scheduleFault(MeterDark, closeTime, s.getHealTime(), 0)
			s.scheduleAt(closeTime+drawSignedDuration(s.random, s.Timing.Cutoff), func() {
				s.findFogLeader().stepClockUntil(step, s.getHealTime())
				s.centers[s.fogs[0].preferredCenter].stepClockUntil(step, s.getHealTime())
			})
			requireAllPublished(t, s)
			if delay := s.history.totals[totalID{0, firstInterval}].settledAt - closeTime; delay < s.Timing.Cutoff {
				t.Errorf("published %s after the close, expected at least the cutoff", delay)
			}
		})
	}
}

// Mesh 2 has no fog node for longer than meters keep their reports, while mesh 1 reports on time.
func TestOnlyIntervalsThatMetersHaveEvictedExpire(t *testing.T) {
	t.Parallel()
	const excessCount = 8
	plan := NewFaultFreePlan(1)
	plan.Timing, plan.HasScriptedOutage = shortTiming, true
	plan.IntervalCount = deployment.DefaultRetainedIntervals + excessCount
	plan.MeterCounts, plan.ReplicaCount = []int{5, 5}, 1
	s := newTestSimulation(plan)
	s.scheduleFault(FogCrash, s.Timing.Interval/2, s.getHealTime(), 1)
	s.scheduleAt(s.getHealTime()/2, func() {
		for _, server := range s.listServers() {
			server.stepClockUntil(720*time.Hour, s.getHealTime())
		}
	})
	requireNoViolation(t, s)
	for _, id := range s.listTotalIDs(firstInterval + uint32(s.IntervalCount)) {
		record := s.history.totals[id].record
		// The next few may expire while the backlog drains, newest first.
		switch age := int(id.interval - firstInterval); {
		case id.neighborhood == 1 && age < excessCount && record.Reason != outcome.ReasonExpired:
			t.Errorf("%s is %s (%s), expected the reason expired", id, record.Status, record.Reason)
		case (id.neighborhood == 0 || age > 2*excessCount) && record.Status != outcome.Published:
			t.Errorf("%s is withheld (%s), expected published", id, record.Reason)
		}
	}
}

// The leader follows the meters' time, and can read it again only at their new addresses.
func TestMetersReturnWithCorrectedClocksAtNewAddresses(t *testing.T) {
	for _, link := range []namedLink{fastLink, natLink} {
		runForSeeds(t, link.name, 2, func(t *testing.T, plan Plan) {
			plan.IntervalCount, plan.HasScriptedOutage, plan.Mesh = 3, true, link.mesh
			s := newTestSimulation(plan)
			correctedAt := s.getCloseTime(firstInterval+1) - s.Timing.Interval/4
			s.scheduleAt(s.Timing.Interval/2, func() {
				for _, m := range s.meters {
					m.stepClockUntil(-time.Hour, correctedAt)
				}
			})
			s.scheduleAt(correctedAt-time.Millisecond, func() {
				for _, m := range s.meters {
					m.changePort()
					s.applyFault(MeterReboot, &m.process, time.Second)
				}
			})
			requireNoViolation(t, s)
			requirePublishedBy(t, s, []totalID{{0, firstInterval + 1}}, s.getNextDeadline(correctedAt))
		})
	}
}
