package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// The replicas reach neither the center nor their substitutes, and go on answering the meters.
func TestMetersLeaveReplicasThatLackTheCenter(t *testing.T) {
	knownbug.Expect(t, "replicas-without-center-keep-meters", "is not published", func() error {
		plan := NewFaultFreePlan(0)
		plan.FogCount, plan.MeshCount = 6, 1
		return playEpochScript(plan, func(s *simulation) {
			for _, f := range s.fogs[:3] {
				f.disconnectFrom(centerEndpoints|0b111000, never)
			}
			s.advanceIntervals(12)
			s.requireCompleteTotals(firstInterval)
		})
	})
}

// Two substitutes run from the move on, and the meters know only the replica that fails a second later.
func TestTotalsAreTimelyAfterTheLossOfTheLastKnownReplica(t *testing.T) {
	knownbug.Expect(t, "last-known-replica-delays-totals", "after its close", func() error {
		s := newLossOfEveryReplica(natLink.newPlan(0, 10, 20), 2, time.Second)
		requireAllPublished(t, s)
		for _, id := range s.listTotalIDs(firstInterval + uint32(s.IntervalCount)) {
			delay := s.history.totals[id].settledAt - s.getCloseTime(id.interval)
			isAfterMove := s.Timing.CloseTime(id.interval).UnixMilli() > s.repairs.moves[0].UnixMs
			if isAfterMove && delay > s.Timing.Deadline {
				return fmt.Errorf("%s is published %s after its close", id, delay.Round(time.Second))
			}
		}
		return nil
	})
}
