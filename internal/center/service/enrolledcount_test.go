package service_test

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestEnrolledCountOutlivesTheRosterInMemory(t *testing.T) {
	const first = centertest.FirstInterval
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	amendment := c.SignAmendment(c.ReadLatestRoster(0),
		roster.Amendment{Interval: first + 5, Remove: []string{"n0-m4"}})
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{amendment}}))
	for epoch := range uint16(2) {
		next := centertest.NewSpec(0, 30)
		next.Epoch, next.Version, next.FirstInterval = 2+epoch, 3+epoch, first+8+uint32(epoch)
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(next)}}))
	}
	c.LeadMesh(0, 0, 1, 2)
	for interval := uint32(first); interval < first+10; interval++ {
		c.SetClock(interval, 0)
		c.PublishInterval(0, 0, interval, c.GetGroup(0).FindRoster(interval).Enrolled(interval))
	}
	if c.GetGroup(0).FindRoster(first) != nil {
		t.Fatal("the first roster is still in memory")
	}
	for offset, expected := range []uint32{20, 20, 20, 20, 20, 19, 19} {
		if _, actual, err := c.DescribePending(c.Store, 0, first+uint32(offset), c.Now); actual != expected {
			t.Errorf("interval %d has %d meters with error %v, expected %d", offset, actual, err, expected)
		}
	}
}
