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

// getWitnessOrigin returns the origin of a clock that the center's may be corrected to: the meters' if this node has a
// sample of it, and otherwise its own. It returns the center's if they agree.
func (n *Neighborhood) getWitnessOrigin() time.Time {
	center, witness := n.Host.Center.GetOrigin(), n.Host.Center.GetWallOrigin()
	if term := n.Mesh.GetTerm(); term != nil && term.MeterClock != nil {
		if origin, found := term.MeterClock.GetTime(0); found {
			witness = origin
		}
	}
	if witness.Sub(center).Abs() <= n.Mesh.Timing.RadioTimeout() {
		return center
	}
	return witness
}

// findHorizon returns the first interval that the center may have changed, if the clock with origin is right.
func (n *Neighborhood) findHorizon(origin time.Time) uint32 {
	timing := n.Host.Deployment.Timing
	return timing.IntervalAt(origin.Add(n.Config.CheckedAt-timing.Interval/horizonMarginDivisor)) + roster.MinLead
}

// GetFirstUnconfirmedInterval returns the first interval for which the center may have a roster that n.Config lacks.
// Once the center's last response is old, its time may have been corrected since.
func (n *Neighborhood) GetFirstUnconfirmedInterval() uint32 {
	horizon := n.findHorizon(n.Host.Center.GetOrigin())
	if n.CanConfirmRoster() {
		return horizon
	}
	return min(horizon, n.findHorizon(n.getWitnessOrigin()))
}

// CanConfirmRoster reports whether a meter may rely on n.Config for the interval after its open one.
func (n *Neighborhood) CanConfirmRoster() bool {
	h, timing := n.Host, n.Mesh.Timing
	// The monotonic clock stops while the host is suspended, which looks like a step of the wall clock.
	now := h.Timer.Now + min(h.Center.GetSuspendedTime(), roster.MinLead*timing.Interval)
	arrivalAt := now + timing.Interval/horizonMarginDivisor
	if arrivalAt-n.Config.CheckedAt+timing.Interval/horizonMarginDivisor <= (roster.MinLead-2)*timing.Interval {
		return true // That holds on any clock.
	}
	isBeforeHorizon := func(origin time.Time) bool {
		return timing.IntervalAt(origin.Add(arrivalAt))+1 < n.findHorizon(origin)
	}
	return isBeforeHorizon(h.Center.GetOrigin()) && isBeforeHorizon(n.getWitnessOrigin())
}

// GetGeneration returns the generation for an ack or a request about interval.
func (n *Neighborhood) GetGeneration(interval uint32) uint8 {
	generation := n.Config.SyncServer.Generation()
	if n.CanConfirmRoster() || interval+2 < n.GetFirstUnconfirmedInterval() {
		return generation
	}
	return generation ^ wire.UnconfirmedGenerationMask
}
