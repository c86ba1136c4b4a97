package center

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestChangeOfTheHistoryPolicyDoesNotUndoAConcurrentOne(t *testing.T) {
	c := newPublishingCluster(t)
	operator := admin.NewClient(&config.Operator{
		TLS:     pkitest.IssueFiles(t, c.ca, pki.Identity{Role: pki.RoleOperator}),
		Centers: []string{c.configs[0].RPCListen}, Deployment: c.Deployment,
	}, time.Minute)
	defer operator.Close()
	planChange := func(modify func(*rpc.HistoryPolicy)) *admin.PolicyChange {
		change, _, err := operator.PlanHistoryPolicy(t.Context(), func(policy *rpc.HistoryPolicy) error {
			modify(policy)
			return nil
		})
		return schemetest.Must(change, err)
	}
	outdated := planChange(func(policy *rpc.HistoryPolicy) { policy.MeterListRetention = 5000 })
	applied := planChange(func(policy *rpc.HistoryPolicy) { policy.OutcomeRetention = 9000 })
	for range 2 { // The second call repeats one whose response was lost.
		schemetest.Must(0, operator.ApplyHistoryPolicy(t.Context(), applied))
	}
	if err := operator.ApplyHistoryPolicy(t.Context(), outdated); err == nil ||
		!strings.Contains(err.Error(), "another command") {
		t.Errorf("the outdated change returned %v, expected a conflict", err)
	}
	if policy := planChange(func(*rpc.HistoryPolicy) {}).Previous; !proto.Equal(policy, applied.Next) {
		t.Errorf("the policy is %v, expected %v", policy, applied.Next)
	}
}
