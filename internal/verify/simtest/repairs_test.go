package simtest

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// runRepairScript runs script on one mesh with three spare fog nodes, without and with a NAT.
func runRepairScript(t *testing.T, seedCount uint64, script func(*simulation)) {
	t.Helper()
	for name, natTimeout := range map[string]time.Duration{"direct": 0, "nat": mediumTiming.Cutoff * 2 / 3} {
		runForSeeds(t, name, seedCount, func(t *testing.T, plan Plan) {
			plan.FogCount, plan.MeshCount, plan.Mesh.NATTimeout = 6, 1, natTimeout
			runEpochScript(t, plan, script)
		})
	}
}

// requireReplicas also requires that each replica has the leader's records.
func (r *repairs) requireReplicas(expected ...uint32) {
	s := r.sim
	mesh := s.findMesh(0)
	if members := s.history.state.ListCurrentMembers(mesh); !slices.Equal(mesh.Definition.Replicas, expected) ||
		len(members) != len(expected) {
		s.failf(Liveness, "the replicas are %v with the members %v, expected %v",
			mesh.Definition.Replicas, members, expected)
	}
}

func (r *repairs) requireMoveCount(expected int) {
	if len(r.moves) != expected {
		r.sim.failf(JustifiedMove, "the moves are %v, expected %d", r.moves, expected)
	}
}

// advanceOnTime requires that each of the next count totals is published by its deadline, with every meter.
func (r *repairs) advanceOnTime(count int) {
	for range count {
		first := r.sim.getOpenInterval()
		r.sim.advanceIntervals(1)
		r.sim.requireCompleteTotals(first)
	}
}

func TestFailedReplicaIsReplacedAndReturnsWithoutALateTotal(t *testing.T) {
	runRepairScript(t, 2, func(s *simulation) {
		s.fogs[0].crashFor(7 * s.Timing.Interval)
		s.repairs.advanceOnTime(3)
		s.repairs.requireMoveCount(0)
		s.repairs.advanceOnTime(2)
		s.repairs.requireReplicas(1, 2, 3)
		s.repairs.advanceOnTime(5)
		s.repairs.requireMoveCount(1)
		s.repairs.advanceOnTime(6)
		s.repairs.requireReplicas(0, 1, 2)
		s.repairs.requireMoveCount(2)
	})
}

func TestMeshOutlastsTheSuccessiveLossOfEachReplica(t *testing.T) {
	runRepairScript(t, 2, func(s *simulation) {
		for _, f := range s.fogs[:3] {
			f.crashFor(never / 2)
			s.repairs.advanceOnTime(6)
		}
		s.repairs.requireReplicas(3, 4, 5)
	})
}

// Behind a NAT only the meters can make the first contact, through their rendezvous nodes.
func TestMeshOutlastsTheLossOfAllItsReplicasAtOnce(t *testing.T) {
	runRepairScript(t, 4, func(s *simulation) {
		for _, f := range s.fogs[:3] {
			f.crashFor(10 * s.Timing.Interval)
		}
		s.advanceIntervals(7)
		s.repairs.requireMoveCount(1)
		s.requireCompleteTotals(firstInterval)
		s.repairs.advanceOnTime(16)
		s.repairs.requireReplicas(0, 1, 2)
	})
}

// The nodes stay in contact with the meters, which therefore learn no substitute.
func TestReplicasThatWereOnlyCutOffReturnAtOnce(t *testing.T) {
	runRepairScript(t, 2, func(s *simulation) {
		for _, f := range s.fogs[:3] {
			f.disconnectFrom(centerEndpoints|0b111000, s.getDeadlineAfter(7))
		}
		s.advanceIntervals(7)
		s.repairs.requireMoveCount(1)
		s.advanceIntervals(2)
		s.requireCompleteTotals(firstInterval)
		s.repairs.advanceOnTime(6)
		s.repairs.requireReplicas(0, 1, 2)
	})
}

func TestReplicaThatOnlyTheCenterHasLostStays(t *testing.T) {
	runRepairScript(t, 1, func(s *simulation) {
		s.fogs[2].disconnectFrom(centerEndpoints, never)
		s.repairs.advanceOnTime(8)
		s.repairs.requireMoveCount(0)
	})
}

