package service_test

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestLocateMeterFindsAnEnrollmentWithAScheduledEnd(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 40), centertest.NewSpec(1, 40),
		centertest.NewSpec(2, 40))
	mover := centertest.NewMember("n0-m0")
	for source := range uint32(2) {
		interval := 105 + 10*source
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{
			c.SignAmendment(c.ReadLatestRoster(source),
				roster.Amendment{Interval: interval, Remove: []string{mover.ID}}),
			c.SignAmendment(c.ReadLatestRoster(source+1),
				roster.Amendment{Interval: interval, Add: []roster.Member{mover}}),
		}}))
	}
	for source := range uint32(2) {
		result := c.RunOperation(2, source, &rpc.LocateMeter{MeterKey: mover.Key[:]})
		if route, err := roster.ParseRoute(result.Route); err != nil || route.Neighborhood != source+1 {
			t.Errorf("neighborhood %d forwards to %+v (error: %v), expected %d", source, route, err, source+1)
		}
	}
}
