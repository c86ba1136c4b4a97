package simtest

// These tests scale the fog's memory cap down. With paillier, 500 meters fill its first half in 4 days.

import (
	"testing"
	"time"
)

const elGamalReportSize = 32

func newCappedSimulation(link namedLink, seed uint64, intervalCount int) *simulation {
	plan := link.newPlan(seed, intervalCount, 20, 20)
	plan.Timing.Interval, plan.LinkLimitTime = plan.Timing.Interval/5, plan.LinkLimitTime/5
	plan.MaxReportSize, plan.HasScriptedFailure = 40*20*elGamalReportSize, true
	return newLinkSimulation(plan)
}

// scheduleCapChecks requires the cap of every fog node before each close.
func scheduleCapChecks(t *testing.T, s *simulation) {
	for interval := range uint32(s.IntervalCount) {
		s.scheduleAt(s.getCloseTime(firstInterval+interval)-time.Second, func() {
			for _, f := range s.fogs {
				if size := f.machine.GetStats().ReportSize; size > s.MaxReportSize {
					t.Fatalf("%s has %d bytes of reports after %d intervals, expected at most %d",
						f.name, size, interval, s.MaxReportSize)
				}
			}
		})
	}
}

func TestBacklogBeyondTheMemoryCapIsFetchedAgain(t *testing.T) {
	const darkIntervalCount = 60
	for _, link := range allLinks {
		runForSeeds(t, link.name, 1, func(t *testing.T, seeded Plan) {
			s := newCappedSimulation(link, seeded.Seed, darkIntervalCount+12)
			returnTime := s.getCloseTime(firstInterval+darkIntervalCount) - s.Timing.Interval/4
			s.scheduleFault(MeterDark, s.getCloseTime(firstInterval+1)-time.Second, returnTime, 0, 1, 2)
			s.scheduleAt(s.getCloseTime(firstInterval+darkIntervalCount/2)+s.Timing.Cutoff, func() {
				s.applyFault(FogEmptyDisk, s.findFogLeader(), s.Timing.Interval/3)
			})
			s.scheduleAt(returnTime-time.Second, func() {
				for _, id := range s.listTotalIDs(firstInterval + darkIntervalCount/2) {
					if w := s.history.withholdings[id]; w != nil && w.record.ReportedCount == 0 {
						t.Fatalf("the count of %s is 0, expected that of the reports that did not fit", id)
					}
				}
			})
			scheduleCapChecks(t, s)
			requireNoViolation(t, s)
			ids := s.listTotalIDs(firstInterval + darkIntervalCount)
			delay := requirePublishedBy(t, s, ids, s.getHealTime()) - returnTime
			t.Logf("the last is published %.0f s after the return", delay.Seconds())
		})
	}
}

// The backlog is fetched in four parts, from meters of which a third send only after a close.
func TestCappedBacklogBehindANATMeetsTheNextDeadline(t *testing.T) {
	const meterCount, darkCount, darkIntervalCount = 100, 15, 40
	runForSeeds(t, natLink.name, 16, func(t *testing.T, seeded Plan) {
		plan := natLink.newPlan(seeded.Seed, darkIntervalCount+3, meterCount)
		plan.MaxReportSize = darkIntervalCount / 2 * meterCount * elGamalReportSize
		s := newLinkSimulation(plan)
		darkTime := s.getCloseTime(firstInterval+1) - time.Second
		returnTime := s.getCloseTime(firstInterval+darkIntervalCount) - s.Timing.Interval/2
		s.scheduleFault(MeterDark, darkTime, returnTime, listIndexes(darkCount)...)
		s.scheduleFault(MeterDark, returnTime, never/4, darkCount)
		requireNoViolation(t, s)
		requirePublishedBy(t, s, s.listTotalIDs(firstInterval+darkIntervalCount), s.getNextDeadline(returnTime))
	})
}

// A blackout leaves a total below its floor for 7 days, while all later ones are published.
func TestFollowersDeleteThePublishedReportsAfterAWithheldTotal(t *testing.T) {
	t.Parallel()
	s := newCappedSimulation(fastLink, 1, 50)
	closeTime := s.getCloseTime(firstInterval + 1)
	s.scheduleFault(MeterDark, closeTime-time.Second, never/4, 0, 1)
	s.scheduleFault(MeterReboot, closeTime-time.Minute, closeTime+s.Timing.Interval/2, 2, 3, 4)
	scheduleCapChecks(t, s)
	requireNoViolation(t, s)
	withheld, last := totalID{0, firstInterval + 1}, totalID{0, firstInterval + 49}
	if !s.isWithheldProvisionally(withheld) || !s.history.isSettled(last) {
		t.Error("expected the second total to stay withheld, and the last to be published")
	}
}