// fog0 has failed for three intervals when each doubt arises, and is replaced four intervals after it has ended.
func TestDoubtsOfTheCenterDelayAMove(t *testing.T) {
	for name, causeDoubt := range map[string]func(s *simulation){
		"restart": func(s *simulation) {
			for _, c := range s.centers {
				c.crashFor(time.Second)
			}
		},
		"pause": func(s *simulation) {
			for _, c := range s.centers {
				s.applyFault(CenterPause, &c.process, s.Timing.Interval/2)
			}
		},
		"isolation": func(s *simulation) {
			for _, f := range s.fogs[3:] {
				f.disconnectFrom(centerEndpoints, s.now+s.Timing.Interval/2)
			}
		},
		"clock step": func(s *simulation) {
			for _, c := range s.centers {
				c.clockStep += 4 * time.Second
			}
		},
	} {
		runForSeeds(t, name, 1, func(t *testing.T, plan Plan) {
			plan.FogCount, plan.MeshCount = 6, 1
			runEpochScript(t, plan, func(s *simulation) {
				s.fogs[0].crashFor(never / 2)
				s.advanceIntervals(3)
				causeDoubt(s)
				s.advanceIntervals(4)
				s.repairs.requireMoveCount(0)
				s.advanceIntervals(2)
				s.repairs.requireReplicas(1, 2, 3)
			})
		})
	}
}

func TestSuspensionDelaysAMoveUntilItEnds(t *testing.T) {
	for name, nodes := range map[string][]uint32{"all": nil, "node": {0}} {
		runForSeeds(t, name, 1, func(t *testing.T, plan Plan) {
			plan.FogCount, plan.MeshCount = 6, 1
			runEpochScript(t, plan, func(s *simulation) {
				s.commitRequest(&rpc.ApplyRequest{RepairSuspension: &rpc.RepairSuspension{
					Nodes: nodes, DurationMs: (8 * s.Timing.Interval).Milliseconds(),
				}})
				s.fogs[0].crashFor(never / 2)
				s.advanceIntervals(7)
				s.repairs.requireMoveCount(0)
				s.advanceIntervals(2)
				s.repairs.requireReplicas(1, 2, 3)
			})
		})
	}
}

func TestReplicaReturnsInPlaceOfTheSuccessorOfItsSubstitute(t *testing.T) {
	runRepairScript(t, 1, func(s *simulation) {
		s.fogs[0].crashFor(7 * s.Timing.Interval)
		s.repairs.advanceOnTime(6)
		definition := proto.CloneOf(s.findMesh(0).Definition)
		definition.Replicas = []uint32{1, 2, 5}
		s.commitRequest(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{definition}})
		s.repairs.advanceOnTime(1)
		s.repairs.requireReplicas(1, 2, 5)
		s.repairs.advanceOnTime(7)
		s.repairs.requireReplicas(0, 1, 2)
	})
}

// Two meters go dark for good with their receipts, so only the failed replicas can bring their total to its floor.
func TestFormerReplicaGivesItsReceiptedReportsToTheSubstitutes(t *testing.T) {
	runForSeeds(t, "nat", 2, func(t *testing.T, plan Plan) {
		plan.FogCount, plan.MeshCount, plan.Mesh.NATTimeout = 6, 1, plan.Timing.Cutoff*2/3
		runEpochScript(t, plan, func(s *simulation) {
			id := totalID{0, s.getOpenInterval()}
			lacksReceipt := func(m *meterNode) bool {
				return m.readings[id.interval] == nil || m.readings[id.interval].receiptedAt == 0
			}
			s.applyFault(MeterDark, &s.meters[2].process, s.getDeadlineAfter(1)-s.now) // The total waits for it.
			for slices.ContainsFunc(s.meters[:2], lacksReceipt) {
				s.runNextEvent(never)
			}
			s.scheduleFault(MeterDark, s.now, never/2, 0, 1)
			for _, f := range s.fogs[:3] {
				f.crashFor(9 * s.Timing.Interval)
			}
			s.advanceIntervals(8)
			if s.repairs.requireMoveCount(1); s.history.totals[id] != nil {
				s.failf(NoFailure, "%s is frozen before a former replica has returned", id)
			}
			s.advanceIntervals(3)
			if !s.isPublished(id) || len(s.history.totals[id].meters) != len(s.meters) {
				s.failf(DurableReceipts, "%s is not published with every meter", id)
			}
		})
	})
}

