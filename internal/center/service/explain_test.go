package service_test

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestExplainCallsNoIntervalOutsideALifetimePending(t *testing.T) {
	c, spec := newServingCenter(10), centertest.NewSpec(0, 0)
	spec.Epoch, spec.Version, spec.IssuedInterval, spec.FirstInterval, spec.ExpiryInterval = 2, 2, 101, 110, 111
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}))
	for _, step := range []struct {
		closedInterval, interval uint32
		expected                 string
	}{
		{100, 99, "absent not_started true"},
		{100, 109, "pending open false"},
		{100, 110, "absent closed false"}, // The closure can still be canceled.
		{109, 110, "absent closed true"},
		{109, 500, "absent closed true"},
	} {
		c.SetClock(step.closedInterval, 0)
		response := schemetest.Must(c.Explain(c.Store, "n0", step.interval, c.Now))
		if actual := fmt.Sprint(response.Status, " ", response.Reason, " ", response.Final); actual != step.expected {
			t.Errorf("%+v: the explanation is %q", step, actual)
		}
	}
}

func TestExplainNamesEveryHolderThatARecoveryNeeds(t *testing.T) {
	c := newServingCenter(12)
	freeze, _ := c.BuildInterval(0, 0, 100, schemetest.NewSlotRange(0, 12))
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	expected := fmt.Sprintf("%d of the 12 holders must answer.", c.ReadLatestRoster(0).Threshold+1)
	if detail := schemetest.Must(c.Explain(c.Store, "n0", 100, c.Now)).Detail; !strings.Contains(detail, expected) {
		t.Errorf("the detail is %q, expected %q", detail, expected)
	}
}
