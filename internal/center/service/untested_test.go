package service_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// The previous release ignores the field, and all nodes must compute the same ledger until the finalization.
func TestCountThatAwaitsTestsWithholdsFromVersion6On(t *testing.T) {
	for version, expected := range map[clusterversion.Version]outcome.Reason{
		clusterversion.V5: outcome.ReasonCollecting, clusterversion.V6: outcome.ReasonUntested,
	} {
		c := centertest.NewCenterAtVersion(version, centertest.NewFleet(), centertest.NewSpec(0, 10))
		c.LeadMesh(0, 0, 1, 2)
		c.SetClock(100, 2*time.Minute)
		centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
			Fence: c.GetMesh(0).Fence, Interval: 100, Epoch: 1, Reported: slotset.NewFull(10), AwaitsTests: true,
		}))
		explained := schemetest.Must(c.Explain(c.Store, "n0", 100, c.Now))
		pendingReason, _, err := c.DescribePending(c.Store, 0, 100, c.Now)
		if isWithheld := explained.Status == outcome.Withheld.String(); err != nil || pendingReason != expected ||
			explained.Reason != expected.String() || isWithheld != (version == clusterversion.V6) {
			t.Errorf("under version %d the total is %v, pending as %s (%v), expected the reason %s",
				version, explained, pendingReason, err, expected)
		}
	}
}
