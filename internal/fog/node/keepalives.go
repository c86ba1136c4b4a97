package node

// A NAT admits datagrams only from the replicas to which a meter has recently sent. A holder therefore sends
// keepalives to the leader's successor, which could otherwise not ask for a share until the holder's next poll.
// The leader gets them too, for the case that only its own link fails. See journal/nat-failover.md.

import (
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// recordKeepalive reports whether u is a keepalive, which needs no further handling.
func (n *Node) recordKeepalive(u gateway.Uplink) (isKeepalive bool) {
	if u.Header.Type != wire.TypePoll {
		return false
	}
	if poll, err := wire.ParsePoll(u.Body); err != nil || !poll.IsKeepalive() {
		return false
	}
	mesh := n.findMesh(u.Neighborhood.Mesh.Number)
	getKeepalives(u.Epoch)[u.Slot] = getKeepalives(u.Epoch)[u.Slot].add(contact{u.From, n.host.Timer.Now},
		mesh.Timing.BindingTime())
	if l := mesh.leader; l != nil && !l.term.IsStale { // Otherwise updateTotals applies it.
		l.applyKeepalive(u.Meter)
	} else if l == nil {
		gateway.RelayWithHeartbeat(u)
	}
	return true
}

func (l *leader) applyKeepalives(s *servedEpoch) {
	for _, slot := range s.Committee {
		l.applyKeepalive(s.getMeter(slot))
	}
}

// applyKeepalive makes a holder reachable that this leader has heard only through a recent keepalive.
func (l *leader) applyKeepalive(m replica.Meter) {
	keepalives := getKeepalives(m.Epoch)[m.Slot]
	if !l.collection.HasNAT || getState(m).IsReachable() {
		return
	}
	for _, keepalive := range []contact{keepalives.primary, keepalives.alternate} {
		if keepalive.isOpen(l.mesh.Timer.Now, l.timing.BindingTime()) {
			l.recordSource(gateway.Uplink{Meter: m, Message: gateway.Message{From: keepalive.Path}})
			getState(m).Wake()
			l.expediteHolder(m)
		}
	}
}

// getKeepalives returns the sources of each slot's keepalives.
func getKeepalives(e *rostercache.Epoch) map[int]sources {
	if e.Keepalives == nil {
		e.Keepalives = map[int]sources{}
	}
	keepalives, _ := e.Keepalives.(map[int]sources)
	return keepalives
}
