package center

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

func TestRosterFromTheFutureIsRefused(t *testing.T) {
	c := newPublishingCluster(t)
	spec, now := centertest.NewSpec(0, 20), c.Deployment.Timing.IntervalAt(c.newHost().Now())
	spec.Epoch, spec.Version, spec.FirstInterval, spec.ExpiryInterval = 2, 2, now+800, now+900
	spec.IssuedInterval = now + 700
	_, err := retryUnavailable(t, func() (*rpc.ApplyResponse, error) {
		return rpcgrpc.ApplyParts(t.Context(), c.admins[0], &rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}})
	})
	if err == nil || !strings.Contains(err.Error(), "correct the authority's clock") {
		t.Errorf("the error is %v, expected a refusal of the issue time", err)
	}
}
