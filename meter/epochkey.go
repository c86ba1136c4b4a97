package meter

// Every pad comes from an epoch key, and the long-term key only signs those.
//
// Invariants:
//   - The meter holds exactly one unused key. The commit that gives it to an epoch
//     replaces it.
//   - A key serves further epochs only if the authority lists it there, and then for no longer
//     than the longest epoch. That lets a change follow an epoch at once, and a merge a backfill.
//   - An epoch key is random, so nothing that remains after its erasure derives it.
//   - The unused key is signed for the next epoch only once the latest cannot spend it.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// generateNextKey returns the record of a new unused key.
func (m *Meter) generateNextKey() (Entry, error) {
	key := make([]byte, keys.Size)
	if _, err := io.ReadFull(m.random, key); err != nil {
		return Entry{}, fmt.Errorf("generate epoch key: %w", err)
	}
	return Entry{Key: kindNextKey.makeKey(0), Value: key}, nil
}

// discardCandidates restarts each sync, except that of n, that may hold a copy of the unused key.
func (m *Meter) discardCandidates(n *neighborhood) {
	for _, other := range m.neighborhoods {
		if other != n && other.sync != nil && other.sync.candidate != nil {
			m.restartSync(other)
		}
	}
}

// makeNextKeyExpiryRecord returns the uptime, in intervals, at which the meter would
// erase the longest epoch that can follow one that it erases now.
func (m *Meter) makeNextKeyExpiryRecord() Entry {
	expiry := m.countUptimeIntervals() + int64(roster.MaxEpochLength/m.deployment.Timing.Interval)
	return makeIntegerRecord(kindNextKeyExpiry, 0, uint32(expiry))
}

// replaceExpiredNextKey erases an unused key for which no roster has arrived. A roster that
// was withheld from this meter may make it a holder, so other meters' pads can depend on it.
func (m *Meter) replaceExpiredNextKey() error {
	if err := m.eraseUpgradeKeys(false); err != nil || m.countEnrolledEpochs() > 0 {
		return err
	}
	expiry := uint32(math.MaxUint32) // The first key, which the enrollment record lists, has none.
	err := loadIntegerRecord(m.storage, kindNextKeyExpiry, 0, &expiry)
	if err != nil || m.countUptimeIntervals() < int64(expiry) {
		return err
	}
	nextKey, err := m.generateNextKey()
	if err != nil {
		return err
	}
	nextKey.Purge = true
	m.discardCandidates(nil)
	if err := m.eraseUpgradeKeys(true); err != nil {
		return err
	}
	return m.commitChanges(nextKey, m.makeNextKeyExpiryRecord())
}

// canSignNextKey reports whether the unused key may be signed for epochNumber. If the latest epoch
// could still spend it, the authority would take a used key for a fresh one.
func (n *neighborhood) canSignNextKey(epochNumber uint16) bool {
	latest := n.getLatestEpoch()
	return latest != nil && epochNumber == latest.header.Epoch+1 && (latest.hasSlot() || latest.isListed)
}

func (m *Meter) loadPrivateKey(kind recordKind, id uint64) (*keys.Private, error) {
	key, err := keys.NewPrivate(m.storage.Get(kind.makeKey(id)))
	if err != nil {
		return nil, describeCorruption(kind, id, err)
	}
	return key, nil
}

// loadEpochKey returns the meter's key in e, in which it has a slot.
func (m *Meter) loadEpochKey(e *epoch) (*keys.Private, error) {
	if e.header.Format == roster.LegacyFormat {
		return m.key, nil
	}
	return m.loadPrivateKey(kindEpochKey, e.getID())
}

func (m *Meter) agreeWithCenter(e *epoch, key *keys.Private) (keys.Secret, error) {
	return key.Agree(e.header.GetCenterKeys(m.deployment).Agreement)
}

// openSecrets returns the meter's secret inputs in e, given the center's grant.
func (m *Meter) openSecrets(e *epoch, grant []byte) (scheme.MeterSecrets, error) {
	key, err := m.loadEpochKey(e)
	if err != nil {
		return scheme.MeterSecrets{}, err
	}
	return m.openSecretsWithKey(e, key, grant)
}

