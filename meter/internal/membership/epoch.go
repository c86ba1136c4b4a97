package membership

import (
	"cmp"
	"errors"
	"math"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/verifier"
)

const (
	// noEnd is the end of an enrollment that no known roster terminates.
	noEnd = math.MaxUint32
	// NoSlot marks an epoch of which the meter holds only the header.
	NoSlot = -1
)

// Epoch is the latest accepted roster of one epoch. Its secrets stay in the storage.
type Epoch struct {
	Neighborhood *Neighborhood
	Header       *verifier.Header
	// Peers is nil without a slot.
	*verifier.Peers
	LateKeys []roster.LateKey
	timer    EpochTimer
	// SharedKeyOrigin is 0 unless another epoch had the meter's key first: see GetKeyOrigin.
	SharedKeyOrigin uint32

	// IsListed means that the meter has verified its entry since the start, even if it took no slot.
	IsListed    bool
	Slot        int
	From, Until uint32
	// AuthorizationKey is nil unless the meter is a share holder.
	AuthorizationKey *keys.Symmetric

	// LatestSettled is the highest interval whose report of this epoch the outbox has settled since the start.
	LatestSettled uint32
	// HasUnsentOffsets means that no fog node is known to have the share offsets. Package transmit sends them at
	// OffsetsTimer.
	HasUnsentOffsets bool
	OffsetsTimer     step.SetupTimer
}

// GetID returns the ID of the records of e.
func (e *Epoch) GetID() uint64 { return e.Neighborhood.GetEpochID(e.Header.Epoch) }

// HasSlot reports whether the meter is a member of e, which may be nil.
func (e *Epoch) HasSlot() bool { return e != nil && e.Slot != NoSlot }

// IsHolder reports whether the meter is a share holder of e, which may be nil.
func (e *Epoch) IsHolder() bool { return e != nil && e.AuthorizationKey != nil }

// MakeHeader returns the header of the meter's datagrams in e.
func (e *Epoch) MakeHeader(datagramType wire.Type) wire.Header {
	return wire.Header{
		Type: datagramType, Neighborhood: e.Header.Neighborhood, Epoch: e.Header.Epoch, Slot: uint16(e.Slot),
	}
}

// GetEnd returns the first interval after the meter's enrollment in e, or math.MaxUint32. It ignores
// Header.ExpiryInterval, which an amendment can extend.
func (e *Epoch) GetEnd() uint32 {
	end := uint32(noEnd)
	if e.Slot == NoSlot {
		return e.Header.FirstInterval
	} else if e.Until != 0 {
		end = e.Until
	}
	for _, other := range e.Neighborhood.Epochs {
		if other.Header.Epoch > e.Header.Epoch {
			end = min(end, other.Header.FirstInterval)
		}
	}
	return end
}

// CoversInterval reports whether e is in force for interval, has not expired by then, and enrolls the meter for it.
func (e *Epoch) CoversInterval(interval uint32) bool {
	return e.Header.Covers(interval) && max(e.From, e.Neighborhood.servedFrom) <= interval && interval < e.GetEnd()
}

// IsConfirmed reports whether no unknown roster can replace e for interval. Even the first interval of e needs
// contact with the fog, because a later epoch may have cancelled e.
func (e *Epoch) IsConfirmed(interval uint32) bool { return interval <= e.Neighborhood.ConfirmedThrough }

// GetKeyOrigin returns the first interval of the first epoch that has the key of e.
func (e *Epoch) GetKeyOrigin() uint32 { return cmp.Or(e.SharedKeyOrigin, e.Header.FirstInterval) }

// ClearMembership reduces e to its header, after the erasure of its secrets.
func (e *Epoch) ClearMembership() {
	*e = Epoch{Neighborhood: e.Neighborhood, Header: e.Header, Slot: NoSlot, timer: e.timer}
}

