package linkmode

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// GetRouteWaitEnd returns the cutoff of the second close after a change of every replica, or a past time. Until a
// live meter has found the route, it drops the leader's requests and reaches no replica, as a dark one does.
func (p *Policy) GetRouteWaitEnd(t Total) time.Duration {
	since := t.GetEpoch().replicas.GetOldestReplicaSince()
	// An interval in the future comes from a wrong clock.
	if since == 0 || since > p.mesh.GetIntervalAt(p.mesh.GetTime())+1 {
		return wakeup.MinTime
	}
	return p.mesh.GetCloseTime(since+1) + p.timing.Cutoff
}
