package address

// Behind a NAT a meter is reached at the source of its datagrams. A poll may be a replay, so its source replaces
// none that is still in use, and is only tried after a timeout.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
)

// contact is the source of a datagram, and the time of its arrival.
type contact struct {
	gateway.Path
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
	if added.Address == s.primary.Address || !s.primary.isOpen(added.heardAt, bindingTime) {
		s.primary = added
	} else {
		s.alternate, s.isSuperseded = added, s.isSuperseded && added.Address == s.alternate.Address
	}
	return s
}

// confirm records a datagram that cannot be a replay.
func (s sources) confirm(confirmed contact) sources {
	if s.primary.Address != confirmed.Address {
		s.alternate = s.primary
	}
	return sources{primary: confirmed, alternate: s.alternate, isSuperseded: true}
}

func (c contact) isOpen(now, bindingTime time.Duration) bool {
	return c.Address.IsValid() && now-c.heardAt < bindingTime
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

// getSources returns the sources of the epoch of m, by slot.
func (r *Router) getSources(m served.Meter) map[int]sources {
	bySlot := r.sources.Get(m.Served)
	if *bySlot == nil {
		*bySlot = map[int]sources{}
	}
	return *bySlot
}

// selectNATPath returns false if the leader has not heard m behind a NAT. If m does not answer the default
// gateway, or the gateway of its source has failed, the path is that of its keepalive.
func (r *Router) selectNATPath(m served.Meter) (_ gateway.Path, found bool) {
	if !r.mesh.HasNAT() {
		return gateway.Path{}, false
	}
	known, found := r.getSources(m)[m.Slot]
	if !found {
		return gateway.Path{}, false
	}
	state, now, bindingTime := m.GetState(), r.mesh.Timer.Now, r.mesh.Timing.BindingTime()
	keepalives := r.keepalives.getSources(m.Meter)
	selected := known.selectContact(state.GetTimeoutCount(), now, bindingTime)
	if selected.Gateway == r.defaultGateway && r.FindGateway(state.GetNextGatewayIndex()) != r.defaultGateway {
		keepalive := keepalives.selectContact(state.GetTimeoutCount(), now, bindingTime)
		if keepalive.isOpen(now, bindingTime) {
			return keepalive.Path, true
		}
	}
	if selected.Gateway != r.mesh.Node && !r.mesh.FindDownlinkPeer(selected.Gateway).IsReachable() {
		for _, keepalive := range []contact{keepalives.primary, keepalives.alternate} {
			if keepalive.Gateway == r.mesh.Node && keepalive.isOpen(now, bindingTime) {
				return keepalive.Path, true
			}
		}
	}
	return selected.Path, true
}