// MakePublicRecords returns the records that are the same in every meter with the same role.
func (e *Epoch) MakePublicRecords() []state.Entry {
	records := []state.Entry{state.KindHeader.MakeRecord(e.GetID(), e.Header.Encoded)}
	switch {
	case e.IsHolder():
		records = append(records, state.KindMembers.MakeRecord(e.GetID(), e.Encoded))
	case e.HasSlot():
		records = append(records, state.KindCommittee.MakeRecord(e.GetID(), e.Encoded))
	}
	return records
}

// LoadEpochKey returns the meter's key in e, in which it has a slot.
func (d *Directory) LoadEpochKey(e *Epoch) (*keys.Private, error) {
	if e.Header.Format == roster.LegacyFormat {
		return d.Key, nil
	}
	return d.LoadPrivateKey(state.KindEpochKey, e.GetID())
}

// OpenSecrets returns the meter's secret inputs in e, given the center's grant.
func (d *Directory) OpenSecrets(e *Epoch, grant []byte) (scheme.MeterSecrets, error) {
	key, err := d.LoadEpochKey(e)
	if err != nil {
		return scheme.MeterSecrets{}, err
	}
	return d.OpenSecretsWithKey(e, key, grant)
}

// OpenSecretsWithKey is OpenSecrets for an epoch whose key is not stored yet.
func (d *Directory) OpenSecretsWithKey(e *Epoch, key *keys.Private, grant []byte) (_ scheme.MeterSecrets, err error) {
	secrets := scheme.MeterSecrets{Slot: e.Slot, Key: key}
	if secrets.Center, err = key.Agree(e.Header.GetCenterKeys(d.Deployment).Agreement); err == nil {
		secrets.Scale, err = centerlink.OpenGrant(secrets.Center, e.Context, e.Slot, grant)
	}
	return secrets, err
}

func (d *Directory) loadEpoch(id uint64) (err error) {
	e := &Epoch{
		Neighborhood:     d.FindNeighborhood(uint32(id >> 16)),
		HasUnsentOffsets: d.Store.Get(state.KindOffsetsUnsent, id) != nil,
	}
	if e.Neighborhood == nil {
		return state.KindHeader.DescribeCorruption(id, errors.New("roster has no route"))
	}
	if e.Header, err = d.Verifier.VerifyHeader(d.Store.Get(state.KindHeader, id)); err != nil {
		return err
	}
	slot := uint32(math.MaxUint32) // NoSlot
	if err := errors.Join(d.Store.LoadIntegers(state.KindMembership, id, &slot, &e.From, &e.Until),
		d.Store.LoadIntegers(state.KindKeyOrigin, id, &e.SharedKeyOrigin),
		d.Store.LoadIntegers(state.KindEpochTimer, id, &e.timer.signedOrigin, &e.timer.origin)); err != nil {
		return err
	}
	if e.Slot = int(int32(slot)); e.HasSlot() {
		if err := d.loadPeers(e); err != nil {
			return err
		}
	}
	e.Neighborhood.Epochs = append(e.Neighborhood.Epochs, e)
	if storage, ok := d.Store.GetStorage().(*state.MemoryStorage); ok {
		// An unmarshaled storage has its own copy of the bytes that the cache shares between meters.
		return storage.Commit(e.MakePublicRecords()...)
	}
	return nil
}

func (d *Directory) loadPeers(e *Epoch) (err error) {
	section := d.Store.Get(state.KindMembers, e.GetID())
	isHolder := section != nil
	if !isHolder {
		section = d.Store.Get(state.KindCommittee, e.GetID())
	}
	if e.Peers, err = d.Verifier.VerifyPeers(e.Header, isHolder, section); err != nil || !isHolder {
		return err
	}
	key, err := d.LoadEpochKey(e)
	if err != nil {
		return err
	}
	centerSecret, err := key.Agree(e.Header.GetCenterKeys(d.Deployment).Agreement)
	if err != nil {
		return err
	}
	e.AuthorizationKey = new(centerlink.DeriveAuthorizationKey(centerSecret, e.Context))
	e.LateKeys, err = roster.ParseLateKeys(d.Store.Get(state.KindLateKeys, e.GetID()), e.Header.MemberCount)
	return err
}
