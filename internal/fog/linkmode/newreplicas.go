package linkmode

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// GetRouteWaitEnd returns the cutoff of the second close after a change or loss of every known replica, or a past
// time. Until a live meter has found the route, it drops the leader's requests and reaches no replica, like a dark one.
func (p *Policy) GetRouteWaitEnd(t Total) time.Duration {
	since := t.GetEpoch().replicas.GetUnknownSince()
	// An interval in the future comes from a wrong clock.
	if since == 0 || since > p.mesh.GetIntervalAt(p.mesh.GetTime())+1 {
		return wakeup.MinTime
	}
	return p.mesh.GetCloseTime(since+1) + p.timing.Cutoff
}
