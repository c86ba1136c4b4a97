package simtest

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// Half of the first neighborhood's holders lose their share responses. The second shares their collector.
func TestStalledNeighborhoodDelaysNoOtherOfItsMesh(t *testing.T) {
	t.Parallel()
	const intervalCount, meterCount = 30, 20
	link := namedLink{radio: Link{MaxDelay: time.Millisecond}}
	plan := link.newPlan(0, 2*intervalCount, meterCount, meterCount)
	plan.Timing.Interval, plan.Timing.Deadline = 2*time.Second, 1500*time.Millisecond
	plan.Timing.Cutoff = 800 * time.Millisecond
	plan.Burst, plan.LinkLimitTime, plan.SetupIntervalCount, plan.HasScriptedOutage = 200*time.Millisecond, 0, 15, true
	s := newTestSimulation(plan)
	first, lateCount := s.getFirstRosterInterval(), 0
	rewriteBodies(s, func(header wire.Header, body []byte) {
		if header.Type == wire.TypeShareResponse && header.Neighborhood == 0 && header.Slot < meterCount/2 {
			clear(body)
		}
	})
	result := s.catchViolation(func() {
		s.provisionCluster()
		for interval := first; interval < first+intervalCount; interval++ {
			if s.runUntil(s.getCloseTime(interval) + s.Timing.Deadline); !s.isPublished(totalID{1, interval}) {
				lateCount++
			}
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	knownbug.Expect(t, "stalled-neighbor-delays-totals", "totals are late", func() error {
		if lateCount > 0 {
			return fmt.Errorf("%d of %d totals are late, expected 0", lateCount, intervalCount)
		}
		return nil
	})
}
