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
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// PublicKey is the long-term key that identifies a meter. Its text form is hexadecimal.
type PublicKey = keys.Public

// RootID identifies the trust root, the offline keys that certify the enrollment
// authority. It is Deployment.Root.ComputeID().
type RootID = trust.RootID

// EnrollmentRecord is a meter's signed statement of its public key, the root that it
// has pinned and its first epoch key. Its text form is hexadecimal.
type EnrollmentRecord = identity.Record

// GenerateIdentity stores a new long-term key in an empty storage, and pins root for
// the life of that key. There is no way to import a key: with an empty history, a key
// that was used before could report twice for an interval. If random is nil,
// crypto/rand is used.
func GenerateIdentity(storage Storage, root RootID, random io.Reader) (EnrollmentRecord, error) {
	if len(storage.List(0, math.MaxUint64)) > 0 {
		return EnrollmentRecord{}, errors.New("storage already holds a meter's key and state")
	}
	m := Meter{storage: storage, random: selectRandom(random)}
	var err error
	if m.key, err = keys.Generate(m.random); err == nil {
		err = m.storeIdentity(root)
	}
	if err != nil {
		return EnrollmentRecord{}, err
	}
	return m.makeEnrollmentRecord()
}

func (m *Meter) storeIdentity(root RootID, changes ...Entry) error {
	nextKey, err := m.generateNextKey()
	if err != nil {
		return err
	}
	return m.commitChanges(append(changes, nextKey, Entry{Key: kindRoot.makeKey(0), Value: root[:]},
		m.makePrivateKeyRecord())...)
}

func (m *Meter) makePrivateKeyRecord() Entry {
	return Entry{Key: kindPrivateKey.makeKey(0), Value: append([]byte{m.getStateVersion()}, m.key.Bytes()...)}
}

// getStateVersion returns the lowest version whose firmware may open the state. Firmware of gatelessStateVersion
// ignores the gate's records, so a meter can be rolled back to it. But it would never erase a held reading.
func (m *Meter) getStateVersion() byte {
	if len(m.gate.held) > 0 {
		return stateVersion
	}
	return gatelessStateVersion
}

// LoadPublicKey returns the public half of the key in storage, or ErrNoKey.
func LoadPublicKey(storage Storage) (PublicKey, error) {
	m := Meter{storage: storage}
	err := m.loadKey()
	return m.publicKey, err
}

// LoadEnrollmentRecord returns the record of the meter in storage, with the epoch key
// that it will use in the next roster that it installs.
func LoadEnrollmentRecord(storage Storage) (EnrollmentRecord, error) {
	m := Meter{storage: storage}
	if err := m.loadKey(); err != nil {
		return EnrollmentRecord{}, err
	}
	return m.makeEnrollmentRecord()
}

func (m *Meter) makeEnrollmentRecord() (EnrollmentRecord, error) {
	root := m.storage.Get(kindRoot.makeKey(0))
	if len(root) != len(RootID{}) {
		return EnrollmentRecord{}, errors.New("meter state of version 1 pins its root at its next start")
	}
	nextKey, err := m.loadPrivateKey(kindNextKey, 0)
	if err != nil {
		return EnrollmentRecord{}, err
	}
	return identity.NewRecord(m.key, RootID(root), nextKey.Public()), nil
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

// Retire erases the meter's key and state, unacked readings included. Every
// later call returns ErrNoKey. No message and no clock value has that effect.
func (m *Meter) Retire() error {
	*m = Meter{storage: m.storage, stopErr: ErrNoKey}
	return EraseState(m.storage)
}

func (m *Meter) loadKey() (err error) {
	value := m.storage.Get(kindPrivateKey.makeKey(0))
	if len(value) == 0 {
		return ErrNoKey
	}
	if value[0] == 0 || value[0] > stateVersion {
		return fmt.Errorf("meter state has version %d, expected 1 to %d", value[0], stateVersion)
	}
	if m.key, err = keys.NewPrivate(value[1:]); err != nil {
		return describeCorruption(kindPrivateKey, 0, err)
	}
	m.publicKey = m.key.Public()
	return nil
}

func (m *Meter) hashDeployment(trustAnchor [sha256.Size]byte) []byte {
	d := m.deployment
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(slices.Concat(d.ID, trustAnchor[:]), uint64(d.Timing.Interval)))
	return hash[:]
}

// makeDeploymentRecord returns the record that binds the key to a deployment. It is
// stored with the first route. With a shorter interval, the meter could record the
// energy of a single second, and report it once the real length is back.
func (m *Meter) makeDeploymentRecord() Entry {
	return Entry{Key: kindDeployment.makeKey(0), Value: m.hashDeployment(m.deployment.Root.ComputeID())}
}

func (m *Meter) checkDeploymentRecord(trustAnchor [sha256.Size]byte) error {
	if stored := m.storage.Get(kindDeployment.makeKey(0)); stored != nil &&
		!bytes.Equal(stored, m.hashDeployment(trustAnchor)) {
		return errors.New("the deployment's id, root or timing.interval differs from the one with which " +
			"this meter first started")
	}
	return nil
}

func (m *Meter) checkDeployment() error {
	root, pinned := m.deployment.Root.ComputeID(), m.storage.Get(kindRoot.makeKey(0))
	successor := m.deployment.SuccessorRootID
	if !bytes.Equal(root[:], pinned) && (successor == RootID{} || !bytes.Equal(successor[:], pinned)) {
		return fmt.Errorf("%w: the deployment file has root %s, but this meter pinned %x with its identity",
			ErrWrongRoot, root, pinned)
	}
	return m.checkDeploymentRecord(root)
}

// upgradeState converts state of version 1, which pinned the authority's key at the first
// start. The root is then that key alone. All other records remain valid. Version 2 only lacks later kinds.
func (m *Meter) upgradeState() error {
	switch m.storage.Get(kindPrivateKey.makeKey(0))[0] {
	case gatelessStateVersion, stateVersion:
		return nil
	case 2:
		return m.commitChanges(m.makePrivateKeyRecord())
	}
	root := m.deployment.Root
	var authorityKey trust.PublicKey
	if len(root.Keys) == 1 {
		authorityKey = root.Keys[0]
	}
	if err := m.checkDeploymentRecord(authorityKey); err != nil {
		return err
	}
	return m.storeIdentity(root.ComputeID(), m.makeDeploymentRecord(),
		Entry{Key: kindNextKey.makeKey(version1MarkerID), Value: []byte{1}})
}
