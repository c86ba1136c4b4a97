package service_test

import (
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestExplainDoubtsOnlyTheMetersThatTheEpochHasNeverHad(t *testing.T) {
	c := newServingCenter(10)
	c.PublishInterval(0, 0, 100, schemetest.NewSlotRange(0, 9))
	c.SetClock(101, 3*time.Minute)
	centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
		Fence: c.GetMesh(0).Fence, Interval: 101, Epoch: 1, Reported: schemetest.NewSlotRange(0, 7),
	}))
	remedy := schemetest.Must(c.Explain(c.Store, "n0", 101, c.Now)).Remedy
	if !strings.Contains(remedy, `since their epoch began: 1, such as "n0-m9"`) {
		t.Errorf("the remedy is %q, expected it to name n0-m9 alone", remedy)
	}
}
