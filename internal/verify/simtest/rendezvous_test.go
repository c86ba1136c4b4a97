package simtest

// The invariant: once a meter has reported, it knows a live node outside its route, whose route it accepts.
// Each test ends with the only use of that knowledge, the loss of every replica.

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// loseEveryReplica stops the replicas for intervalCount intervals, and requires every total before they return.
func (s *simulation) loseEveryReplica(intervalCount uint32) {
	for _, node := range s.findMesh(0).Definition.Replicas {
		s.fogs[node].crashFor(time.Duration(intervalCount)*s.Timing.Interval + time.Second)
	}
	first := s.getOpenInterval()
	s.advanceIntervals(intervalCount)
	s.requireCompleteTotals(first)
}

// repairAndReturn ends when the meters have learned that the home replicas serve again.
func (s *simulation) repairAndReturn(outageIntervalCount uint32) {
	s.loseEveryReplica(outageIntervalCount)
	s.repairs.advanceOnTime(15)
	s.repairs.requireReplicas(0, 1, 2)
}

// scheduleDistantEpoch applies a roster whose key setup the meters spread over a day.
func (s *simulation) scheduleDistantEpoch() {
	current := s.operator.neighborhoods[0].roster
	next := s.startEpoch(current, current.Scheme, roster.Amendment{Interval: s.getOpenInterval() + 192})
	s.commitRequest(&rpc.ApplyRequest{Rosters: [][]byte{s.signRoster(next)}})
}

// rotateCenterKeys gives the center nodes new keys, which a distant epoch names. The meters keep their deployment file.
func (s *simulation) rotateCenterKeys() {
	rotated, previous := *s.deployment, s.deployment.GetCenterKeys()
	rotated.PreviousCenterKeys = append(slices.Clone(rotated.PreviousCenterKeys),
		deployment.PreviousCenterKeys{SigningKey: previous.Signing, AgreementKey: previous.Agreement})
	secrets := s.centerSecrets
	secrets.Previous = append(slices.Clone(secrets.Previous),
		config.CenterSecrets{Agreement: secrets.Agreement, Signing: secrets.Signing})
	secrets.Agreement = requireValue(keys.Generate(s.entropy))
	secrets.Signing = ed25519.NewKeyFromSeed(s.drawBytes(ed25519.SeedSize))
	rotated.CenterAgreementKey = secrets.Agreement.Public()
	rotated.CenterSigningKey = deployment.Hex(secrets.Signing[ed25519.SeedSize:])
	s.deployment, s.centerSecrets = &rotated, secrets
	for _, c := range s.centers {
		c.crashFor(time.Second)
	}
	s.advanceIntervals(1)
	s.scheduleDistantEpoch()
}

func TestMeshFindsItsSubstitutesAfterARotationOfTheCenterKeys(t *testing.T) {
	runRepairScript(t, 2, func(s *simulation) {
		s.rotateCenterKeys()
		s.loseEveryReplica(9)
	})
}

// The firmware of 20d2da5b sends no probe, and depends on the leader's notices.
func TestRouteNoticesVerifyAfterARotationOfTheCenterKeys(t *testing.T) {
	runForSeeds(t, "direct", 2, func(t *testing.T, plan Plan) {
		plan.FogCount, plan.MeshCount = 6, 1
		runEpochScript(t, plan, func(s *simulation) {
			s.network.interceptDatagram = func(_ *meterNode, datagram *meter.Datagram) {
				if _, body, _ := wire.Split(datagram.Data); rostersync.IsRouteProbe(body) {
					datagram.Data = nil
				}
			}
			s.rotateCenterKeys()
			s.loseEveryReplica(9)
		})
	})
}

func TestMeshOutlastsTheSecondLossOfItsHomeReplicas(t *testing.T) {
	runRepairScript(t, 2, func(s *simulation) {
		s.repairAndReturn(40)
		s.loseEveryReplica(9)
	})
}

// The substitutes were the meters' rendezvous nodes, and the home replicas start again when they fail.
func TestMeshOutlastsTheLossOfItsSubstitutes(t *testing.T) {
	runRepairScript(t, 2, func(s *simulation) {
		s.loseEveryReplica(9)
		s.loseEveryReplica(9)
	})
}

// runFromFirstInterval runs script on a mesh behind a NAT that has not reported yet.
func runFromFirstInterval(t *testing.T, fogCount int, script func(*simulation)) {
	t.Helper()
	runForSeeds(t, "nat", 2, func(t *testing.T, plan Plan) {
		plan.FogCount, plan.MeshCount, plan.Mesh.NATTimeout = fogCount, 1, mediumTiming.Cutoff*2/3
		plan.HasScriptedOutage, plan.IntervalCount = true, 400
		s := newTestSimulation(plan)
		if result := s.catchViolation(func() { s.provisionCluster(); script(s) }); result.Violation != nil {
			t.Fatal(result.Violation)
		}
	})
}

