package replica

import (
	"net/netip"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Meter is one slot of one version of an epoch.
type Meter struct {
	Neighborhood *Neighborhood
	Epoch        *rostercache.Epoch
	Slot         int
}

// GetMeter returns the meter in slot of e.
func (n *Neighborhood) GetMeter(e *rostercache.Epoch, slot int) Meter { return Meter{n, e, slot} }

// FindSender returns the meter that a datagram names. n may be nil.
func (n *Neighborhood) FindSender(header wire.Header, body []byte) (m Meter, found bool) {
	if n == nil {
		return Meter{}, false
	}
	return n.FindSenderIn(n.Config, header, body)
}

// FindSenderIn is FindSender for the epochs of config, which may be nil.
func (n *Neighborhood) FindSenderIn(config *rostercache.Config, header wire.Header, body []byte) (m Meter, found bool) {
	if config == nil || header.Type != wire.TypeSyncRequest {
		return n.FindSlotIn(config, header.Epoch, int(header.Slot))
	}
	key, err := rostersync.RequestKey(body)
	e, slot := config.FindMeter(key)
	return n.GetMeter(e, slot), err == nil && e != nil
}

// FindSlot returns the meter in slot of the given epoch.
func (n *Neighborhood) FindSlot(epoch uint16, slot int) (m Meter, found bool) {
	return n.FindSlotIn(n.Config, epoch, slot)
}

// FindSlotIn is FindSlot for the epochs of config, which may be nil.
func (n *Neighborhood) FindSlotIn(config *rostercache.Config, epoch uint16, slot int) (m Meter, found bool) {
	if config == nil {
		return Meter{}, false
	}
	e := config.FindEpoch(epoch)
	return n.GetMeter(e, slot), e != nil && slot < len(e.Roster.Members)
}

// GetID returns the name of m in a datagram's header.
func (m Meter) GetID() link.Meter {
	return link.Meter{Neighborhood: m.Neighborhood.Number, Epoch: m.Epoch.Roster.Epoch, Slot: uint16(m.Slot)}
}

// MakeHeader returns the header of a datagram to m.
func (m Meter) MakeHeader(datagramType wire.Type) wire.Header {
	id := m.GetID()
	return wire.Header{Type: datagramType, Neighborhood: id.Neighborhood, Epoch: id.Epoch, Slot: id.Slot}
}

// GetKey returns the identity key of m.
func (m Meter) GetKey() keys.Public { return m.Epoch.Roster.Members[m.Slot].Key }

// IsInForce reports whether the epoch of m is that of interval, and enrolls m for it.
func (m Meter) IsInForce(interval uint32) bool {
	e := m.Neighborhood.Config.FindEpochInForce(interval)
	return m.Epoch.IsVersionOf(e) && e.Roster.IsEnrolled(m.Slot, interval)
}

// IterateAliases yields the meter's slot in each epoch. An unsettled total may need a meter in
// an epoch under which it no longer sends anything.
func (m Meter) IterateAliases(yield func(Meter) bool) {
	for _, e := range m.Neighborhood.Config.Epochs {
		slot := m.Slot
		if e.Roster.Epoch != m.Epoch.Roster.Epoch {
			slot = e.FindSlot(m.GetKey())
		}
		if slot >= 0 && !yield(m.Neighborhood.GetMeter(e, slot)) {
			return
		}
	}
}

// GetOffsets returns the stored share offsets of m, or nil.
func (m Meter) GetOffsets() []byte {
	return m.Neighborhood.GetTable(m.Epoch.GetTableKey(store.KindOffsets)).Get(m.Slot)
}

func (m Meter) getAddressKey() store.TableKey {
	return m.Epoch.GetTableKey(store.KindAddress)
}

// GetStoredAddress returns the zero Address if the meter has none.
func (m Meter) GetStoredAddress() store.Address {
	return store.ParseAddress(m.Neighborhood.Records.Table(m.getAddressKey()).Get(m.Slot))
}

// StoreFirstAddress gives a meter without an address that of its newest other epoch, or else source,
// which may be that of a replay.
func (m Meter) StoreFirstAddress(source netip.AddrPort) {
	if m.GetStoredAddress().IsValid() {
		return
	}
	first := store.Address{AddrPort: source}
	for alias := range m.IterateAliases {
		if stored := alias.GetStoredAddress(); stored.IsValid() {
			first = stored
		}
	}
	m.StoreAddress(first)
}

// StoreAddress stores address in each epoch of m that has another one or a lower version.
func (m Meter) StoreAddress(address store.Address) {
	for alias := range m.IterateAliases {
		if stored := alias.GetStoredAddress(); stored.AddrPort != address.AddrPort || stored.Version < address.Version {
			stored.AddrPort, stored.Version = address.AddrPort, max(address.Version, stored.Version+1)
			value := stored.Append(nil)
			m.Neighborhood.StoreRecord(store.Record{TableKey: alias.getAddressKey(), Slot: alias.Slot, Value: value})
		}
	}
}

// InheritAddresses gives each meter of e without an address the one of its other epochs. Such a meter may sync only
// once it is asked.
func (n *Neighborhood) InheritAddresses(e *rostercache.Epoch) {
	if len(n.Config.Epochs) == 1 ||
		n.GetTable(e.GetTableKey(store.KindAddress)).Count() == len(e.Roster.Members) {
		return
	}
	for slot := range e.Roster.Members {
		if m := n.GetMeter(e, slot); !m.GetStoredAddress().IsValid() {
			for alias := range m.IterateAliases {
				if stored := alias.GetStoredAddress(); stored.IsValid() {
					m.StoreFirstAddress(stored.AddrPort)
				}
			}
		}
	}
}
