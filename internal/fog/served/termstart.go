package served

import (
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// DescribeTermStart lets the center shorten a hold that its wrong clocks have set. It returns nil unless
// interval of n is held, and the meters' clocks have been sampled.
func (m *Mesh) DescribeTermStart(n *replica.Neighborhood, interval uint32) *rpc.TermStart {
	if interval >= n.HeldBefore || !m.Collection.Clock.HasAllSamples() {
		return nil
	}
	age := m.Timer.Now - m.Term.StartedAt
	age -= age / 1000 // That covers the drift of a monotonic clock.
	stated, _ := m.Collection.Clock.GetTime(m.Timer.Now - age)
	return &rpc.TermStart{MeterUnixMs: stated.UnixMilli(), AgeMs: age.Milliseconds()}
}
