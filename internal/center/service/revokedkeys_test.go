package service_test

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestRosterWithRevokedCenterKeysIsAcceptedOnlyWithItsSuccessor(t *testing.T) {
	c, spec := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20)), centertest.NewSpec(0, 20)
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, 105
	outdated := c.SignRoster(spec)
	rotateCenterKeys(c)
	c.Deployment.PreviousCenterKeys[0].RevokedAt = c.Now
	_, err := c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{outdated}})
	if !strings.Contains(fmt.Sprint(err), "revoked center keys of serial 0") {
		t.Errorf("error is %v, expected a refusal of the revoked keys", err)
	}
	spec.Epoch, spec.Version, spec.FirstInterval = 3, 3, 106
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{outdated, c.SignRoster(spec)}}))
}
