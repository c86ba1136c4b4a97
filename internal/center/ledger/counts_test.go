package ledger_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestStateOfANeighborhoodThatStaysBelowTheFloorIsBounded(t *testing.T) {
	const intervalCount = 8 * 96
	for _, reportedCount := range []int{1, 17} {
		c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
		c.LeadMesh(0, 0)
		initialEntryCount := len(c.Log)
		for interval := uint32(100); interval < 100+intervalCount; interval++ {
			c.SetClock(interval, 2*time.Minute)
			for range 2 {
				centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
					Fence: 1, Interval: interval, Epoch: 1, Reported: schemetest.NewSlotRange(0, reportedCount),
				}))
			}
			if c.Ledger().GetState().NeedsExpiry(c.Deployment.Timing, c.Now) {
				c.ExpireIntervals()
			}
		}
		var recordCount int
		schemetest.Must(0, c.Store.Scan([]byte{0x18}, []byte{0x19}, func(_, _ []byte) bool {
			recordCount++
			return true
		}))
		const expiredCount = intervalCount - deployment.DefaultRetainedIntervals
		actual := [...]int{
			len(c.GetGroup(0).Provisional), recordCount, int(c.Ledger().GetState().CountOutcomes()),
			len(c.Log) - initialEntryCount,
		}
		if expected := [...]int{
			deployment.DefaultRetainedIntervals, deployment.DefaultRetainedIntervals, expiredCount,
			intervalCount + expiredCount,
		}; actual != expected {
			t.Errorf("with %d meters: provisional totals, count records, outcomes and log entries are %v, expected %v",
				reportedCount, actual, expected)
		}
	}
}
