package privacytest

import (
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// withholdAsFollower succeeds if a replica that does not lead destroys a frozen total, by
// sending the aggregate of another set as a conclusive result.
func withholdAsFollower(*fixture) (*int64, int64) {
	const leader, follower, interval = 0, 1, centertest.FirstInterval
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	c.LeadMesh(0, leader, follower)
	c.SetClock(interval, 0)
	freeze, _ := c.BuildInterval(leader, 0, interval, schemetest.NewSlotRange(0, 10))
	centertest.RequireOK(c.RunOperation(leader, 0, freeze))
	_, wrong := c.BuildInterval(follower, 0, interval, schemetest.NewSlotRange(0, 9))
	result := c.RunOperation(follower, 0, &rpc.Publish{
		Interval: interval, Unmasked: wrong.Unmasked, Conclusive: true, Fence: freeze.Fence,
	})
	return reportSuccess(result.State.IsSettled(interval))
}
