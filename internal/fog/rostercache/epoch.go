package rostercache

import (
	"encoding/binary"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Epoch is one version of an epoch's roster.
type Epoch struct {
	Roster *roster.Roster
	Scheme scheme.Epoch
	Sizes  scheme.Sizes
	Grants []byte

	// capabilities holds the wire.Capabilities of the first slots.
	capabilities []uint32
	// linkKeys is indexed by slot. A zero key has not been derived yet, and all keys below derivedCount have been.
	linkKeys     []keys.Symmetric
	derivedCount int
	// relayKeys is like linkKeys, under the mesh key. It is nil until a report has been relayed.
	relayKeys []keys.Symmetric
}

// IsVersionOf reports whether other, which may be nil, is a version of the same epoch of the same neighborhood. The
// seed distinguishes an epoch from a revoked one with the same number.
func (e *Epoch) IsVersionOf(other *Epoch) bool {
	return e == other || other != nil && e.Roster.Epoch == other.Roster.Epoch && e.Roster.Seed == other.Roster.Seed
}

// HasSameMeters reports whether other is a version of e that enrolls the same meters for interval.
func (e *Epoch) HasSameMeters(other *Epoch, interval uint32) bool {
	return e == other || e.IsVersionOf(other) &&
		slices.Equal(e.Roster.Enrolled(interval), other.Roster.Enrolled(interval))
}

// FindSlot returns the slot of key, or -1.
func (e *Epoch) FindSlot(key keys.Public) int {
	for slot := range e.Roster.Members {
		if member := &e.Roster.Members[slot]; member.Key[0] == key[0] && member.Key == key {
			return slot
		}
	}
	return -1
}

// GetTableKey returns the key of the offsets or addresses of e. It contains the seed, or the records of a revoked
// epoch with the same number would be used. Tables of earlier roster formats are stored without the seed.
func (e *Epoch) GetTableKey(kind store.Kind) store.TableKey {
	key := store.TableKey{Kind: kind, Epoch: e.Roster.Epoch}
	if e.Roster.HasAttestedKeys() {
		key.Interval = binary.BigEndian.Uint32(e.Roster.Seed[:])
	}
	return key
}

// GetReportKey returns the key of the reports of interval.
func (e *Epoch) GetReportKey(interval uint32) store.TableKey {
	return store.TableKey{Kind: store.KindReport, Epoch: e.Roster.Epoch, Interval: interval}
}

// GetFrozenSetKey returns the key of the frozen set of interval, which is stored in slot 0.
func (e *Epoch) GetFrozenSetKey(interval uint32) store.TableKey {
	return store.TableKey{Kind: store.KindFrozenSet, Epoch: e.Roster.Epoch, Interval: interval}
}

// GetPauseKey returns the key of the meters that may send nothing until their reading of interval.
func (e *Epoch) GetPauseKey(interval uint32) store.TableKey {
	return store.TableKey{Kind: store.KindPause, Epoch: e.Roster.Epoch, Interval: interval}
}

// GetNoSupplyKey returns the key of the meters that have stated a loss of supply for interval.
func (e *Epoch) GetNoSupplyKey(interval uint32) store.TableKey {
	return store.TableKey{Kind: store.KindNoSupply, Epoch: e.Roster.Epoch, Interval: interval}
}

// GetCapabilities returns what the center is known to have for slot. Another replica's StoreCapabilities shows only
// with the next config, Config.ReplaceCapabilities or the meter's next sync request.
func (e *Epoch) GetCapabilities(slot int) wire.Capabilities {
	if slot >= len(e.capabilities) {
		return 0
	}
	return wire.Capabilities(e.capabilities[slot])
}

// SetCapabilities records that the center has stored capabilities for slot.
func (e *Epoch) SetCapabilities(slot int, capabilities wire.Capabilities) {
	e.capabilities = append(e.capabilities, make([]uint32, max(slot+1-len(e.capabilities), 0))...)
	e.capabilities[slot] = uint32(capabilities)
}
