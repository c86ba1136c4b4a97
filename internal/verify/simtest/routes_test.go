package simtest

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

func TestMeterFindsAMoveAfterItsEpochIsDropped(t *testing.T) {
	runForSeeds(t, "dark", 2, func(t *testing.T, plan Plan) {
		plan.MeterCounts = []int{20, 20}
		runEpochScript(t, plan, (*simulation).moveDarkMeterAndDropItsEpoch)
	})
}

func TestMeterThatReachesOnlyFollowersFindsAMoveAfterItsEpochIsDropped(t *testing.T) {
	runForSeeds(t, "dark", 2, func(t *testing.T, plan Plan) {
		plan.MeterCounts, plan.MeshCount = []int{20, 20}, 1
		runEpochScript(t, plan, func(s *simulation) {
			s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
				if m == s.meters[0] && datagram.Node == 0 {
					datagram.Data = nil
				}
			}
			s.moveDarkMeterAndDropItsEpoch()
		})
	})
}

func (s *simulation) moveDarkMeterAndDropItsEpoch() {
	mover, interval := s.listNextMembers(s.operator.neighborhoods[0].roster, nil)[0], s.getOpenInterval()+4
	s.applyFault(MeterDark, &s.history.metersByID[mover.ID].process, s.getDeadlineAfter(20)-s.now)
	s.commitAmendment(0, roster.Amendment{Interval: interval, Remove: []string{mover.ID}})
	s.commitAmendment(1, roster.Amendment{Interval: interval, Add: []roster.Member{mover}})
	for range 3 {
		s.advanceIntervals(5)
		s.commitRequest(s.buildChange(RotateEpoch))
	}
	s.advanceIntervals(12)
	s.requireCompleteTotals(s.getOpenInterval() - 2)
}

func TestMeterThatGoesDarkInAKeySetupFindsItsMove(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.MeterCounts = []int{20, 20}
	runEpochScript(t, plan, func(s *simulation) {
		mover, returnAt := s.meters[0], s.getDeadlineAfter(24)
		s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
			header, body, _ := wire.Split(datagram.Data)
			if m == mover && s.now < returnAt && header.Type == wire.TypeSyncRequest &&
				!rostersync.IsPublicRequest(body) && !m.isDark() {
				s.applyFault(MeterDark, &m.process, returnAt-s.now)
			}
		}
		s.commitRequest(s.buildChange(RotateEpoch))
		s.advanceIntervals(5)
		member, interval := s.listNextMembers(s.operator.neighborhoods[0].roster, nil)[0], s.getOpenInterval()+4
		s.commitAmendment(0, roster.Amendment{Interval: interval, Remove: []string{member.ID}})
		s.commitAmendment(1, roster.Amendment{Interval: interval, Add: []roster.Member{member}})
		for range 3 {
			s.advanceIntervals(5)
			s.commitRequest(s.buildChange(RotateEpoch))
		}
		s.advanceIntervals(12)
		s.requireCompleteTotals(s.getOpenInterval() - 2)
	})
}

// replaceReplicasOfADarkMeter ends with the meter's return to the fog nodes 3 to 5.
func (s *simulation) replaceReplicasOfADarkMeter(stopsFormerReplicas bool) {
	s.applyFault(MeterDark, &s.meters[0].process, s.getDeadlineAfter(12)-s.now)
	for index := range 3 {
		definition := proto.CloneOf(s.operator.meshes[0].definition)
		definition.Replicas[index] += 3
		s.commitRequest(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{definition}})
		if s.advanceIntervals(3); stopsFormerReplicas {
			s.fogs[index].crashFor(never / 2)
		}
	}
	s.advanceIntervals(8)
	s.requireCompleteTotals(s.getOpenInterval() - 2)
}

func TestFormerReplicaGivesAMeterItsRoute(t *testing.T) {
	runForSeeds(t, "dark", 2, func(t *testing.T, plan Plan) {
		plan.FogCount, plan.MeshCount = 6, 1
		runEpochScript(t, plan, func(s *simulation) { s.replaceReplicasOfADarkMeter(false) })
	})
}

