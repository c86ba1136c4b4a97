package node

// Only a datagram that cannot be a replay moves a meter's stored address. The source of
// any other is a contact, which requests try in turn with the stored address.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/wire"
)

type contact struct {
	path
	heardAt time.Duration
	// isNext means that the next request goes to the contact.
	isNext bool
}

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
	address := source
	for alias := range m.iterateAliases {
		if stored := alias.getStoredAddress(); stored.IsValid() {
			address = stored.AddrPort
		}
	}
	m.storeAddress(address)
}

func (m meter) storeAddress(address netip.AddrPort) {
	for alias := range m.iterateAliases {
		if stored := alias.getStoredAddress(); stored.AddrPort != address {
			value := store.Address{AddrPort: address, Version: stored.Version + 1}.Append(nil)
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
	isOtherActive := func(e *epoch) bool { return e != m.epoch && len(e.served.Totals) > 0 }
	if !slices.ContainsFunc(m.group.config.epochs, isOtherActive) {
		yield(m)
		return
	}
	m.iterateAliases(yield)
}

// recordContact records the source of u, before any reply to it.
func (l *leader) recordContact(u uplink) {
	if u.getState().GetCollector() == nil {
		u.storeFirstAddress(u.from.address)
		for alias := range u.iterateAliases {
			alias.getState().Locate()
		}
	}
	if l.collection.HasNAT {
		for alias := range u.iterateActiveAliases {
			l.contacts[alias.getID()] = contact{path: u.from}
		}
	}
}

// confirmAddress follows a datagram that cannot be a replay.
func (l *leader) confirmAddress(u uplink) {
	if l.collection.HasNAT {
		return
	}
	_, hadContact := l.contacts[u.getID()]
	if delete(l.contacts, u.getID()); u.getStoredAddress().AddrPort != u.from.address {
		u.storeAddress(u.from.address)
		for alias := range u.iterateAliases {
			alias.getState().HandleMove()
		}
		if hadContact {
			l.replyWithStatus(u.meter, u.from, l.openInterval-1) // It ends the meter's polls.
		}
	}
}

// isAtStoredAddress is always true behind a NAT, where a meter is reached at its last source.
func (l *leader) isAtStoredAddress(u uplink) bool {
	return l.collection.HasNAT || u.getStoredAddress().AddrPort == u.from.address
}

// verifyAddress sends an echo to a new source, unless the window is full, as replays could keep it. The
// answer moves the stored address, which the next leader inherits.
func (l *leader) verifyAddress(u uplink) {
	if l.isAtStoredAddress(u) {
		return
	}
	now := l.node.now
	previous, found := l.contacts[u.getID()]
	if found && now-previous.heardAt <= l.timing.RadioTimeout() {
		return
	}
	state := u.getState()
	canEcho := state.GetCollector().HasRoom()
	for alias := range u.iterateActiveAliases {
		l.contacts[alias.getID()] = contact{path: u.from, heardAt: now, isNext: canEcho || !found || previous.isNext}
	}
	if canEcho {
		state.SendEcho()
	}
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
	c, hasContact := l.contacts[m.getID()]
	if hasContact && l.collection.HasNAT {
		return c.path
	}
	address := m.getStoredAddress().AddrPort
	if hasContact {
		if c.isNext {
			address = c.address
		}
		c.isNext = !c.isNext
		l.contacts[m.getID()] = c
	}
	return path{address, l.gateway}
}

// send sends a datagram to a reachable meter.
func (l *leader) send(m meter, datagramType wire.Type, body []byte) {
	m.send(l.selectPath(m), m.makeHeader(datagramType), body)
}
