package simtest

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// No meter knows an address of the new replicas, so the leader's link looks down until one follows a route notice.
func TestMeshReturnsAfterTheLossOfAllItsReplicas(t *testing.T) {
	runForSeeds(t, "direct", 4, func(t *testing.T, plan Plan) {
		plan.FogCount, plan.MeshCount = 6, 1
		runEpochScript(t, plan, func(s *simulation) {
			for _, f := range s.fogs[:3] {
				f.crashFor(never / 2)
			}
			s.advanceIntervals(2)
			s.replaceReplicas(3, 4, 5)
			s.advanceIntervals(4)
			s.requireCompleteTotals(firstInterval)
		})
	})
}

// fog2 stays connected after its removal, and neither answers nor refuses a Sync.
func TestFormerReplicaThatIgnoresASyncDelaysNoTotal(t *testing.T) {
	runForSeeds(t, "removed", 2, func(t *testing.T, plan Plan) {
		plan.FogCount, plan.MeshCount = 4, 1
		runEpochScript(t, plan, func(s *simulation) {
			ignoredCount := 0
			s.network.interceptEnvelope = func(sender *fogNode, envelope *rpc.Envelope) {
				if count := len(envelope.Messages); sender == s.fogs[2] {
					envelope.Messages = slices.DeleteFunc(envelope.Messages, func(message *rpc.GroupMessage) bool {
						return message.GetSyncReply() != nil
					})
					ignoredCount += count - len(envelope.Messages)
				}
			}
			s.replaceReplicas(0, 1, 3)
			for range 3 {
				id := totalID{0, s.getOpenInterval()}
				if s.advanceIntervals(1); !s.isPublished(id) {
					t.Errorf("%s is not published at its deadline", id)
				}
			}
			if ignoredCount == 0 {
				t.Error("fog2 has ignored no Sync")
			}
		})
	})
}

// The leader loses its disk in the millisecond in which the last meter gets the ack that ends its key setup.
func TestMeterJoinsItsFirstTotalIfItsFogNodeFailsJustAfterKeySetup(t *testing.T) {
	runForSeeds(t, "empty disk", 10, func(t *testing.T, plan Plan) {
		plan.Timing, plan.MeterCounts, plan.IntervalCount, plan.HasScriptedFailure = longTiming, []int{12}, 1, true
		s := newTestSimulation(plan)
		var failAfterKeySetup func()
		failAfterKeySetup = func() {
			if slices.ContainsFunc(s.meters, func(m *meterNode) bool { return !m.isRunning || !m.machine.IsSetUp() }) {
				s.scheduleAt(s.now+time.Millisecond, failAfterKeySetup)
				return
			}
			s.applyFault(FogEmptyDisk, &s.fogs[0].process, s.getHealTime()-s.now)
		}
		s.scheduleAt(time.Second/2, failAfterKeySetup)
		requireAllPublished(t, s)
		if count := len(s.history.totals[totalID{0, firstInterval}].meters); count != 12 {
			t.Errorf("the first total has %d meters, expected 12", count)
		}
	})
}
