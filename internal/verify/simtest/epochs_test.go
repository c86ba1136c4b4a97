package simtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func runEpochScript(t *testing.T, plan Plan, script func(*simulation)) {
	t.Helper()
	if err := playEpochScript(plan, script); err != nil {
		t.Fatal(err)
	}
}

// playEpochScript provisions the cluster of plan, runs script after the second interval, and returns any violation.
func playEpochScript(plan Plan, script func(*simulation)) error {
	plan.HasScriptedOutage, plan.IntervalCount = true, 200
	s := newTestSimulation(plan)
	if result := s.catchViolation(func() {
		s.provisionCluster()
		s.advanceIntervals(2)
		script(s)
	}); result.Violation != nil {
		return result.Violation
	}
	return nil
}

// getDeadlineAfter returns the deadline of the last of the next count intervals to close.
func (s *simulation) getDeadlineAfter(count uint32) time.Duration {
	return s.getCloseTime(s.getOpenInterval()+count-1) + s.Timing.Deadline
}

func (s *simulation) advanceIntervals(count uint32) { s.runUntil(s.getDeadlineAfter(count)) }

func (s *simulation) commitRequest(request *rpc.ApplyRequest) {
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		s.recordChange(request)
	})
	s.runUntil(s.now + s.Timing.Cutoff)
}

func (s *simulation) commitAmendment(neighborhood int, amendment roster.Amendment) {
	amended := s.amendRoster(s.operator.neighborhoods[neighborhood].roster, amendment)
	s.commitRequest(&rpc.ApplyRequest{Rosters: [][]byte{s.signRoster(amended)}})
}

func (s *simulation) isPublished(id totalID) bool {
	return s.history.isSettled(id) && s.history.totals[id].record.Status == outcome.Published
}

// requireCompleteTotals requires every closed interval to be published, and from first on to include every meter.
func (s *simulation) requireCompleteTotals(first uint32) {
	for _, id := range s.listTotalIDs(s.getOpenInterval()) {
		if !s.isPublished(id) {
			s.failf(NoLostTotal, "%s is not published", id)
		}
		for _, m := range s.history.listEnrolledMeters(id) {
			if id.interval >= first && !slices.Contains(s.history.totals[id].meters, m) {
				s.failf(Inclusion, "%s lacks %s", id, m.name)
			}
		}
	}
}

func TestBackhaulOutageOverTheNoticeOfAnEpochLosesNoTotal(t *testing.T) {
	for name, natTimeout := range map[string]time.Duration{"direct": 0, "nat": mediumTiming.Cutoff * 2 / 3} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.Mesh.NATTimeout, plan.MeterCounts = natTimeout, []int{9}
			runEpochScript(t, plan, func(s *simulation) {
				for _, f := range s.fogs {
					f.disconnectFrom(centerEndpoints, s.getDeadlineAfter(8))
				}
				s.commitRequest(s.buildChange(RotateEpoch))
				s.advanceIntervals(12)
				s.requireCompleteTotals(firstInterval)
			})
		})
	}
}

// The four meters keep their readings from late in the outage unencrypted, and without a receipt.
func TestTotalsOfACenterOutageArePublishedOnceItsDarkMetersReturn(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.MeterCounts = []int{20}
	runEpochScript(t, plan, func(s *simulation) {
		horizon, end := s.getOpenInterval()+roster.MinLead, s.getDeadlineAfter(6)
		for _, f := range s.fogs {
			f.disconnectFrom(centerEndpoints, end)
		}
		s.scheduleFault(MeterDark, end-time.Second, s.getDeadlineAfter(10), listIndexes(4)...)
		s.advanceIntervals(9)
		for _, id := range s.listTotalIDs(s.getOpenInterval()) {
			if s.isPublished(id) != (id.interval < horizon) {
				s.failf(NoLostTotal, "%s is published: %t; the horizon is %d", id, s.isPublished(id), horizon)
			}
		}
		s.advanceIntervals(5)
		s.requireCompleteTotals(firstInterval)
	})
}

func TestMeterReturnsAfterTheCenterHasDroppedItsEpoch(t *testing.T) {
	runForSeeds(t, "reboot", 2, func(t *testing.T, plan Plan) {
		plan.MeterCounts = []int{20}
		runEpochScript(t, plan, func(s *simulation) {
			dark := s.meters[0]
			s.applyFault(MeterDark, &dark.process, s.getDeadlineAfter(15)-s.now)
			for range 3 {
				s.commitRequest(s.buildChange(RotateEpoch))
				s.advanceIntervals(5)
			}
			s.applyFault(MeterReboot, &dark.process, time.Second)
			s.advanceIntervals(6)
			s.requireCompleteTotals(s.getOpenInterval() - 2)
			if count := dark.machine.PendingCount(); count > 0 {
				s.failf(Liveness, "%s has %d pending readings, expected 0", dark.name, count)
			}
		})
	})
}

