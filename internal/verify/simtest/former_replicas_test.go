package simtest

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Only fog0 and fog1 hold the report, and its meter is dark.
func TestReceiptedReportSurvivesTheReplacementOfItsReplicas(t *testing.T) {
	for name, faults := range map[string]struct{ restarted, withoutCenter []int }{
		"no restart":                                 {},
		"former replicas restart":                    {restarted: []int{0, 1}},
		"former replicas lack the center":            {withoutCenter: []int{0, 1}},
		"former replicas restart without the center": {restarted: []int{0, 1}, withoutCenter: []int{0, 1}},
	} {
		runForSeeds(t, name, 4, func(t *testing.T, plan Plan) {
			plan.Timing, plan.FogCount, plan.Burst = longTiming, 5, time.Second
			plan.Mesh.NATTimeout, plan.HasScriptedOutage = plan.Timing.Cutoff, true
			s := newTestSimulation(plan)
			closeTime := s.getCloseTime(firstInterval)
			changeTime := closeTime + 40*time.Second
			s.scheduleFault(MeterDark, closeTime, changeTime+time.Second, 1) // It keeps the total open.
			s.scheduleFault(FogPartition, closeTime-3*time.Second, changeTime+20*time.Second, 2)
			s.scheduleFault(FogCrash, changeTime+time.Millisecond, changeTime+time.Second, faults.restarted...)
			for _, index := range faults.withoutCenter {
				s.scheduleAt(changeTime-time.Second, func() {
					s.fogs[index].disconnectFrom(centerEndpoints, s.getHealTime())
					// fog2 would otherwise copy the report from the old leader.
					s.fogs[index].disconnectFrom(1<<s.fogs[2].endpoint, changeTime+time.Minute)
				})
			}
			s.scheduleAt(changeTime, func() {
				if holders := s.meters[0].readings[firstInterval].holders; !slices.Equal(holders, s.fogs[:2]) {
					t.Fatalf("the report has %d holders, expected fog0 and fog1", len(holders))
				}
				s.applyFault(MeterDark, &s.meters[0].process, s.getHealTime()-s.now)
				s.replaceReplicas(3, 4, 2)
			})
			requireReportOfDarkMeter(t, s)
		})
	}
}

// Only fog0 and fog1 hold the report. fog0 fails, and fog1 restarts without the center, so fog2 leads alone.
func TestReceiptedReportOfAnUnregisteredFollowerIsMerged(t *testing.T) {
	runForSeeds(t, "restart", 2, func(t *testing.T, plan Plan) {
		plan.Timing, plan.Burst = longTiming, time.Second
		plan.Mesh.NATTimeout, plan.HasScriptedOutage = plan.Timing.Cutoff, true
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval)
		crashTime := closeTime + 40*time.Second
		s.scheduleFault(MeterDark, closeTime, crashTime+time.Second, 1) // It keeps the total open.
		s.scheduleFault(FogPartition, closeTime-3*time.Second, crashTime+time.Second, 2)
		s.scheduleFault(MeterDark, crashTime, s.getHealTime(), 0)
		s.scheduleFault(FogCrash, crashTime, s.getHealTime(), 0)
		s.scheduleFault(FogCrash, crashTime, crashTime+time.Second, 1)
		s.scheduleAt(crashTime, func() { s.fogs[1].disconnectFrom(centerEndpoints, s.getHealTime()) })
		requireReportOfDarkMeter(t, s)
	})
}

// requireReportOfDarkMeter runs s, and requires the first total to include meter0 before that returns.
func requireReportOfDarkMeter(t *testing.T, s *simulation) {
	t.Helper()
	s.scheduleAt(s.getHealTime()-time.Second, func() {
		first := s.history.totals[totalID{0, firstInterval}]
		if first == nil || !slices.Contains(first.meters, s.meters[0]) {
			t.Error("no total includes the receipted report while its meter is dark")
		}
	})
	requireAllPublished(t, s)
}

// The stalled center makes the first round trip of the restarted replicas take seconds.
func TestStallOfTheCenterDoesNotProlongTheWaitForALostReplica(t *testing.T) {
	runForSeeds(t, "restart", 2, func(t *testing.T, plan Plan) {
		plan.Timing, plan.FogCount, plan.Burst, plan.CenterCount = longTiming, 4, time.Second, 1
		s := newTestSimulation(plan)
		closeTime := s.getCloseTime(firstInterval)
		s.scheduleFault(FogCrash, time.Minute, never/4, 2)
		s.scheduleAt(time.Minute, func() { s.replaceReplicas(0, 1, 3) })
		s.scheduleFault(FogCrash, closeTime-4*time.Second, closeTime-3*time.Second, listIndexes(s.ReplicaCount)...)
		s.scheduleFault(CenterPause, closeTime-4*time.Second, closeTime-1600*time.Millisecond, 0)
		requireAllPublished(t, s)
		requirePublishedBy(t, s, []totalID{{0, firstInterval}}, closeTime+10*time.Second)
	})
}

func (s *simulation) replaceReplicas(replicas ...uint32) {
	definition := proto.CloneOf(s.operator.meshes[0].definition)
	definition.Replicas = replicas
	request := &rpc.ApplyRequest{Meshes: []*rpc.Mesh{definition}}
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		s.recordChange(request)
	})
}
