package replica

// A meter encrypts a reading once, under the epoch that a manifest, a generation or a report request
// has confirmed. The center may store a roster at any time after its last response to this node.
//
// Invariant: no datagram confirms the roster for an interval from GetFirstUnconfirmedInterval on.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// horizonMarginDivisor gives the part of an interval that allows for a lagging center node, and the part that
// allows for a delayed datagram or a fast meter clock.
const horizonMarginDivisor = 4

// RecordConfigCheck follows the center's response to an exchange that was sent at sentAt.
func (g *Neighborhood) RecordConfigCheck(sentAt time.Duration) {
	if g.HasCurrentConfig() {
		g.Config.CheckedAt = max(g.Config.CheckedAt, sentAt)
	}
}

// HasRecentConfigCheck reports whether the center has confirmed g.Config within about one period of the polls.
func (g *Neighborhood) HasRecentConfigCheck() bool {
	h := g.Host
	return !h.Center.IsUnreachable() && h.Timer.Now < g.Config.CheckedAt+h.Delays.IdlePeriod+h.Center.GetTimeout()
}

// GetFirstUnconfirmedInterval returns the first interval for which the center may have a roster that g.Config lacks.
func (g *Neighborhood) GetFirstUnconfirmedInterval() uint32 {
	timing, checkedAt := g.Host.Deployment.Timing, g.Host.Center.GetOrigin().Add(g.Config.CheckedAt)
	return timing.IntervalAt(checkedAt.Add(-timing.Interval/horizonMarginDivisor)) + roster.MinLead
}

// CanConfirmRoster reports whether a meter may rely on g.Config for the interval after its open one.
func (g *Neighborhood) CanConfirmRoster() bool {
	h, timing := g.Host, g.Mesh.Timing
	// The monotonic clock stops while the host is suspended, which looks like a step of the wall clock.
	now := h.Timer.Now + min(h.Center.GetSuspendedTime(), roster.MinLead*timing.Interval)
	arrivalTime := h.Center.GetOrigin().Add(now + timing.Interval/horizonMarginDivisor)
	return timing.IntervalAt(arrivalTime)+1 < g.GetFirstUnconfirmedInterval()
}

// GetGeneration returns the generation for an ack or a request about interval.
func (g *Neighborhood) GetGeneration(interval uint32) uint8 {
	generation := g.Config.SyncServer.Generation()
	if g.CanConfirmRoster() || interval+2 < g.GetFirstUnconfirmedInterval() {
		return generation
	}
	return generation ^ wire.UnconfirmedGenerationMask
}