// The fog nodes still list epoch 3, in which the meter has a slot without a key.
func TestMeterSkipsTheLateKeyOfADroppedEpoch(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.MeterCounts = []int{20}
	runEpochScript(t, plan, func(s *simulation) {
		s.applyFault(MeterDark, &s.meters[0].process, s.getDeadlineAfter(26)-s.now)
		for range 4 {
			s.commitRequest(s.buildChange(RotateEpoch))
			s.advanceIntervals(6)
		}
		s.advanceIntervals(8)
		s.requireCompleteTotals(s.getOpenInterval() - 2)
	})
}

// playEndOfACenterOutage has two meters pause their sync before the center returns, endDelay after a close. The
// others first reach the fog after that. With crashesLeader, a follower takes over at that time.
func playEndOfACenterOutage(plan Plan, endDelay time.Duration, crashesLeader bool) error {
	plan.Mesh.NATTimeout, plan.MeterCounts, plan.CenterCount = plan.Timing.Cutoff*2/3, []int{40}, 1
	return playEpochScript(plan, func(s *simulation) {
		last := s.getOpenInterval() + 5
		end := s.getCloseTime(last) + endDelay
		if crashesLeader {
			s.scheduleFault(FogCrash, end, end+2*s.Timing.Interval, 0)
		}
		for _, f := range s.fogs {
			f.disconnectFrom(centerEndpoints, end)
		}
		s.scheduleFault(MeterDark, s.getCloseTime(last)-time.Second, end+2*time.Second, listIndexes(38)...)
		s.advanceIntervals(9)
		s.requireCompleteTotals(firstInterval)
	})
}

func TestEndOfACenterOutageBehindANATLeavesOutNoMeter(t *testing.T) {
	runForSeeds(t, "nat", 3, func(t *testing.T, plan Plan) {
		if err := playEndOfACenterOutage(plan, 2*plan.Timing.Burst(), false); err != nil {
			t.Fatal(err)
		}
	})
}

func TestFailoverAtTheEndOfACenterOutageLeavesOutNoMeter(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.Timing, plan.Burst = deployment.DefaultTiming(), time.Second
	if err := playEndOfACenterOutage(plan, 10*time.Second, true); err != nil {
		t.Fatal(err)
	}
}

// Only the followers have lacked the center, so no meter has paused.
func TestFailoverAfterAFollowersOwnOutageMeetsTheDeadline(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.Timing, plan.MeterCounts = deployment.DefaultTiming(), []int{20}
	plan.Mesh.NATTimeout = plan.Timing.Cutoff * 2 / 3
	runEpochScript(t, plan, func(s *simulation) {
		closeAt := s.getCloseTime(s.getOpenInterval() + 4)
		s.applyFault(MeterDark, &s.meters[0].process, never/2)
		for _, f := range s.fogs[1:] {
			f.disconnectFrom(centerEndpoints, closeAt+time.Second)
		}
		s.scheduleFault(FogCrash, closeAt+40*time.Second, closeAt+s.Timing.Interval, 0)
		s.advanceIntervals(5)
		s.requirePublishedFrom(firstInterval)
	})
}

func TestMeterFindsADestinationThatIsAddedAfterItsRemoval(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.MeterCounts = []int{20, 20}
	runEpochScript(t, plan, func(s *simulation) {
		mover, interval := s.listNextMembers(s.operator.neighborhoods[0].roster, nil)[0], s.getOpenInterval()+7
		s.commitAmendment(0, roster.Amendment{Interval: interval, Remove: []string{mover.ID}})
		s.advanceIntervals(3)
		s.commitAmendment(1, roster.Amendment{Interval: interval, Add: []roster.Member{mover}})
		s.advanceIntervals(7)
		s.requireCompleteTotals(firstInterval)
	})
}

// Two meters hold a forged epoch with the number and the slots of the reset's, and miss the reset.
func TestForgedEpochOfAReturningMeterSpoilsNoTotal(t *testing.T) {
	for name, retriesOffsets := range map[string]bool{"reports": false, "offsets": true} {
		runForSeeds(t, name, 3, func(t *testing.T, plan Plan) {
			runEpochScript(t, plan, func(s *simulation) {
				dark, returnAt := s.meters[:2], s.getDeadlineAfter(14)-s.Timing.Deadline
				// The first datagram after the return is a retry of the forged epoch's offsets.
				forgedOffsets := map[*meterNode][]byte{}
				s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
					header, _, _ := wire.Split(datagram.Data)
					isOffsets := header.Type == wire.TypeOffsets && slices.Contains(dark, m)
					if isOffsets && retriesOffsets && s.now < returnAt {
						forgedOffsets[m] = slices.Clone(wire.StripTag(datagram.Data))
					} else if untagged := forgedOffsets[m]; untagged != nil && s.now >= returnAt {
						datagram.Data, forgedOffsets[m] = s.appendLinkTag(untagged, m, datagram.Node), nil
					}
				}
				forged := s.buildEpoch(2, 2, s.listNextMembers(s.operator.neighborhoods[0].roster, nil), 0)
				s.applyRoster(forged, 1)
				s.advanceIntervals(5)
				for _, m := range dark {
					s.applyFault(MeterDark, &m.process, returnAt-s.now)
				}
				genuine := s.buildEpoch(2, 2, s.listNextMembers(forged, nil), 0)
				s.applyRoster(genuine, 2)
				s.advanceIntervals(14)
				s.requirePublishedFrom(genuine.FirstInterval)
			})
		})
	}
}

