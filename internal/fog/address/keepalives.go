package address

// A NAT admits datagrams only from the replicas to which a meter has recently sent. A holder therefore sends
// keepalives to the leader's successor, which could otherwise not ask for a share until the holder's next poll.
// The leader gets them too, for the case that only its own link fails. See journal/nat-failover.md.

import (
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Keepalives holds the sources of the keepalives of one mesh. A replica records them whether or not it leads. The zero
// Keepalives is empty.
type Keepalives struct {
	// byEpoch holds, for each version of a roster, those of each slot.
	byEpoch map[*rostercache.Epoch]map[int]sources
}

// IsKeepalive reports whether message is a keepalive, which gets no reply.
func IsKeepalive(message gateway.Message) bool {
	if message.Header.Type != wire.TypePoll {
		return false
	}
	poll, err := wire.ParsePoll(message.Body)
	return err == nil && poll.IsKeepalive()
}

// Add records the source of the keepalive u.
func (k *Keepalives) Add(u gateway.Uplink) {
	mesh := u.Neighborhood.Mesh
	if k.byEpoch[u.Epoch] == nil {
		k.discardOldVersions(mesh)
		k.byEpoch[u.Epoch] = map[int]sources{}
	}
	k.byEpoch[u.Epoch][u.Slot] = k.getSources(u.Meter).add(contact{u.From, mesh.Timer.Now}, mesh.Timing.BindingTime())
}

func (k *Keepalives) discardOldVersions(mesh *replica.Mesh) {
	previous := k.byEpoch
	k.byEpoch = map[*rostercache.Epoch]map[int]sources{}
	for _, n := range mesh.Neighborhoods {
		for index := 0; n.Config != nil && index < len(n.Config.Epochs); index++ {
			k.byEpoch[n.Config.Epochs[index]] = previous[n.Config.Epochs[index]]
		}
	}
}

func (k *Keepalives) getSources(m replica.Meter) sources { return k.byEpoch[m.Epoch][m.Slot] }

// ApplyKeepalives is ApplyKeepalive for each holder of s.
func (r *Router) ApplyKeepalives(s *served.Epoch) {
	for _, slot := range s.Committee {
		r.ApplyKeepalive(s.GetMember(slot))
	}
}

// ApplyKeepalive makes a holder reachable that this leader has heard only through a recent keepalive.
func (r *Router) ApplyKeepalive(m served.Meter) {
	keepalives := r.keepalives.getSources(m.Meter)
	if !r.mesh.HasNAT() || m.GetState().IsReachable() {
		return
	}
	for _, keepalive := range []contact{keepalives.primary, keepalives.alternate} {
		if keepalive.isOpen(r.mesh.Timer.Now, r.mesh.Timing.BindingTime()) {
			r.RecordSource(served.Uplink{Meter: m, Message: gateway.Message{From: keepalive.Path}})
			m.GetState().RecordActivity()
			m.ExpediteShareRequests()
		}
	}
}
