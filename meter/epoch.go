package meter

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// noEnd is the end of an enrollment that no known roster terminates.
	noEnd = math.MaxUint32
	// noSlot marks an epoch of which the meter holds only the header.
	noSlot = -1
)

// epoch is the latest accepted roster of one epoch. Its secrets stay in the
// storage, and are not duplicated here.
type epoch struct {
	neighborhood *neighborhood
	header       *verifiedHeader
	// verifiedPeers is nil without a slot.
	*verifiedPeers
	lateKeys []roster.LateKey
	timer    epochTimer
	// sharedKeyOrigin is 0 unless another epoch had the meter's key first: see getKeyOrigin.
	sharedKeyOrigin uint32

	// isListed means that the meter has verified its entry since the start, even if it took no slot.
	isListed    bool
	slot        int
	from, until uint32
	// authorizationKey is nil unless the meter is a share holder.
	authorizationKey *keys.Symmetric

	// latestSettled is the highest interval whose report of this epoch was settled since the start.
	latestSettled uint32
	offsetsUnsent bool
	offsetsTimer  setupTimer
}

func (e *epoch) getID() uint64 { return e.neighborhood.getEpochID(e.header.Epoch) }

func (n *neighborhood) getEpochID(number uint16) uint64 { return n.getID()<<16 | uint64(number) }

func (e *epoch) hasSlot() bool { return e != nil && e.slot != noSlot }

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
	return e.header.Covers(interval) && max(e.from, e.neighborhood.servedFrom) <= interval && interval < e.getEnd()
}

// isConfirmed reports whether no unknown roster can replace e for interval. Even the
// first interval of e needs contact, because a later epoch may have cancelled e.
func (e *epoch) isConfirmed(interval uint32) bool { return interval <= e.neighborhood.confirmedThrough }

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

// hasEndingEnrollment reports whether the meter leaves n, even if a later epoch enrolls it again.
func (n *neighborhood) hasEndingEnrollment() bool {
	return slices.ContainsFunc(n.epochs, func(e *epoch) bool {
		return !e.hasSlot() || e.until != 0 || e != n.epochs[0] && e.from > e.header.FirstInterval
	})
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

// findLatestExpiry returns the highest expiry of any roster, or 0 before the first.
func (m *Meter) findLatestExpiry() (expiry uint32) {
	for e := range m.iterateEpochs {
		expiry = max(expiry, e.header.ExpiryInterval)
	}
	return expiry
}

func (m *Meter) hasOpenEnrollment() bool {
	return slices.ContainsFunc(m.neighborhoods, (*neighborhood).hasOpenEnrollment)
}

// isBeforeEnrollment reports whether a known enrollment starts after interval.
func (m *Meter) isBeforeEnrollment(interval uint32) bool {
	for e := range m.iterateEpochs {
		// The unsigned servedFrom ends no open enrollment.
		from := max(e.from, min(e.neighborhood.servedFrom, noEnd-1))
		if e.hasSlot() && interval < from && from < e.getEnd() {
			return true
		}
	}
	return false
}

func (m *Meter) loadEpochs() error {
	for _, id := range listIDs(m.storage, kindHeader) {
		if err := m.loadEpoch(id); err != nil {
			return fmt.Errorf("stored roster: %w", err)
		}
	}
	for _, n := range m.neighborhoods {
		if err := loadIntegerRecord(m.storage, kindCertificateSerial, n.getID()+1, new(uint32)); err != nil {
			return err
		}
		if latest := n.getLatestEpoch(); latest != nil && !latest.header.HasAttestedKeys() {
			m.ensureSync(n) // The manifest says whether the center needs the next key with the root attested.
		}
	}
	return loadIntegerRecord(m.storage, kindCertificateSerial, 0, &m.certificateSerial)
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
	slot := uint32(math.MaxUint32) // noSlot
	if err := errors.Join(loadIntegerRecord(m.storage, kindMembership, id, &slot, &e.from, &e.until),
		loadIntegerRecord(m.storage, kindKeyOrigin, id, &e.sharedKeyOrigin),
		loadIntegerRecord(m.storage, kindEpochTimer, id, &e.timer.signedOrigin, &e.timer.origin)); err != nil {
		return err
	}
	if e.slot = int(int32(slot)); e.hasSlot() {
		if err := m.loadPeers(e); err != nil {
			return err
		}
	}
	e.neighborhood.epochs = append(e.neighborhood.epochs, e)
	if storage, ok := m.storage.(*MemoryStorage); ok {
		// An unmarshaled storage has its own copy of what the cache shares.
		storage.applyChanges(e.makePublicRecords())
	}
	return nil
}

func (m *Meter) loadPeers(e *epoch) (err error) {
	section := m.storage.Get(kindMembers.makeKey(e.getID()))
	isHolder := section != nil
	if !isHolder {
		section = m.storage.Get(kindCommittee.makeKey(e.getID()))
	}
	if e.verifiedPeers, err = m.verifyPeers(e.header, isHolder, section); err != nil {
		return err
	}
	if !isHolder {
		return nil
	}
	key, err := m.loadEpochKey(e)
	if err != nil {
		return err
	}
	centerSecret, err := m.agreeWithCenter(e, key)
	if err != nil {
		return err
	}
	e.authorizationKey = new(centerlink.DeriveAuthorizationKey(centerSecret, e.context))
	e.lateKeys, err = roster.ParseLateKeys(m.storage.Get(kindLateKeys.makeKey(e.getID())), e.header.MemberCount)
	return err
}

// makePublicRecords returns the records that do not depend on the meter.
func (e *epoch) makePublicRecords() []Entry {
	records := []Entry{{Key: kindHeader.makeKey(e.getID()), Value: e.header.encoded}}
	switch {
	case e.isHolder():
		records = append(records, Entry{Key: kindMembers.makeKey(e.getID()), Value: e.encoded})
	case e.hasSlot():
		records = append(records, Entry{Key: kindCommittee.makeKey(e.getID()), Value: e.encoded})
	}
	return records
}