// Both meters return just before the close of the reset's first or second interval. Their syncs are lost for
// a cutoff, so a request reaches them first.
func TestMeterThatReturnsSoonAfterAResetReportsUnderIt(t *testing.T) {
	for delay := range uint32(2) {
		runForSeeds(t, fmt.Sprint("delay=", delay), 2, func(t *testing.T, plan Plan) {
			plan.MeterCounts = []int{12}
			runEpochScript(t, plan, func(s *simulation) {
				forged := s.buildEpoch(2, 2, s.listNextMembers(s.operator.neighborhoods[0].roster, nil), 0)
				s.applyRoster(forged, 1)
				s.advanceIntervals(5)
				genuine := s.buildEpoch(2, 2, s.listNextMembers(forged, nil), 0)
				closeAt := s.getCloseTime(genuine.FirstInterval + delay)
				s.scheduleFault(MeterDark, s.now, closeAt-time.Second, 0, 1)
				s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
					if header, _, _ := wire.Split(datagram.Data); header.Type == wire.TypeSyncRequest &&
						slices.Contains(s.meters[:2], m) && s.now < closeAt+s.Timing.Cutoff {
						datagram.Data = nil
					}
				}
				s.applyRoster(genuine, 2)
				s.advanceIntervals(9)
				s.requirePublishedFrom(genuine.FirstInterval)
			})
		})
	}
}

func (s *simulation) requirePublishedFrom(first uint32) {
	for _, id := range s.listTotalIDs(s.getOpenInterval())[first-firstInterval:] {
		if !s.isPublished(id) {
			s.failf(NoLostTotal, "%s is not published", id)
		}
	}
}

func (s *simulation) resetForgedEpochInForce() {
	forged := s.buildEpoch(2, 2, s.listNextMembers(s.operator.neighborhoods[0].roster, nil), 0)
	s.applyRoster(forged, 1)
	s.advanceIntervals(5)
	s.applyRoster(s.buildEpoch(2, 2, s.listNextMembers(forged, nil), 0), 2)
	s.advanceIntervals(6)
	s.requireCompleteTotals(firstInterval)
}

func TestResetKeepsTheTotalOfItsOwnInterval(t *testing.T) {
	runForSeeds(t, "direct", 3, func(t *testing.T, plan Plan) {
		runEpochScript(t, plan, (*simulation).resetForgedEpochInForce)
	})
}

// See journal/bugs/authority/reset-loses-its-interval.md.
func TestResetBehindANATKeepsTheTotalOfItsOwnInterval(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.Mesh.NATTimeout = plan.Timing.Cutoff * 2 / 3
	runEpochScript(t, plan, (*simulation).resetForgedEpochInForce)
}

// resetBeforeClose applies the reset of a forged epoch that is in force at lead before a close. It calls
// prepare just before.
func (s *simulation) resetBeforeClose(lead time.Duration, prepare func()) {
	forged := s.buildEpoch(2, 2, s.listNextMembers(s.operator.neighborhoods[0].roster, nil), 0)
	s.applyRoster(forged, 1)
	s.advanceIntervals(5)
	s.runUntil(s.getCloseTime(s.getOpenInterval()) - lead)
	prepare()
	s.applyRoster(s.buildEpoch(2, 2, s.listNextMembers(forged, nil), 0), 2)
	s.advanceIntervals(6)
}

func TestResetWithoutItsFirstNoticeKeepsItsTotal(t *testing.T) {
	for _, hasNAT := range []bool{false, true} {
		runForSeeds(t, fmt.Sprint("hasNAT=", hasNAT), 2, func(t *testing.T, plan Plan) {
			if plan.Timing, plan.CenterCount = deployment.DefaultTiming(), 1; hasNAT {
				plan.Mesh.NATTimeout = plan.Timing.Cutoff * 2 / 3
			}
			runEpochScript(t, plan, func(s *simulation) {
				s.resetBeforeClose(3*time.Minute, func() {
					s.scheduleFault(MeterDark, s.now, s.now+time.Minute, 0, 1, 2)
				})
				s.requireCompleteTotals(firstInterval)
			})
		})
	}
}

// The reports under the forged epoch have been sent. A total needs either a second report, which the simulation counts
// as a violation, or the thief's members. See journal/bugs/authority/reset-loses-its-interval.md.
func TestResetDuringACollectionLosesOnlyThatTotal(t *testing.T) {
	runEpochScript(t, NewFaultFreePlan(0), func(s *simulation) {
		s.resetBeforeClose(-s.Timing.Burst()/2, func() {})
		for _, id := range s.listTotalIDs(s.getOpenInterval()) {
			if s.isPublished(id) == (id.interval == firstInterval+7) {
				t.Errorf("%s is published: %t", id, s.isPublished(id))
			}
		}
	})
}
