package service_test

import (
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestNodeWithoutTheRotatedKeysRefusesTheRosterAndStops(t *testing.T) {
	current := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	first := current.Deployment.GetCenterKeys()
	current.Deployment.PreviousCenterKeys = []deployment.PreviousCenterKeys{{SigningKey: first.Signing}}
	spec := centertest.NewSpec(0, 10)
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, spec.FirstInterval+10
	change := &rpc.ApplyRequest{Rosters: [][]byte{current.SignRoster(spec)}}
	outdated := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	schemetest.Must(current.CommitChange(change))

	_, proposeErr := outdated.CommitChange(change)
	_, applyErr := outdated.Ledger().Apply(outdated.Store, uint64(len(current.Log)), current.Log[len(current.Log)-1])
	for step, err := range map[string]error{
		"propose": proposeErr, "apply": applyErr, "reload": outdated.Ledger().Reload(current.Store),
	} {
		if err == nil || !strings.Contains(err.Error(), "lacks the center's keys of serial 1") {
			t.Errorf("%s: error is %v, expected it to name the missing keys", step, err)
		}
	}
}

// A restore has lost the roster with the new keys.
func TestNoTotalIsSignedWithARevokedKey(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	c.LeadMesh(0, 0)
	c.SetClock(100, time.Minute)
	freeze, publish := c.BuildInterval(0, 0, 100, schemetest.NewSlotRange(0, 5))
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	rotateCenterKeys(c)
	c.Deployment.PreviousCenterKeys[0].RevokedAt = c.Deployment.Timing.StartTime(99)
	centertest.RequireOK(c.RunOperation(0, 0, publish))
	if err := schemetest.Must(ledger.ReadRecord(c.Store, 0, 100)).Verify(c.Deployment, "n0"); err != nil {
		t.Error(err)
	}
}
