package node

// Only a datagram that cannot be a replay moves a meter's stored address: a new report, the first answer
// to a request, or an announcement that is newer than all before it. See journal/address-changes.md.

import (
	"iter"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// iterateActiveAliases is IterateAliases without the other epochs of which a leader has no total.
func iterateActiveAliases(m replica.Meter) iter.Seq[replica.Meter] {
	isOtherActive := func(e *rostercache.Epoch) bool {
		return e != m.Epoch &&
			(len(getServed(e).Totals) > 0 || getServed(e).leader.findDiagnosis(m.Neighborhood, e) != nil)
	}
	if !slices.ContainsFunc(m.Neighborhood.Config.Epochs, isOtherActive) {
		return func(yield func(replica.Meter) bool) { yield(m) }
	}
	return m.IterateAliases
}

// recordSource records the source of u, before any reply to it.
func (l *leader) recordSource(u gateway.Uplink) {
	for active := range iterateActiveAliases(u.Meter) { // The disks may have lost the address in one epoch only.
		if getState(active).GetCollector() == nil {
			active.StoreFirstAddress(u.From.Address)
			for alias := range u.IterateAliases {
				getState(alias).Locate()
			}
		}
	}
	if l.collection.HasNAT {
		for alias := range iterateActiveAliases(u.Meter) {
			known := getServed(alias.Epoch).sources
			known[alias.Slot] = known[alias.Slot].add(contact{u.From, l.mesh.Timer.Now}, l.timing.BindingTime())
		}
	}
}

// isStoredAddress is always true behind a NAT, where a meter is reached at the source of its datagrams.
func (l *leader) isStoredAddress(m replica.Meter, address netip.AddrPort) bool {
	return l.collection.HasNAT || m.GetStoredAddress().AddrPort == address
}

// confirmAddress follows a datagram that cannot be a replay. version is the time of an announcement, or 0.
func (l *leader) confirmAddress(u gateway.Uplink, version uint32) {
	if l.collection.HasNAT {
		for alias := range iterateActiveAliases(u.Meter) {
			known := getServed(alias.Epoch).sources
			known[alias.Slot] = known[alias.Slot].confirm(contact{u.From, l.mesh.Timer.Now})
		}
	}
	hasMoved := !l.isStoredAddress(u.Meter, u.From.Address)
	if hasMoved || version > 0 {
		u.StoreAddress(store.Address{AddrPort: u.From.Address, Version: version})
	}
	if hasMoved {
		l.scheduleAddressBackup()
		for alias := range u.IterateAliases {
			getState(alias).HandleMove()
		}
	}
}

// handleAnnouncement keeps the time of the newest announcement as the version of the address, so that every replica can
// refuse a replay. A time far in the future would block the announcements that follow the correction of that clock.
// The center's time counts too, because an outdated sample of the meters' time is replaced only at their new addresses.
func (l *leader) handleAnnouncement(u gateway.Uplink, sentAt time.Time) (isFresh bool) {
	origin := sentAt.Add(-l.mesh.Timer.Now)
	isFresh = sentAt.Unix() > int64(u.GetStoredAddress().Version) &&
		min(origin.Sub(l.origin), origin.Sub(l.mesh.Center.GetOrigin()).Abs()) < l.timing.Deadline
	if isFresh {
		l.confirmAddress(u, uint32(sentAt.Unix()))
	}
	return isFresh
}

// wakeMeter tells the collection and the recoveries that the sender of u can be asked.
func (l *leader) wakeMeter(u gateway.Uplink, isFresh bool) {
	for alias := range iterateActiveAliases(u.Meter) {
		state := getState(alias)
		wasReachable := state.IsAnswering()
		if alias.Epoch == u.Epoch {
			state.HandleDatagram(wire.Overhead+len(u.Body), isFresh)
		} else {
			state.Wake()
		}
		// A holder that syncs has kept the request, and another would only delay the sync's replies.
		if !wasReachable && u.Header.Type != wire.TypeSyncRequest {
			l.expediteHolder(alias)
		}
	}
}

// selectPath returns the path for the next datagram to m, whose address is known.
func (l *leader) selectPath(m replica.Meter) gateway.Path {
	if source, found := l.selectNATPath(m); found {
		return source
	}
	return gateway.Path{Address: m.GetStoredAddress().AddrPort,
		Gateway: l.findGateway(getState(m).GetNextGatewayIndex())}
}

// send sends a datagram to a reachable meter.
func (l *leader) send(m replica.Meter, datagramType wire.Type, body []byte) {
	l.node.gateway.Send(m, l.selectPath(m), m.MakeHeader(datagramType), body)
}
