package node

// A NAT admits datagrams only from the replicas to which a meter has recently sent. A holder therefore sends
// keepalives to the leader's successor, which could otherwise not ask for a share until the holder's next poll.
// The leader gets them too, for the case that only its own link fails. See journal/nat-failover.md.

import (
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// recordKeepalive reports whether u is a keepalive, which needs no further handling.
func (n *Node) recordKeepalive(u uplink) (isKeepalive bool) {
	if u.header.Type != wire.TypePoll {
		return false
	}
	if poll, err := wire.ParsePoll(u.body); err != nil || !poll.IsKeepalive() {
		return false
	}
	if u.epoch.keepalives == nil {
		u.epoch.keepalives = map[int]sources{}
	}
	mesh := u.group.mesh
	u.epoch.keepalives[u.slot] = u.epoch.keepalives[u.slot].add(contact{u.from, n.timer.Now}, mesh.timing.BindingTime())
	if l := mesh.leader; l != nil && !l.areTotalsStale { // Otherwise updateTotals applies it.
		l.applyKeepalive(u.meter)
	} else if p := u.group.findUplinkPeer(); l == nil && p.IsReachable() {
		relay := newRelay(u.from.address, u.header, u.body)
		p.Send(&rpc.GroupMessage{Neighborhood: u.group.neighborhood, Kind: &rpc.GroupMessage_Uplink{Uplink: relay}})
	}
	return true
}

func (l *leader) applyKeepalives(s *servedEpoch) {
	for _, slot := range s.Committee {
		l.applyKeepalive(s.getMeter(slot))
	}
}

// applyKeepalive makes a holder reachable that this leader has heard only through a recent keepalive.
func (l *leader) applyKeepalive(m meter) {
	keepalives := m.epoch.keepalives[m.slot]
	if !l.collection.HasNAT || m.getState().IsReachable() {
		return
	}
	for _, keepalive := range []contact{keepalives.primary, keepalives.alternate} {
		if keepalive.isOpen(l.node.timer.Now, l.timing.BindingTime()) {
			l.recordSource(uplink{meter: m, from: keepalive.path})
			m.getState().Wake()
			l.expediteHolder(m)
		}
	}
}
