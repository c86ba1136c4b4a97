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
func (n *Neighborhood) RecordConfigCheck(sentAt time.Duration) {
	if n.HasCurrentConfig() {
		n.Config.CheckedAt = max(n.Config.CheckedAt, sentAt)
	}
}

// HasRecentConfigCheck reports whether the center has confirmed n.Config within about one period of the polls.
func (n *Neighborhood) HasRecentConfigCheck() bool {
	h := n.Host
	return !h.Center.IsUnreachable() && h.Timer.Now < n.Config.CheckedAt+h.Delays.IdlePeriod+h.Center.GetTimeout()
}

// GetFirstUnconfirmedInterval returns the first interval for which the center may have a roster that n.Config lacks.
func (n *Neighborhood) GetFirstUnconfirmedInterval() uint32 {
	timing, checkedAt := n.Host.Deployment.Timing, n.Host.Center.GetOrigin().Add(n.Config.CheckedAt)
	return timing.IntervalAt(checkedAt.Add(-timing.Interval/horizonMarginDivisor)) + roster.MinLead
}

// CanConfirmRoster reports whether a meter may rely on n.Config for the interval after its open one.
func (n *Neighborhood) CanConfirmRoster() bool {
	h, timing := n.Host, n.Mesh.Timing
	// The monotonic clock stops while the host is suspended, which looks like a step of the wall clock.
	now := h.Timer.Now + min(h.Center.GetSuspendedTime(), roster.MinLead*timing.Interval)
	arrivalTime := h.Center.GetOrigin().Add(now + timing.Interval/horizonMarginDivisor)
	return timing.IntervalAt(arrivalTime)+1 < n.GetFirstUnconfirmedInterval()
}

// GetGeneration returns the generation for an ack or a request about interval.
func (n *Neighborhood) GetGeneration(interval uint32) uint8 {
	generation := n.Config.SyncServer.Generation()
	if n.CanConfirmRoster() || interval+2 < n.GetFirstUnconfirmedInterval() {
		return generation
	}
	return generation ^ wire.UnconfirmedGenerationMask
}
