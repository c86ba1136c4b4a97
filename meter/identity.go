package meter

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// PublicKey is the X25519 key under which a meter is enrolled. Its text form is
// hexadecimal.
type PublicKey = keys.Public

// GenerateKey stores a new private key in an empty storage, and returns the
// public half. There is no way to import a key: with an empty history, a key
// that was used before could report twice for an interval. If random is nil,
// crypto/rand is used.
func GenerateKey(storage Storage, random io.Reader) (PublicKey, error) {
	if len(storage.List(0, math.MaxUint64)) > 0 {
		return PublicKey{}, errors.New("storage already holds a meter's key and state")
	}
	key, err := keys.Generate(selectRandom(random))
	if err != nil {
		return PublicKey{}, err
	}
	if err := storage.Commit(Entry{
		Key: kindPrivateKey.makeKey(0), Value: append([]byte{stateVersion}, key.Bytes()...),
	}); err != nil {
		return PublicKey{}, fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return key.Public(), nil
}

// LoadPublicKey returns the public half of the key in storage, or ErrNoKey.
func LoadPublicKey(storage Storage) (PublicKey, error) {
	m := Meter{storage: storage}
	err := m.loadKey()
	return m.publicKey, err
}

// EraseState deletes the private key and all other state from storage.
func EraseState(storage Storage) error {
	var deletions []Entry
	for _, key := range storage.List(0, math.MaxUint64) {
		deletions = append(deletions, Entry{Key: key, Purge: true})
	}
	if err := storage.Commit(deletions...); err != nil {
		return fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return nil
}

func (m *Meter) loadKey() (err error) {
	value := m.storage.Get(kindPrivateKey.makeKey(0))
	if len(value) == 0 {
		return ErrNoKey
	}
	if value[0] != stateVersion {
		return fmt.Errorf("meter state has version %d, expected %d", value[0], stateVersion)
	}
	if m.key, err = keys.NewPrivate(value[1:]); err != nil {
		return describeCorruption(kindPrivateKey, 0, err)
	}
	m.publicKey = m.key.Public()
	return nil
}

// makeDeploymentRecord returns the record that binds the key to a deployment. It
// is stored with the first route. No signature covers the interval length, and a
// shorter one would let the meter report the energy of a single second.
func (m *Meter) makeDeploymentRecord() Entry {
	d := m.deployment
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat(d.ID, d.AuthorityKey), uint64(d.Timing.Interval)))
	return Entry{Key: kindDeployment.makeKey(0), Value: hash[:]}
}

func (m *Meter) checkDeployment() error {
	expected := m.makeDeploymentRecord()
	if stored := m.storage.Get(expected.Key); stored != nil && !bytes.Equal(stored, expected.Value) {
		return errors.New("the deployment's id, authority_key or timing.interval differs from the one with which " +
			"this meter first started")
	}
	return nil
}

// Retire erases the meter's key and state, unacked readings included. Every
// later call returns ErrNoKey.
//
// A meter also retires by itself, once signed rosters show that it has been
// enrolled nowhere for 672 intervals. Until then a pending total may still need
// its share, and it may be moving to another neighborhood.
func (m *Meter) Retire() error {
	*m = Meter{storage: m.storage, stopErr: ErrNoKey}
	return EraseState(m.storage)
}

func (m *Meter) isDueToRetire(now Time) bool {
	end := m.getEnrollmentEnd()
	return end != 0 && end != noEnd &&
		uint64(m.deployment.Timing.IntervalAt(now.Wall)) > uint64(end)+deployment.RetainedIntervals
}

func (m *Meter) retireAfterRemoval(out *Output) error {
	pending := m.pending
	if err := m.Retire(); err != nil {
		return err
	}
	for _, report := range pending {
		out.addEvent(EventDropped, report.interval, errNotEnrolled)
	}
	out.addEvent(EventRetired, 0, nil)
	return nil
}
