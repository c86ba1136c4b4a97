package meter

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// noEnd is the end of an enrollment that no known roster terminates.
	noEnd = math.MaxUint32
	// noSlot marks an epoch whose roster is proven not to list the meter.
	noSlot = -1
)

// epoch is the latest accepted roster of one epoch. Its secrets stay in the
// storage, and are not duplicated here.
type epoch struct {
	neighborhood *neighborhood
	header       *verifiedHeader
	*verifiedPeers

	slot        int
	from, until uint32
	// authorizationKey is nil unless the meter is a share holder.
	authorizationKey *keys.Symmetric

	// latestSettled is the highest interval whose report of this epoch was settled since the start.
	latestSettled uint32
	offsetsUnsent bool
	offsetsTimer  setupTimer
}

func (e *epoch) getID() uint64 { return e.neighborhood.getID()<<16 | uint64(e.header.Epoch) }

func (e *epoch) isHolder() bool { return e != nil && e.authorizationKey != nil }

func (e *epoch) makeHeader(datagramType wire.Type) wire.Header {
	return wire.Header{
		Type: datagramType, Neighborhood: e.header.Neighborhood, Epoch: e.header.Epoch, Slot: uint16(e.slot),
	}
}

// getEnd returns the first interval after the meter's enrollment in e, or noEnd.
// It ignores the expiry, which an amendment can extend.
func (e *epoch) getEnd() uint32 {
	end := uint32(noEnd)
	if e.slot == noSlot {
		return e.header.FirstInterval
	} else if e.until != 0 {
		end = e.until
	}
	for _, other := range e.neighborhood.epochs {
		if other.header.Epoch > e.header.Epoch {
			end = min(end, other.header.FirstInterval)
		}
	}
	return end
}

// coversInterval reports whether e is in force for interval, has not expired by
// then, and enrolls the meter for it.
func (e *epoch) coversInterval(interval uint32) bool {
	return e.header.Covers(interval) && e.from <= interval && interval < e.getEnd()
}

// isConfirmed reports whether no unknown roster can replace e for interval. An
// unknown epoch begins after the latest known one does.
func (e *epoch) isConfirmed(interval uint32) bool {
	return interval <= max(e.neighborhood.confirmedThrough, e.neighborhood.getLatestEpoch().header.FirstInterval)
}

func (n *neighborhood) getLatestEpoch() *epoch {
	if len(n.epochs) == 0 {
		return nil
	}
	return n.epochs[len(n.epochs)-1]
}

func (n *neighborhood) findEpochByNumber(number uint16) *epoch {
	for _, e := range n.epochs {
		if e.header.Epoch == number {
			return e
		}
	}
	return nil
}

func (n *neighborhood) hasOpenEnrollment() bool {
	return len(n.epochs) > 0 && n.getLatestEpoch().getEnd() == noEnd
}

func (m *Meter) iterateEpochs(yield func(*epoch) bool) {
	for _, n := range m.neighborhoods {
		for _, e := range n.epochs {
			if !yield(e) {
				return
			}
		}
	}
}

// findEpoch returns the epoch that covers interval, or nil. If the meter has not
// yet learned of its removal from one neighborhood, the later enrollment wins.
func (m *Meter) findEpoch(interval uint32) (found *epoch) {
	for e := range m.iterateEpochs {
		if e.coversInterval(interval) && (found == nil || e.from > found.from) {
			found = e
		}
	}
	return found
}

func (m *Meter) findConfirmedEpoch(interval uint32) *epoch {
	if e := m.findEpoch(interval); e != nil && e.isConfirmed(interval) {
		return e
	}
	return nil
}

func (m *Meter) findEpochByID(id uint64) *epoch {
	for e := range m.iterateEpochs {
		if e.getID() == id {
			return e
		}
	}
	return nil
}

func (m *Meter) countEnrolledEpochs() (count int) {
	for e := range m.iterateEpochs {
		if e.slot != noSlot {
			count++
		}
	}
	return count
}

