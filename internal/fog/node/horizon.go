package node

// A meter encrypts a reading once, under the epoch that a manifest, a generation or a report request
// has confirmed. The center may store a roster at any time after its last response to this node.
//
// Invariant: no datagram confirms the roster for an interval from getHorizon on.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// horizonMarginDivisor gives the part of an interval that allows for a lagging center node, and the part that
// allows for a delayed datagram or a fast meter clock.
const horizonMarginDivisor = 4

// recordConfigCheck follows the center's response to an exchange that was sent at sentAt.
func (n *Node) recordConfigCheck(sentAt time.Duration) {
	if n.Deployment.Timing.IntervalAt(n.clock.origin.Add(n.now)) > n.computeHorizon(n.center.checkedAt) {
		n.center.outageEndedAt = n.now
	}
	n.center.wallOrigin, n.center.checkedAt = n.clock.wallOrigin, n.now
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

// getHorizon returns the first interval for which the center may have a roster that g.config lacks.
func (g *group) getHorizon() uint32 { return g.node.computeHorizon(g.config.checkedAt) }

func (n *Node) computeHorizon(checkedAt time.Duration) uint32 {
	timing := n.Deployment.Timing
	return timing.IntervalAt(n.clock.origin.Add(checkedAt-timing.Interval/horizonMarginDivisor)) + roster.MinLead
}

// updatePauses makes the totals of this node's last long outage of the center wait for the meters from which other
// replicas may have withheld the manifest. There are none if another leader has decided totals during that outage.
func (s *servedEpoch) updatePauses() {
	l, endedAt := s.leader, s.leader.node.center.outageEndedAt
	if endedAt == 0 || !l.collection.HasNAT {
		return
	}
	if l.since < endedAt+l.timing.Cutoff { // The previous leader may have been without the center until then.
		endedAt = max(endedAt, l.since)
	}
	s.PausedBefore = l.timing.IntervalAt(l.origin.Add(endedAt))
	overdue := s.PausedBefore - 2
	if e := s.group.config.findEpochInForce(overdue); e != nil && e.served != nil && e.served.leader == l {
		if t := e.served.totals[overdue]; t != nil && t.GetState() == collection.Sealed {
			s.sealedOutageInterval = overdue
		}
	}
	if s.group.state.IsDecided(overdue) && s.sealedOutageInterval != overdue {
		s.PausedBefore = 0
	}
}

// getCollectionEnd returns the interval after the last one of g whose reports may be requested.
func (l *leader) getCollectionEnd(g *group) uint32 { return min(l.openInterval, g.getHorizon()) }

// canConfirmRoster reports whether a meter may rely on g.config for the interval after its open one.
func (g *group) canConfirmRoster() bool {
	n, timing := g.node, g.mesh.timing
	// The monotonic clock stops while the host is suspended, which looks like a step of the wall clock.
	now := n.now + min(max(n.clock.wallOrigin.Sub(n.center.wallOrigin), 0), roster.MinLead*timing.Interval)
	return timing.IntervalAt(n.clock.origin.Add(now+timing.Interval/horizonMarginDivisor))+1 < g.getHorizon()
}

// getGeneration returns the generation for an ack or a request about interval.
func (g *group) getGeneration(interval uint32) uint8 {
	generation := g.config.syncServer.Generation()
	if g.canConfirmRoster() || interval+2 < g.getHorizon() {
		return generation
	}
	return generation ^ wire.UnconfirmedGenerationMask
}
