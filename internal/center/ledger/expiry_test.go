package ledger_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

func TestSilentNeighborhoodExpiresOnlyWithHalfOfTheFleet(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5), centertest.NewSpec(1, 5), centertest.NewSpec(2, 5))
	c.SetClock(772, 2*time.Minute)
	for neighborhood := range uint32(2) {
		c.LeadMesh(neighborhood, neighborhood, neighborhood+1)
		c.PublishInterval(neighborhood, neighborhood, 772, schemetest.NewSlotRange(0, 5))
		c.ExpireIntervals()
		if actual := c.GetGroup(2).State.IsSettled(100); actual != (neighborhood == 1) {
			t.Errorf("with %d of 3 neighborhoods at interval 772, the expiry of interval 100 is %t",
				neighborhood+1, actual)
		}
	}
}