// getEnrollmentEnd returns the first interval after all known enrollments: 0 if
// there is none, and noEnd if one is open.
func (m *Meter) getEnrollmentEnd() (end uint32) {
	for e := range m.iterateEpochs {
		end = max(end, e.getEnd())
	}
	return end
}

func (m *Meter) hasOpenEnrollment() bool { return m.getEnrollmentEnd() == noEnd }

// isBeforeEnrollment reports whether a known enrollment starts after interval.
func (m *Meter) isBeforeEnrollment(interval uint32) bool {
	for e := range m.iterateEpochs {
		if e.from > interval {
			return true
		}
	}
	return false
}

// evictEpochs deletes each epoch whose intervals have all been evicted, with its
// secrets. A removed meter keeps them until it retires.
func (m *Meter) evictEpochs() error {
	if !m.hasOpenEnrollment() {
		return nil
	}
	var deletions []Entry
	for index, n := range slices.Backward(m.neighborhoods) {
		for len(n.epochs) > 0 && n.epochs[0].getEnd() <= m.firstRetainedReading {
			for kind := kindHeader; kind < kindLimit; kind++ {
				deletions = append(deletions, Entry{Key: kind.makeKey(n.epochs[0].getID())})
			}
			if n.epochs = slices.Delete(n.epochs, 0, 1); len(n.epochs) == 0 {
				deletions = append(deletions, m.removeNeighborhood(index)...)
			}
		}
	}
	if len(deletions) == 0 {
		return nil
	}
	return m.commitChanges(deletions...)
}

func (m *Meter) loadEpochs() error {
	for _, id := range listIDs(m.storage, kindHeader) {
		if err := m.loadEpoch(id); err != nil {
			return fmt.Errorf("stored roster: %w", err)
		}
	}
	return nil
}

func (m *Meter) loadEpoch(id uint64) (err error) {
	e := &epoch{
		neighborhood:  m.findNeighborhood(uint32(id >> 16)),
		offsetsUnsent: m.storage.Get(kindOffsetsUnsent.makeKey(id)) != nil,
	}
	if e.neighborhood == nil {
		return describeCorruption(kindHeader, id, errors.New("roster has no route"))
	}
	if e.header, err = m.verifyHeader(m.storage.Get(kindHeader.makeKey(id))); err != nil {
		return err
	}
	section := m.storage.Get(kindMembers.makeKey(id))
	hasMembers := section != nil
	if !hasMembers {
		section = m.storage.Get(kindCommittee.makeKey(id))
	}
	if e.verifiedPeers, err = m.verifyPeers(e.header, hasMembers, section); err != nil {
		return err
	}
	slot := uint32(math.MaxUint32) // noSlot
	if err := loadIntegerRecord(m.storage, kindMembership, id, &slot, &e.from, &e.until); err != nil {
		return err
	}
	e.slot = int(int32(slot))
	if e.slot != noSlot {
		e.scheme.PrepareEncryption()
	}
	if hasMembers && e.slot != noSlot {
		centerSecret, err := m.key.Agree(e.header.GetCenterKeys(m.deployment).Agreement)
		if err != nil {
			return err
		}
		e.authorizationKey = new(centerlink.DeriveAuthorizationKey(centerSecret, e.context))
	}
	e.neighborhood.epochs = append(e.neighborhood.epochs, e)
	if storage, ok := m.storage.(*MemoryStorage); ok {
		// An unmarshaled storage has its own copy of what the cache shares.
		storage.applyChanges(e.makePublicRecords())
	}
	return nil
}

// makePublicRecords returns the records that do not depend on the meter.
func (e *epoch) makePublicRecords() []Entry {
	peersKind, unusedKind := kindCommittee, kindMembers
	if e.members != nil {
		peersKind, unusedKind = kindMembers, kindCommittee
	}
	return []Entry{
		{Key: kindHeader.makeKey(e.getID()), Value: e.header.encoded},
		{Key: peersKind.makeKey(e.getID()), Value: e.encoded},
		{Key: unusedKind.makeKey(e.getID())},
	}
}
