package node

// A meter encrypts a reading once, under the epoch that a manifest, a generation or a report request
// has confirmed. The center may store a roster at any time after its last response to this node.
//
// Invariant: no datagram confirms the roster for an interval from getHorizon on.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// horizonMarginDivisor gives the part of an interval that allows for a lagging center node, and the part that
// allows for a delayed datagram or a fast meter clock.
const horizonMarginDivisor = 4

// recordConfigCheck follows the center's response to an exchange that was sent at sentAt.
func (n *Node) recordConfigCheck(sentAt time.Duration) {
	for _, m := range n.meshes {
		for _, g := range m.groups {
			if g.hasCurrentConfig() {
				g.config.checkedAt = max(g.config.checkedAt, sentAt)
			}
			if l := m.leader; l != nil && g.config != nil && g.config.collectedBefore < l.getCollectionEnd(g) {
				l.areTotalsStale = true
			}
		}
	}
}

// hasRecentConfigCheck reports whether the center has confirmed g.config within about one period of the polls.
func (g *group) hasRecentConfigCheck() bool {
	n := g.node
	return !n.center.IsUnreachable() && n.timer.Now < g.config.checkedAt+n.delays.IdlePeriod+n.center.GetTimeout()
}

// getHorizon returns the first interval for which the center may have a roster that g.config lacks.
func (g *group) getHorizon() uint32 {
	timing, checkedAt := g.node.Deployment.Timing, g.node.center.GetOrigin().Add(g.config.checkedAt)
	return timing.IntervalAt(checkedAt.Add(-timing.Interval/horizonMarginDivisor)) + roster.MinLead
}

// getCollectionEnd returns the interval after the last one of g whose reports may be requested.
func (l *leader) getCollectionEnd(g *group) uint32 { return min(l.openInterval, g.getHorizon()) }

// canConfirmRoster reports whether a meter may rely on g.config for the interval after its open one.
func (g *group) canConfirmRoster() bool {
	n, timing := g.node, g.mesh.timing
	// The monotonic clock stops while the host is suspended, which looks like a step of the wall clock.
	now := n.timer.Now + min(n.center.GetSuspendedTime(), roster.MinLead*timing.Interval)
	return timing.IntervalAt(n.center.GetOrigin().Add(now+timing.Interval/horizonMarginDivisor))+1 < g.getHorizon()
}

// getGeneration returns the generation for an ack or a request about interval.
func (g *group) getGeneration(interval uint32) uint8 {
	generation := g.config.syncServer.Generation()
	if g.canConfirmRoster() || interval+2 < g.getHorizon() {
		return generation
	}
	return generation ^ wire.UnconfirmedGenerationMask
}
