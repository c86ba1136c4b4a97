package simtest

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// The restore lacks a move to fog3, fog4 and fog5, which alone hold the report of a dark meter.
func TestReceiptedReportSurvivesARestoreThatLacksItsReplicas(t *testing.T) {
	runForSeeds(t, "move", 2, func(t *testing.T, plan Plan) {
		plan.FogCount, plan.MeshCount, plan.MeterCounts = 6, 1, []int{12}
		plan.RestoreCount, plan.Mesh.NATTimeout = 1, plan.Timing.Cutoff*2/3
		runEpochScript(t, plan, func(s *simulation) {
			s.recovery.isScripted = true
			s.recovery.scheduleRestores()
			s.advanceIntervals(1)
			backup, home := s.recovery, s.operator.meshes[0].definition
			moved := proto.CloneOf(home)
			moved.Replicas = []uint32{3, 4, 5}
			s.commitRequest(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{moved}})
			s.advanceIntervals(3)

			id := totalID{0, s.getOpenInterval()}
			s.scheduleFault(MeterDark, s.now, s.getDeadlineAfter(2), 1, 2) // The total stays below its floor.
			for s.meters[0].readings[id.interval] == nil || s.meters[0].readings[id.interval].receiptedAt == 0 {
				if s.runNextEvent(never); s.now > s.getCloseTime(id.interval+1) {
					s.failf(NoFailure, "meter0 has no receipt for %s", id)
				}
			}
			s.scheduleFault(MeterDark, s.now, never/2, 0)
			s.recovery.destroyCenter(0, 10*time.Second)
			s.recovery.snapshot, s.recovery.snapshotIndex = backup.snapshot, backup.snapshotIndex
			s.recovery.entries = backup.entries
			s.recordChange(&rpc.ApplyRequest{Meshes: []*rpc.Mesh{home}})
			s.advanceIntervals(14)
			if !s.isPublished(id) || !slices.Contains(s.history.totals[id].meters, s.meters[0]) {
				s.failf(DurableReceipts, "%s is not published with the receipted report", id)
			}
		})
	})
}