func TestMeterReturnsAfterAllItsFogNodesHaveStopped(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.FogCount, plan.MeshCount = 6, 1
	runEpochScript(t, plan, func(s *simulation) { s.replaceReplicasOfADarkMeter(true) })
}

// Each new node has the address of the one that it replaces, and another key.
func TestMeterBehindANATReturnsToNewNodesAtTheOldAddresses(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.FogCount, plan.MeshCount, plan.Mesh.NATTimeout = 6, 1, plan.Timing.Cutoff*2/3
	runEpochScript(t, plan, func(s *simulation) {
		s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
			if replaced := *datagram; m == s.meters[0] && replaced.Node < 3 {
				replaced.Node += 3
				m.sendUplink(replaced)
			}
		}
		s.replaceReplicasOfADarkMeter(true)
	})
}

// The meter finds the route at a rendezvous node. See journal/bugs/roster-delivery/k3-dark-meter-stays-missing.md.
func TestMeterBehindANATReturnsAfterAllItsFogNodesHaveStopped(t *testing.T) {
	plan := NewFaultFreePlan(0)
	plan.FogCount, plan.MeshCount, plan.Mesh.NATTimeout = 6, 1, plan.Timing.Cutoff*2/3
	runEpochScript(t, plan, func(s *simulation) { s.replaceReplicasOfADarkMeter(true) })
}

// Behind a NAT, only the source of the move can give the meter the new route.
func TestScheduledMoveOutlastsTheFogNodesOfItsDestination(t *testing.T) {
	for name, missedCount := range map[string]uint32{"live": 0, "dark during the move": 8} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			plan.MeterCounts, plan.FogCount, plan.MeshCount = []int{20, 20}, 9, 2
			plan.Mesh.NATTimeout = plan.Timing.Cutoff * 2 / 3
			runEpochScript(t, plan, func(s *simulation) {
				replaceReplica := func(index int, node uint32) {
					definition := proto.CloneOf(s.operator.meshes[1].definition)
					definition.Replicas[index] = node
					s.commitRequest(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{definition}})
					s.advanceIntervals(3)
				}
				replaceReplica(0, 4)
				replaceReplica(1, 5)
				mover, first := s.listNextMembers(s.operator.neighborhoods[0].roster, nil)[0], s.getOpenInterval()+24
				s.commitAmendment(0, roster.Amendment{Interval: first, Remove: []string{mover.ID}})
				s.commitAmendment(1, roster.Amendment{Interval: first, Add: []roster.Member{mover}})
				s.advanceIntervals(13)
				for index, former := range s.operator.meshes[1].definition.Replicas {
					replaceReplica(index, former+3)
					s.fogs[former].crashFor(never / 2)
				}
				if missedCount > 0 {
					s.applyFault(MeterDark, &s.meters[0].process, s.getCloseTime(first+1)-s.now)
					s.scheduleFault(MeterReboot, s.getCloseTime(first)+s.Timing.Deadline, s.getCloseTime(first+1), 0)
				}
				s.advanceIntervals(12)
				s.requireCompleteTotals(first + missedCount)
			})
		})
	}
}

// The totals of the second neighborhood need the dark meter. It returns to the first with a new epoch, and the
// center drops the one that it has left.
func TestMeterReportsToANeighborhoodThatItJoinedAndLeftWhileDark(t *testing.T) {
	runForSeeds(t, "dark", 2, func(t *testing.T, plan Plan) {
		plan.MeterCounts = []int{12, 6}
		runEpochScript(t, plan, func(s *simulation) {
			mover := s.listNextMembers(s.operator.neighborhoods[0].roster, nil)[0]
			s.applyFault(MeterDark, &s.meters[0].process, s.getDeadlineAfter(14)-s.now)
			for source := range 2 {
				interval := s.getOpenInterval() + 4
				s.commitAmendment(source, roster.Amendment{Interval: interval, Remove: []string{mover.ID}})
				s.commitAmendment(1-source, roster.Amendment{Interval: interval, Add: []roster.Member{mover}})
				s.advanceIntervals(5)
				mover.EpochKey = keys.Public{}
			}
			s.advanceIntervals(10)
			s.requireCompleteTotals(s.getOpenInterval() - 2)
		})
	})
}