// The requests that so many meters drop keep the leader's window closed, so no reply with the route may wait for it.
// The firmware of 20d2da5b sends no probe.
func TestLargeMeshOutlastsTheLossOfAllItsReplicas(t *testing.T) {
	for _, link := range allLinks {
		for name, hasProbes := range map[string]bool{"probes": true, "notices": false} {
			if !hasProbes && link.newPlan(0, 1, 1).Mesh.NATTimeout > 0 {
				continue
			}
			runForSeeds(t, link.name+"/"+name, 1, func(t *testing.T, seeded Plan) {
				plan := link.newPlan(seeded.Seed, 9, 200)
				plan.FogCount, plan.HasScriptedOutage = 6, true
				s, lostInterval := newLinkSimulation(plan), uint32(firstInterval+2)
				s.network.interceptDatagram = func(_ *meterNode, datagram *meter.Datagram) {
					if _, body, _ := wire.Split(datagram.Data); !hasProbes && rostersync.IsRouteProbe(body) {
						datagram.Data = nil
					}
				}
				s.scheduleFault(FogCrash, s.getCloseTime(lostInterval)-time.Minute, never/2, 0, 1, 2)
				requireNoViolation(t, s)
				requirePublishedBy(t, s, s.listTotalIDs(lostInterval+5), s.getCloseTime(lostInterval+6))
				movedAt := time.UnixMilli(s.repairs.moves[0].UnixMs).Sub(s.Timing.StartTime(firstInterval))
				t.Logf("the first lost total is published %s after the move",
					s.history.totals[totalID{0, lostInterval}].settledAt-movedAt)
			})
		}
	}
}

// The meters learn of a move only in the next collection, so it must keep the key of their relayed reports.
func TestMovesOnARelayedMeshDelayNoTotal(t *testing.T) {
	runForSeeds(t, "relays", 1, func(t *testing.T, seeded Plan) {
		plan := multihopLink.newPlan(seeded.Seed, 7, 500, 500)
		useRelays(&plan)
		plan.FogCount, plan.HasScriptedFailure = 4, true
		s := newLinkSimulation(plan)
		s.scheduleFault(FogCrash, s.getCloseTime(firstInterval)+s.Timing.Interval/2, never/2, 0)
		requireNoViolation(t, s)
		s.repairs.requireMoveCount(1)
		for _, id := range s.listTotalIDs(firstInterval + 7) {
			requirePublishedBy(t, s, []totalID{id}, s.getCloseTime(id.interval)+s.Timing.Deadline)
			t.Logf("%s takes %s", id, s.history.totals[id].settledAt-s.getCloseTime(id.interval))
		}
	})
}

// A drain changes that key, so the replicas that stay accept the former one until the meters have the route.
func TestDrainOnARelayedMeshDelaysNoTotal(t *testing.T) { runDrainOnARelayedMesh(t, false) }

// The center supplies the former key to replicas that have lost their memory.
func TestRestartsAfterADrainOnARelayedMeshDelayNoTotal(t *testing.T) { runDrainOnARelayedMesh(t, true) }

func runDrainOnARelayedMesh(t *testing.T, hasRestarts bool) {
	runForSeeds(t, "relays", 1, func(t *testing.T, seeded Plan) {
		plan := multihopLink.newPlan(seeded.Seed, 6, 500, 500)
		useRelays(&plan)
		plan.FogCount, plan.HasScriptedFailure = 4, true
		s := newLinkSimulation(plan)
		s.scheduleAt(s.getCloseTime(firstInterval+1)+s.Timing.Interval/4, func() {
			definition := proto.CloneOf(s.findMesh(0).Definition)
			definition.Replicas = []uint32{3, 1, 2}
			request := &rpc.ApplyRequest{Meshes: []*rpc.Mesh{definition}}
			s.submitChange(request, func(rejection error) {
				requireNoError(rejection)
				s.recordChange(request)
			})
		})
		for node := 1; hasRestarts && node <= 2; node++ {
			startTime := s.getCloseTime(firstInterval+1) + s.Timing.Interval/2 + time.Duration(node)*time.Minute
			s.scheduleAt(startTime, func() { s.fogs[node].crashFor(time.Second) })
		}
		requireNoViolation(t, s)
		if replicas := s.findMesh(0).Definition.Replicas; slices.Contains(replicas, 0) {
			t.Errorf("the replicas are %v, expected no fog0", replicas)
		}
		for _, id := range s.listTotalIDs(firstInterval + 6) {
			requirePublishedBy(t, s, []totalID{id}, s.getCloseTime(id.interval)+s.Timing.Deadline)
			t.Logf("%s takes %s", id, s.history.totals[id].settledAt-s.getCloseTime(id.interval))
		}
	})
}
