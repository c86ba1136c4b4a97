package service_test

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestRosterWithOtherKeysOfAnEarlierSerialIsRefused(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	change := &rpc.ApplyRequest{
		Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(0, 0, 1, 2)},
		Rosters:       [][]byte{c.SignRoster(centertest.NewSpec(0, 10))},
	}
	c.Deployment.PreviousCenterKeys = make([]deployment.PreviousCenterKeys, 1)
	if _, err := c.CommitChange(change); err == nil || !strings.Contains(err.Error(), "other center keys of serial 0") {
		t.Errorf("the error is %v, expected a refusal of the keys", err)
	}
}
