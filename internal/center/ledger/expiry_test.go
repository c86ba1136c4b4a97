package ledger_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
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

// countReports commits a count of reportedCount of 10 meters, through node 0.
func countReports(t *testing.T, c *centertest.Center, interval uint32, reportedCount int) {
	t.Helper()
	result := c.RunOperation(0, 0, &rpc.Count{
		Fence: c.GetMesh(0).Fence, Interval: interval, Epoch: 1, Reported: schemetest.NewSlotRange(0, reportedCount),
	})
	if result.Code != rpc.Code_CODE_OK {
		t.Fatalf("the count of interval %d has the result %v", interval, result)
	}
}

func TestMinorityAdvancesTheExpiryByOneForEachNewInterval(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	c.LeadMesh(0, 0, 1, 2)
	c.SetClock(9000, 2*time.Minute)
	for step := range uint32(deployment.DefaultRetainedIntervals + 1) {
		if count := c.ExpireIntervals(); count > 0 {
			t.Fatalf("%d intervals expired after %d intervals", count, step)
		}
		// A changed count, and one that a new leader repeats, are no further intervals.
		countReports(t, c, 5000+step, 1)
		countReports(t, c, 5000+step, 2)
		countReports(t, c, 5000, 1)
	}
	if count := c.ExpireIntervals(); count != 1 {
		t.Errorf("%d intervals expired after the retention, expected 1", count)
	}
}

func TestMinorityWithAWrongClockDoesNotOutrunTheMajority(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	c.LeadMesh(0, 0, 1, 2)
	c.SetClock(9000, 2*time.Minute)
	for step := range uint32(600) {
		countReports(t, c, 100+step, 6)
		countReports(t, c, 5000+2*step, 1)
		countReports(t, c, 5001+2*step, 1)
	}
	count := c.ExpireIntervals()
	c.SetClock(699, 0)
	pollCenter(c)
	if earliest := findEarliestChange(c, c.Now); count > 0 || earliest != 700+roster.MinLead {
		t.Errorf("%d intervals expired and the earliest change is %d, expected 0 and %d",
			count, earliest, 700+roster.MinLead)
	}
}

// A center node of cluster version 4 expires a total after 672 intervals of any length.
func TestFiveMinuteTotalsExpireAfterSevenDaysFromTheFinalizationOn(t *testing.T) {
	fleet, spec := centertest.NewFleet(), centertest.NewSpec(0, 10)
	fleet.Deployment.Timing.Interval, spec.ExpiryInterval = 5*time.Minute, 5000
	c := centertest.NewUnfinalizedFleetCenter(fleet, spec)
	c.LeadMesh(0, 0, 1, 2)
	expireAfter := func(interval uint32) (settledBefore uint32) {
		c.SetClock(interval, 2*time.Minute)
		countReports(t, c, interval, 6)
		c.ExpireIntervals()
		return c.GetGroup(0).State.SettledBefore
	}
	if actual := expireAfter(100 + 672); actual != 101 {
		t.Errorf("before the finalization, the intervals below %d have expired, expected 101", actual)
	}
	c.Now = c.Now.Add(time.Second)
	c.FinalizeUpgrade()
	if early, due := expireAfter(101+2015), expireAfter(101+2016); early != 101 || due != 102 {
		t.Errorf("after it, those below %d and then %d have expired, expected 101 and 102", early, due)
	}
}
