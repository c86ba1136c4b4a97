package node

// Only a datagram that cannot be a replay moves a meter's stored address: a new report, the first answer
// to a request, or an announcement that is newer than all before it. See journal/address-changes.md.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func (m meter) getAddressKey() store.TableKey {
	return m.epoch.getTableKey(store.KindAddress)
}

// getStoredAddress returns the zero Address if the meter has none.
func (m meter) getStoredAddress() store.Address {
	return store.ParseAddress(m.group.Records.Table(m.getAddressKey()).Get(m.slot))
}

// storeFirstAddress gives a meter without an address that of its newest other epoch, or else source,
// which may be that of a replay.
func (m meter) storeFirstAddress(source netip.AddrPort) {
	if m.getStoredAddress().IsValid() {
		return
	}
	first := store.Address{AddrPort: source}
	for alias := range m.iterateAliases {
		if stored := alias.getStoredAddress(); stored.IsValid() {
			first = stored
		}
	}
	m.storeAddress(first)
}

// storeAddress stores address in each epoch that has another one or a lower version.
func (m meter) storeAddress(address store.Address) {
	for alias := range m.iterateAliases {
		if stored := alias.getStoredAddress(); stored.AddrPort != address.AddrPort || stored.Version < address.Version {
			stored.AddrPort, stored.Version = address.AddrPort, max(address.Version, stored.Version+1)
			value := stored.Append(nil)
			m.group.storeRecord(store.Record{TableKey: alias.getAddressKey(), Slot: alias.slot, Value: value})
		}
	}
}

// iterateAliases yields the meter's slot in each epoch. A pending total may need a meter in
// an epoch under which it no longer sends anything.
func (m meter) iterateAliases(yield func(meter) bool) {
	for _, e := range m.group.config.epochs {
		slot := m.slot
		if e.roster.Epoch != m.epoch.roster.Epoch {
			slot = e.findSlot(m.epoch.roster.Members[m.slot].Key)
		}
		if slot >= 0 && !yield(meter{m.group, e, slot}) {
			return
		}
	}
}

// iterateActiveAliases is iterateAliases without the other epochs of which a leader has no total.
func (m meter) iterateActiveAliases(yield func(meter) bool) {
	isOtherActive := func(e *epoch) bool {
		return e != m.epoch && (len(e.served.Totals) > 0 || e.served.leader.findDiagnosis(m.group, e) != nil)
	}
	if !slices.ContainsFunc(m.group.config.epochs, isOtherActive) {
		yield(m)
		return
	}
	m.iterateAliases(yield)
}

// recordSource records the source of u, before any reply to it.
func (l *leader) recordSource(u uplink) {
	for active := range u.iterateActiveAliases { // The disks may have lost the address in one epoch only.
		if active.getState().GetCollector() == nil {
			active.storeFirstAddress(u.from.address)
			for alias := range u.iterateAliases {
				alias.getState().Locate()
			}
		}
	}
	if l.collection.HasNAT {
		for alias := range u.iterateActiveAliases {
			known := alias.epoch.served.sources
			known[alias.slot] = known[alias.slot].add(contact{u.from, l.node.timer.Now}, l.timing.BindingTime())
		}
	}
}

// isStoredAddress is always true behind a NAT, where a meter is reached at the source of its datagrams.
func (l *leader) isStoredAddress(m meter, address netip.AddrPort) bool {
	return l.collection.HasNAT || m.getStoredAddress().AddrPort == address
}

// confirmAddress follows a datagram that cannot be a replay. version is the time of an announcement, or 0.
func (l *leader) confirmAddress(u uplink, version uint32) {
	if l.collection.HasNAT {
		for alias := range u.iterateActiveAliases {
			known := alias.epoch.served.sources
			known[alias.slot] = known[alias.slot].confirm(contact{u.from, l.node.timer.Now})
		}
	}
	hasMoved := !l.isStoredAddress(u.meter, u.from.address)
	if hasMoved || version > 0 {
		u.storeAddress(store.Address{AddrPort: u.from.address, Version: version})
	}
	if hasMoved {
		l.scheduleAddressBackup()
		for alias := range u.iterateAliases {
			alias.getState().HandleMove()
		}
	}
}

// handleAnnouncement keeps the time of the newest announcement as the version of the address, so that every replica can
// refuse a replay. A time far in the future would block the announcements that follow the correction of that clock.
// The center's time counts too, because an outdated sample of the meters' time is replaced only at their new addresses.
func (l *leader) handleAnnouncement(u uplink, sentAt time.Time) (isFresh bool) {
	origin := sentAt.Add(-l.node.timer.Now)
	isFresh = sentAt.Unix() > int64(u.getStoredAddress().Version) &&
		min(origin.Sub(l.origin), origin.Sub(l.node.center.GetOrigin()).Abs()) < l.timing.Deadline
	if isFresh {
		l.confirmAddress(u, uint32(sentAt.Unix()))
	}
	return isFresh
}

// wakeMeter tells the collection and the recoveries that the sender of u can be asked.
func (l *leader) wakeMeter(u uplink, isFresh bool) {
	for alias := range u.iterateActiveAliases {
		state := alias.getState()
		wasReachable := state.IsAnswering()
		if alias.epoch == u.epoch {
			state.HandleDatagram(wire.Overhead+len(u.body), isFresh)
		} else {
			state.Wake()
		}
		// A holder that syncs has kept the request, and another would only delay the sync's replies.
		if !wasReachable && u.header.Type != wire.TypeSyncRequest {
			l.expediteHolder(alias)
		}
	}
}

// selectPath returns the path for the next datagram to m, whose address is known.
func (l *leader) selectPath(m meter) path {
	if source, found := l.selectNATPath(m); found {
		return source
	}
	return path{m.getStoredAddress().AddrPort, l.findGateway(m.getState().GetNextGatewayIndex())}
}

// send sends a datagram to a reachable meter.
func (l *leader) send(m meter, datagramType wire.Type, body []byte) {
	m.send(l.selectPath(m), m.makeHeader(datagramType), body)
}
