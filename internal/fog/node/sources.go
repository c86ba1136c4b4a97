package node

// Behind a NAT a meter is reached at the source of its datagrams. A poll may be a replay, so its source replaces
// none that is still in use, and is only tried after a timeout.

import "time"

// contact is the source of a datagram, and the time of its arrival.
type contact struct {
	path
	heardAt time.Duration
}

// sources is what one node knows of the paths to a meter behind a NAT. alternate may be the zero value.
type sources struct {
	primary, alternate contact
	// isSuperseded means that the meter has since shown another address than that of alternate.
	isSuperseded bool
}

// add records a datagram that may be a replay. A binding stays open for bindingTime.
func (s sources) add(added contact, bindingTime time.Duration) sources {
	if added.address == s.primary.address || !s.primary.isOpen(added.heardAt, bindingTime) {
		s.primary = added
	} else {
		s.alternate, s.isSuperseded = added, s.isSuperseded && added.address == s.alternate.address
	}
	return s
}

// confirm records a datagram that cannot be a replay.
func (s sources) confirm(confirmed contact) sources {
	if s.primary.address != confirmed.address {
		s.alternate = s.primary
	}
	return sources{primary: confirmed, alternate: s.alternate, isSuperseded: true}
}

func (c contact) isOpen(now, bindingTime time.Duration) bool {
	return c.address.IsValid() && now-c.heardAt < bindingTime
}

// selectContact returns the contact for a request that follows timeoutCount unanswered ones.
func (s sources) selectContact(timeoutCount int, now, bindingTime time.Duration) contact {
	period := 2
	if s.isSuperseded {
		period = 4
	}
	isAlternateDue := timeoutCount%period == period-1
	if s.alternate.isOpen(now, bindingTime) && (isAlternateDue || !s.primary.isOpen(now, bindingTime)) {
		return s.alternate
	}
	return s.primary
}

// selectNATPath returns false if the leader has not heard m behind a NAT. If the meter does not answer the default
// gateway, or its own gateway has failed, the path is that of its keepalive.
func (l *leader) selectNATPath(m meter) (_ path, found bool) {
	known, found := m.epoch.served.sources[m.slot]
	if !found {
		return path{}, false
	}
	state, now, bindingTime := m.getState(), l.node.timer.Now, l.timing.BindingTime()
	selected := known.selectContact(state.GetTimeoutCount(), now, bindingTime)
	if selected.gateway == l.gateway && l.findGateway(state.GetNextGatewayIndex()) != l.gateway {
		keepalive := m.epoch.keepalives[m.slot].selectContact(state.GetTimeoutCount(), now, bindingTime)
		if keepalive.isOpen(now, bindingTime) {
			return keepalive.path, true
		}
	}
	if selected.gateway != l.node.Node && !l.mesh.findDownlinkPeer(selected.gateway).IsReachable() {
		for _, keepalive := range []contact{m.epoch.keepalives[m.slot].primary, m.epoch.keepalives[m.slot].alternate} {
			if keepalive.gateway == l.node.Node && keepalive.isOpen(now, bindingTime) {
				return keepalive.path, true
			}
		}
	}
	return selected.path, true
}
