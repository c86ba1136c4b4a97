package simtest

import (
	"context"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// A change is stamped while the fog lacks the center, and commits after the fog has confirmed the old epoch again.
// See journal/bugs/roster-delivery/stale-change-loses-total.md.
func TestChangeWithAnOutdatedTimeLosesNoTotal(t *testing.T) {
	t.Parallel()
	plan := NewFaultFreePlan(0)
	plan.MeterCounts, plan.MeshCount = []int{9}, 1
	err := playEpochScript(plan, func(s *simulation) {
		center, endAt := s.centers[0], s.getDeadlineAfter(12)
		for _, f := range s.fogs {
			f.disconnectFrom(centerEndpoints, endAt)
		}
		s.advanceIntervals(4)
		request, stampedAt, interval := s.buildChange(RotateEpoch), center.clock.Now(), s.getOpenInterval()+4
		s.runUntil(endAt)
		hasSent := func(m *meterNode) bool {
			return m.readings[interval] != nil && m.readings[interval].report != nil
		}
		for !slices.ContainsFunc(s.meters, hasSent) && s.now < endAt+s.Timing.Interval {
			s.runUntil(s.now + time.Millisecond)
		}
		propose := func(_ context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
			entry := center.service.Ledger().EncodeCommand(command, stampedAt)
			return &ledger.Result{}, center.raft.Propose(entry, func(applied any, err error) {
				if _, rejection := ledger.UnwrapResult(applied); err == nil && rejection == nil {
					s.scheduleAfter(0, func() { s.recordChange(request) })
				}
			})
		}
		s.operator.lastUploadID++
		requireValue(center.service.ApplyChange(t.Context(), propose, request, s.operator.lastUploadID))
		center.flushOutput()
		s.advanceIntervals(6)
		s.requireCompleteTotals(s.getOpenInterval() - 2)
	})
	if err != nil {
		t.Fatal(err)
	}
}
