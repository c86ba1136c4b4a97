package served

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Meter is a meter of an epoch that this node serves.
type Meter struct {
	replica.Meter
	Served *Epoch
}

// Uplink is an authenticated datagram to the leader.
type Uplink struct {
	Meter
	gateway.Message
}

// GetState returns what the collection knows of m, or nil if its slot is newer than this node's roster.
func (m Meter) GetState() *collection.Meter { return m.Served.GetMeter(m.Slot) }

// FindTotal returns the unsettled total of interval in which m is enrolled, or nil.
func (m Meter) FindTotal(interval uint32) *total.Total {
	if t := m.Served.FindTotal(interval); t != nil && m.Epoch.Roster.IsEnrolled(m.Slot, interval) {
		return t.Total
	}
	return nil
}

// MakeDatagram returns a datagram to m with this node's own tag, or nil if it has no key for m.
func (m Meter) MakeDatagram(datagramType wire.Type, body []byte) []byte {
	key := m.Served.Mesh.Keys.GetLinkKey(m.Epoch, m.Slot)
	if key == nil {
		return nil
	}
	return wire.AppendTag(append(wire.AppendHeader(nil, m.MakeHeader(datagramType)), body...), key)
}

// IterateAliases is that of replica.Meter. It requires that the Term is not stale.
func (m Meter) IterateAliases(yield func(Meter) bool) {
	for alias := range m.Meter.IterateAliases {
		if !yield(m.Served.Mesh.GetMeter(alias)) {
			return
		}
	}
}

// IterateActiveAliases yields only m while no other epoch of its neighborhood has a total or a diagnosis, and is
// otherwise IterateAliases. That avoids a search of each roster for each datagram.
func (m Meter) IterateActiveAliases(yield func(Meter) bool) {
	for _, e := range m.Neighborhood.Config.Epochs {
		if e == m.Epoch {
			continue
		} else if other := m.Served.Mesh.GetEpoch(e); len(other.Totals) > 0 || other.HasDiagnosis {
			m.IterateAliases(yield)
			return
		}
	}
	yield(m)
}

// RecordActivity tells the collection and the recoveries that the sender of u can be asked. isFresh means that u
// cannot be a replay.
func (u Uplink) RecordActivity(isFresh bool) {
	for alias := range u.IterateActiveAliases {
		state := alias.GetState()
		wasReachable := state.IsAnswering()
		if alias.Epoch == u.Epoch {
			state.HandleDatagram(wire.Overhead+len(u.Body), isFresh)
		} else {
			state.RecordActivity()
		}
		// A holder that syncs has kept the share request, and another one would only delay the sync's replies.
		if !wasReachable && u.Header.Type != wire.TypeSyncRequest {
			alias.ExpediteShareRequests()
		}
	}
}

// ExpediteShareRequests lets the waiting recoveries ask m at once, if it is a holder.
func (m Meter) ExpediteShareRequests() {
	if holder := slices.Index(m.Epoch.Roster.Committee, m.Slot); holder >= 0 {
		for _, t := range m.Served.Totals {
			if t.IsRecovering() {
				t.GetRecovery().Expedite(holder)
			} else if inquiry := t.GetInquiry(); inquiry != nil {
				inquiry.Expedite(holder)
			}
		}
	}
}