func (m *Meter) openSecretsWithKey(e *epoch, key *keys.Private, grant []byte) (secrets scheme.MeterSecrets, err error) {
	secrets = scheme.MeterSecrets{Slot: e.slot, Key: key}
	if secrets.Center, err = m.agreeWithCenter(e, key); err == nil {
		secrets.Scale, err = centerlink.OpenGrant(secrets.Center, e.context, e.slot, grant)
	}
	return secrets, err
}

// startUpload has the sync of n upload the meter's key for an epoch: the one that it
// uses there, or else the unused one.
func (m *Meter) startUpload(n *neighborhood, epochNumber uint16) error {
	key, err := m.selectEpochKey(n.findEpochByNumber(epochNumber))
	if err != nil {
		return err
	}
	return m.startKeyUpload(n, epochNumber, key)
}

func (m *Meter) startKeyUpload(n *neighborhood, epochNumber uint16, key *keys.Private) error {
	var randomness keys.SignatureRandomness
	if _, err := io.ReadFull(m.random, randomness[:]); err != nil {
		return fmt.Errorf("read signature randomness: %w", err)
	}
	n.sync.download = rostersync.NewUpload(
		identity.SignEpochKey(m.key, m.deployment, n.route.Neighborhood, epochNumber, key.Public(), randomness))
	return nil
}

// selectEpochKey returns the key of held if the meter has a slot there, and else the unused key.
func (m *Meter) selectEpochKey(held *epoch) (*keys.Private, error) {
	if held.hasSlot() {
		return m.loadEpochKey(held)
	}
	return m.loadPrivateKey(kindNextKey, 0)
}

// getKeyOrigin returns the first interval of the first epoch that has the key of e.
func (e *epoch) getKeyOrigin() uint32 { return cmp.Or(e.sharedKeyOrigin, e.header.FirstInterval) }

func outlastsKey(header *verifiedHeader, keyOrigin uint32) bool {
	return int64(header.ExpiryInterval)-int64(keyOrigin) > int64(roster.MaxEpochLength/header.IntervalLength)
}

// findListedKey returns the key in the record of e with kind if that is listedKey, or else nil.
func (m *Meter) findListedKey(kind recordKind, e *epoch, listedKey keys.Public) *keys.Private {
	if key, err := m.loadPrivateKey(kind, e.getID()); err == nil && key.Public() == listedKey {
		return key
	}
	return nil
}

// assignEpochKey checks that a new slot may take the unused key in candidate.key, or replaces
// that by a spare key, or by the key of another epoch. The error says why the meter cannot use the slot.
func (m *Meter) assignEpochKey(n *neighborhood, candidate *candidateRoster) error {
	header, listedKey, unusedKey := candidate.header, candidate.EpochKey, candidate.key.Public()
	if listedKey == (keys.Public{}) || listedKey == unusedKey || m.assignSpareKey(candidate) ||
		m.assignUpgradeKey(n, candidate) {
		if n.findLaterEpoch(header.Epoch) != nil {
			return errors.New("the unused key may have been signed for the epoch after a later one")
		}
		return nil
	}
	longest := header
	for e := range m.iterateEpochs {
		key := m.findListedKey(kindEpochKey, e, listedKey)
		if key == nil {
			continue
		}
		candidate.key, candidate.sharedKeyOrigin = key, cmp.Or(candidate.sharedKeyOrigin, header.FirstInterval)
		// A stolen key could otherwise backdate the origin.
		if e.header.certificateRank == header.certificateRank {
			candidate.sharedKeyOrigin = min(candidate.sharedKeyOrigin, e.getKeyOrigin())
		}
		if (e.neighborhood != n || e.header.Epoch > header.Epoch) && e.header.ExpiryInterval > longest.ExpiryInterval {
			longest = e.header
		}
	}
	switch {
	case candidate.sharedKeyOrigin == 0:
		return fmt.Errorf("it lists epoch key %s, but the meter's unused key is %s", listedKey, unusedKey)
	case outlastsKey(longest, candidate.sharedKeyOrigin):
		return fmt.Errorf("epoch key %s would be in use for longer than %s", listedKey, roster.MaxEpochLength)
	}
	return nil
}
