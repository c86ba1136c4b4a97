package simtest

// In these tests live meters are silent toward the leader, and every total must be published.

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

var narrowLink = MeshLink{BitsPerSecond: 450_000, FrameOverheadBytes: 160}

func newOutageRun(plan Plan, link MeshLink) (s *simulation, closeTime time.Duration) {
	plan.Mesh, plan.IntervalCount, plan.HasScriptedOutage = link, 4, true
	s = newTestSimulation(plan)
	return s, s.getCloseTime(firstInterval + 1)
}

func TestMetersWhoseAddressesAreLostLoseNoTotal(t *testing.T) {
	for name, link := range map[string]MeshLink{"narrow mesh": narrowLink, "link is down": {}} {
		runForSeeds(t, name, 4, func(t *testing.T, plan Plan) {
			s, closeTime := newOutageRun(plan, link)
			start := closeTime - s.Timing.Interval + s.Timing.Cutoff + time.Second
			s.scheduleFault(FogEmptyDisk, start, start+100*time.Millisecond, 0, 1, 2)
			if link != narrowLink {
				s.scheduleMeterLinkOutage(start, closeTime+s.Timing.Deadline)
			}
			requireAllPublished(t, s)
		})
	}
}

func TestNextLeaderReachesAMeterThatHasChangedItsAddress(t *testing.T) {
	runForSeeds(t, "reboot", 4, func(t *testing.T, plan Plan) {
		s, closeTime := newOutageRun(plan, narrowLink)
		s.scheduleAt(closeTime-s.Timing.Interval/2, func() {
			for _, m := range s.meters[:3] {
				s.applyFault(MeterReboot, &m.process, time.Second)
				m.address = netip.AddrPortFrom(m.address.Addr(), 100)
			}
		})
		s.scheduleFault(FogCrash, closeTime-time.Second, s.getHealTime(), 0)
		s.scheduleAt(closeTime+s.Timing.Cutoff, func() {
			if leader := s.findFogLeader(); leader.name == "fog0" ||
				!s.history.isSettled(totalID{0, firstInterval + 1}) {
				t.Errorf("%s leads at the cutoff, expected a new leader and a complete total", leader.name)
			}
		})
		requireAllPublished(t, s)
	})
}

func TestMetersWhoseReceiptedReportsAreLostLoseNoTotal(t *testing.T) {
	runForSeeds(t, "NAT", 4, func(t *testing.T, plan Plan) {
		s, closeTime := newOutageRun(plan, MeshLink{NATTimeout: plan.Timing.Cutoff})
		faultTime := closeTime + s.Timing.Cutoff - time.Second
		s.scheduleFault(MeterDark, closeTime, closeTime+s.Timing.Deadline, 0)
		s.scheduleFault(FogEmptyDisk, faultTime, faultTime+100*time.Millisecond, 0, 1, 2)
		requireAllPublished(t, s)
		if at := s.meters[1].readings[firstInterval+1].receiptedAt; at == 0 || at > faultTime {
			t.Errorf("the report was receipted at %s, expected before the disks were lost at %s", at, faultTime)
		}
	})
}

func TestMetersWhoseReportsASlowClockRefusedLoseNoTotal(t *testing.T) {
	for _, step := range []time.Duration{-100 * time.Second, -720 * time.Hour} {
		runForSeeds(t, step.String(), 4, func(t *testing.T, plan Plan) {
			s, closeTime := newOutageRun(plan, MeshLink{NATTimeout: plan.Timing.Cutoff})
			s.IntervalCount = 8
			s.scheduleAt(closeTime-s.Timing.Interval/2, func() {
				for _, server := range s.listServers() {
					server.stepClockUntil(step, s.getHealTime())
				}
			})
			s.scheduleAt(closeTime+s.Timing.Deadline, func() {
				for _, m := range s.meters {
					if r := m.readings[firstInterval+1]; r.arrivedAt == 0 || r.receiptedAt != 0 {
						t.Errorf("the report of %s arrived at %s and was receipted at %s, expected only the former",
							m.name, r.arrivedAt, r.receiptedAt)
					}
				}
			})
			requireAllPublished(t, s)
		})
	}
}

// A new replica is the last to ask for the mesh, so it leads only if the others lack the center at the drain.
func TestNewPrimaryReachesMetersThatDoNotKnowIt(t *testing.T) {
	for _, expectedLeader := range []string{"fog1", "fog3"} {
		runForSeeds(t, expectedLeader, 4, func(t *testing.T, plan Plan) {
			s, closeTime := newOutageRun(plan, narrowLink)
			s.scheduleAt(s.Timing.Interval/2, func() {
				if expectedLeader == "fog3" {
					s.fogs[1].disconnectFrom(centerEndpoints, s.now+s.Timing.Interval/4)
					s.fogs[2].disconnectFrom(centerEndpoints, s.now+s.Timing.Interval/4)
				}
				s.replacePrimary()
			})
			// These meters miss the interval in which the others learn the route.
			s.scheduleFault(MeterDark, s.Timing.Interval/2, closeTime, 0, 1, 2)
			s.scheduleAt(closeTime+s.Timing.Cutoff, func() {
				decided := s.history.totals[totalID{0, firstInterval + 1}]
				if leader := s.findFogLeader(); leader.name != expectedLeader || decided == nil ||
					!slices.Equal(decided.meters, s.meters) {
					t.Errorf("%s leads at the cutoff, expected %s and a complete total", leader.name, expectedLeader)
				}
			})
			requireNoViolation(t, s)
		})
	}
}