func TestMeterBehindANATHasItsListAtItsFirstTotal(t *testing.T) {
	runFromFirstInterval(t, 6, func(s *simulation) {
		s.advanceIntervals(1)
		s.loseEveryReplica(9)
	})
}

// The meters' first downloads are lost until they have met the epoch.
func TestScheduledEpochDoesNotDelayTheFirstList(t *testing.T) {
	runFromFirstInterval(t, 6, func(s *simulation) {
		s.network.interceptDatagram = func(_ *meterNode, datagram *meter.Datagram) {
			header, body, _ := wire.Split(datagram.Data)
			if header.Type == wire.TypeSyncRequest && rostersync.IsRendezvousReply(body[keys.Size:]) {
				datagram.Data = nil
			}
		}
		s.advanceIntervals(1)
		s.scheduleDistantEpoch()
		s.advanceIntervals(2)
		s.network.interceptDatagram = nil
		s.advanceIntervals(8)
		s.loseEveryReplica(9)
	})
}

func (s *simulation) stopRendezvousNodes() {
	isLive := func(uint32) bool { return true }
	for _, node := range s.history.state.ListRendezvousNodes(s.findMesh(0).Definition, isLive) {
		s.fogs[node].crashFor(never / 2)
	}
}

func TestMeterThatRestartsDailyReplacesRendezvousNodes(t *testing.T) {
	runFromFirstInterval(t, 12, func(s *simulation) {
		s.advanceIntervals(2)
		s.stopRendezvousNodes()
		for range 3 {
			for _, m := range s.meters {
				m.crashFor(time.Second)
			}
			s.advanceIntervals(uint32(s.Timing.ScalePeriod(23*time.Hour) / s.Timing.Interval))
		}
		s.loseEveryReplica(9)
	})
}

func TestMeterReplacesRendezvousNodesThatHaveFailed(t *testing.T) {
	runFromFirstInterval(t, 12, func(s *simulation) {
		s.advanceIntervals(2)
		s.stopRendezvousNodes()
		s.advanceIntervals(2 * uint32(s.Timing.ScalePeriod(25*time.Hour)/s.Timing.Interval))
		s.loseEveryReplica(9)
	})
}

func TestMeshFindsItsSubstitutesAfterRandomChanges(t *testing.T) {
	runRepairScript(t, 4, func(s *simulation) {
		random := rand.New(rand.NewPCG(s.Seed, 0))
		changes := []func(){
			func() { s.repairAndReturn(9 + random.Uint32N(20)) },
			drawElement(random, s.scheduleDistantEpoch, s.rotateCenterKeys),
			func() {
				s.fogs[random.IntN(3)].crashFor(7 * s.Timing.Interval)
				s.repairs.advanceOnTime(16)
			},
			func() {
				for _, m := range s.meters {
					m.crashFor(time.Second)
				}
				s.advanceIntervals(1)
			},
		}
		for _, index := range random.Perm(len(changes)) {
			changes[index]()
		}
		s.loseEveryReplica(9)
	})
}

func TestReplicaWhoseDiskHangsIsReplaced(t *testing.T) {
	for name, node := range map[string]uint32{"leader": 0, "follower": 2} {
		runForSeeds(t, name, 1, func(t *testing.T, plan Plan) {
			plan.FogCount, plan.MeshCount = 6, 1
			runEpochScript(t, plan, func(s *simulation) {
				s.fogs[node].disk.stalledUntil = never / 2
				s.repairs.advanceOnTime(8)
				s.repairs.requireReplicas(append(rpc.SubtractNodes([]uint32{0, 1, 2}, []uint32{node}), 3)...)
			})
		})
	}
}

// With the intervals of a trial, this jitter makes the link count as full.
func TestMeshBehindANATWithJitterOutlastsAnEarlyLossOfItsReplicas(t *testing.T) {
	runForSeeds(t, "nat", 30, func(t *testing.T, plan Plan) {
		plan.Timing = deployment.Timing{
			Interval: 4 * time.Second, Cutoff: 1500 * time.Millisecond, Deadline: 3500 * time.Millisecond,
		}
		plan.FogCount, plan.MeshCount, plan.MeterCounts = 6, 1, []int{6}
		plan.Mesh.NATTimeout = time.Second
		plan.Radio = Link{BaseDelay: -30 * time.Millisecond, MaxDelay: 130 * time.Millisecond}
		runEpochScript(t, plan, func(s *simulation) {
			s.advanceIntervals(1)
			s.loseEveryReplica(25)
		})
	})
}