// The totals of the neighborhoods 1 and 3 need the meter, which is dark during each of its trips.
func TestChangesAfterARoundTripLoseNoTotal(t *testing.T) {
	for name, c := range map[string]struct {
		path             []int
		rotationCount    int
		hasScheduledMove bool
	}{
		"scheduled move":           {[]int{0, 1, 0}, 0, true},
		"two trips":                {[]int{0, 1, 0, 3, 0}, 0, false},
		"two trips, and a move":    {[]int{0, 1, 0, 3, 0}, 0, true},
		"rotations after the trip": {[]int{0, 1, 0}, 3, false},
	} {
		runForSeeds(t, name, 2, func(t *testing.T, plan Plan) {
			if plan.MeterCounts = []int{12, 6, 12}; slices.Contains(c.path, 3) {
				plan.MeterCounts = append(plan.MeterCounts, 18)
			}
			runEpochScript(t, plan, func(s *simulation) {
				mover := s.listNextMembers(s.operator.neighborhoods[0].roster, nil)[0]
				moveMeter := func(source, destination int, interval uint32) {
					s.commitAmendment(source, roster.Amendment{Interval: interval, Remove: []string{mover.ID}})
					s.commitAmendment(destination, roster.Amendment{Interval: interval, Add: []roster.Member{mover}})
					mover.EpochKey = keys.Public{}
				}
				darkCount := uint32(5*(len(c.path)+c.rotationCount) - 1)
				s.applyFault(MeterDark, &s.meters[0].process, s.getDeadlineAfter(darkCount)-s.now)
				if len(plan.MeterCounts) > 3 {
					s.scheduleFault(MeterReboot, s.now, s.getDeadlineAfter(darkCount), len(s.meters)-1)
				}
				for index, destination := range c.path[1:] {
					moveMeter(c.path[index], destination, s.getOpenInterval()+4)
					s.advanceIntervals(5)
				}
				for range c.rotationCount {
					s.commitRequest(s.buildChange(RotateEpoch))
					s.advanceIntervals(5)
				}
				if c.hasScheduledMove {
					moveMeter(0, 2, s.getOpenInterval()+12)
				}
				s.advanceIntervals(20)
				s.requireCompleteTotals(s.getOpenInterval() - 2)
			})
		})
	}
}

// Once the center has dropped the first epoch, a manifest needs a lookup of its meter, which a restart forgets.
func TestMetersPauseInACenterOutageAfterADroppedEpoch(t *testing.T) {
	runForSeeds(t, "outage", 2, func(t *testing.T, plan Plan) {
		plan.MeterCounts = []int{20}
		runEpochScript(t, plan, func(s *simulation) {
			for range 2 {
				s.commitRequest(s.buildChange(RotateEpoch))
				s.advanceIntervals(6)
			}
			for _, f := range s.fogs {
				f.crashFor(s.Timing.Cutoff / 10)
			}
			s.advanceIntervals(1)
			for _, f := range s.fogs {
				f.disconnectFrom(centerEndpoints, s.getDeadlineAfter(7))
			}
			requestCount := 0
			s.network.interceptDatagram = func(_ *meterNode, datagram *meter.Datagram) {
				if header, _, _ := wire.Split(datagram.Data); header.Type == wire.TypeSyncRequest {
					requestCount++
				}
			}
			// At the horizon a meter asks each replica, and then one for each reading.
			for index, countPerMeter := range []int{1, 1, 1, len(s.fogs), 1, 1} {
				requestCount = 0
				s.advanceIntervals(1)
				if limit := countPerMeter * len(s.meters); requestCount > limit {
					t.Errorf("interval %d has %d sync requests, expected at most %d", index, requestCount, limit)
				}
			}
			s.advanceIntervals(4)
			s.requireCompleteTotals(firstInterval)
		})
	})
}
