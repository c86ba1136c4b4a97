package simtest

import (
	"testing"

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
