package node

// A NAT admits datagrams only from the replicas to which a meter has recently sent. A holder therefore sends
// keepalives to the leader's successor, which could otherwise not ask for a share until the holder's next poll.
// See journal/nat-failover.md.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

type contact struct {
	path
	heardAt time.Duration
}

// recordKeepalive reports whether u is a keepalive, which needs no further handling.
func (n *Node) recordKeepalive(u uplink) (isKeepalive bool) {
	if u.header.Type != wire.TypePoll {
		return false
	}
	if poll, err := wire.ParsePoll(u.body); err != nil || !poll.IsKeepalive() {
		return false
	}
	if u.epoch.keepalives == nil {
		u.epoch.keepalives = map[int]contact{}
	}
	u.epoch.keepalives[u.slot] = contact{path: u.from, heardAt: n.now}
	return true
}

// applyKeepalives makes the holders reachable that this leader has heard only through a recent keepalive.
func (l *leader) applyKeepalives(s *servedEpoch) {
	if !l.collection.HasNAT || s.epoch.keepalives == nil {
		return
	}
	for _, slot := range s.Committee {
		m := s.getMeter(slot)
		keepalive, found := s.epoch.keepalives[slot]
		if found && l.node.now-keepalive.heardAt < l.timing.KeepalivePeriod()*5/4 && !m.getState().IsReachable() {
			l.recordSource(uplink{meter: m, from: keepalive.path})
			m.getState().Wake()
		}
	}
	s.epoch.keepalives = nil
}
