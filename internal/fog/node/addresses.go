package node

// Only a datagram that cannot be a replay moves a meter's stored address. The source of
// any other is a contact, which requests try in turn with the stored address.

import (
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/fog/store"
)

type contact struct {
	path
	heardAt time.Duration
	// isNext means that the next request goes to the contact.
	isNext bool
}

func (m meter) getAddressKey() store.TableKey {
	return store.TableKey{Kind: store.KindAddress, Epoch: m.epoch.roster.Epoch}
}

// getStoredAddress returns the zero Address if the meter has none.
func (m meter) getStoredAddress() store.Address {
	return store.ParseAddress(m.group.Records.Table(m.getAddressKey()).Get(m.slot))
}

func (m meter) storeFirstAddress(address netip.AddrPort) {
	if !m.getStoredAddress().IsValid() {
		m.storeAddress(address)
	}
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

// recordPath records the source of u. isFresh means that u cannot be a replay.
func (l *leader) recordPath(u uplink, isFresh bool) {
	now, stored := l.node.now, u.getStoredAddress()
	l.monitor.AddCandidate(now, u.getID())
	if stored.IsValid() && stored.AddrPort != u.from.address {
		l.addressesSettleAt = now + l.timing.Interval
	}
	if !stored.IsValid() || isFresh && !l.hasNAT && stored.AddrPort != u.from.address {
		u.storeAddress(u.from.address)
		stored.AddrPort = u.from.address
	}
	if !l.hasNAT && stored.AddrPort == u.from.address {
		if isFresh {
			delete(l.contacts, u.getID())
		}
		return
	}
	previous, found := l.contacts[u.getID()]
	if !l.hasNAT && (!found || now-previous.heardAt > l.timing.RadioTimeout()) && l.scheduler.HasAirtime(now) {
		// The reply moves the stored address, which the next leader inherits.
		l.sendProbe(u.meter, u.from, l.monitor.StartProbeOf(now, u.getID()))
	}
	// A holder behind a NAT polls every replica, and the direct path is the quickest.
	if found && l.hasNAT && previous.gateway == l.gateway && u.from.gateway != l.gateway &&
		now-previous.heardAt < l.timing.KeepalivePeriod() {
		return
	}
	for alias := range u.iterateAliases {
		l.contacts[alias.getID()] = contact{path: u.from, heardAt: now, isNext: true}
	}
}

// selectPath returns the path for the next request to m.
func (l *leader) selectPath(m meter) (to path, found bool) {
	c, hasContact := l.contacts[m.getID()]
	if hasContact && l.hasNAT {
		return c.path, true
	}
	address := m.getStoredAddress().AddrPort
	if hasContact {
		if c.isNext {
			address = c.address
		}
		c.isNext = !c.isNext
		l.contacts[m.getID()] = c
	}
	return path{address, l.gateway}, address.IsValid()
}
