package device

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/meter/internal/state"
)

// Version1MarkerID is the ID of the KindNextKey record that the conversion of version 1 stores, and that the first
// epoch of the current roster format deletes. Such a meter may have no epoch, and be in a roster of format 1.
const Version1MarkerID = 1<<32 + 1

// GenerateIdentity stores a new long-term key and a first epoch key, and pins root.
func (d *Device) GenerateIdentity(root trust.RootID) (err error) {
	if d.Key, err = keys.Generate(d.Random); err != nil {
		return err
	}
	return d.storeIdentity(root)
}

func (d *Device) storeIdentity(root trust.RootID, changes ...state.Entry) error {
	nextKey, err := d.GenerateEpochKey()
	if err != nil {
		return err
	}
	return d.Store.Commit(append(changes, state.KindNextKey.MakeRecord(0, nextKey),
		state.KindRoot.MakeRecord(0, root[:]), d.makePrivateKeyRecord())...)
}

// GenerateEpochKey returns a private key that is random, so that nothing which remains after its erasure derives it.
func (d *Device) GenerateEpochKey() ([]byte, error) {
	key := make([]byte, keys.Size)
	if _, err := io.ReadFull(d.Random, key); err != nil {
		return nil, fmt.Errorf("generate epoch key: %w", err)
	}
	return key, nil
}

func (d *Device) makePrivateKeyRecord() state.Entry {
	return state.KindPrivateKey.MakeRecord(0, append([]byte{state.GatelessVersion}, d.Key.Bytes()...))
}

// LoadKey sets Key and PublicKey, or returns ErrNoKey.
func (d *Device) LoadKey() (err error) {
	value := d.Store.Get(state.KindPrivateKey, 0)
	if len(value) == 0 {
		return ErrNoKey
	}
	if value[0] == 0 || value[0] > state.CurrentVersion {
		return fmt.Errorf("meter state has version %d, expected 1 to %d", value[0], state.CurrentVersion)
	}
	if d.Key, err = keys.NewPrivate(value[1:]); err != nil {
		return state.KindPrivateKey.DescribeCorruption(0, err)
	}
	d.PublicKey = d.Key.Public()
	return nil
}

// LoadPrivateKey returns the epoch key in a record.
func (d *Device) LoadPrivateKey(kind state.Kind, id uint64) (*keys.Private, error) {
	key, err := keys.NewPrivate(d.Store.Get(kind, id))
	if err != nil {
		return nil, kind.DescribeCorruption(id, err)
	}
	return key, nil
}

// MakeEnrollmentRecord returns the record with the pinned root and the unused epoch key.
func (d *Device) MakeEnrollmentRecord() (identity.Record, error) {
	root := d.Store.Get(state.KindRoot, 0)
	if len(root) != len(trust.RootID{}) {
		return identity.Record{}, errors.New("meter state of version 1 pins its root at its next start")
	}
	nextKey, err := d.LoadPrivateKey(state.KindNextKey, 0)
	if err != nil {
		return identity.Record{}, err
	}
	return identity.NewRecord(d.Key, trust.RootID(root), nextKey.Public()), nil
}

func (d *Device) hashDeployment(trustAnchor [sha256.Size]byte) []byte {
	prefix := slices.Concat(d.Deployment.ID, trustAnchor[:])
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(prefix, uint64(d.Deployment.Timing.Interval)))
	return hash[:]
}

// MakeDeploymentRecord returns the record that binds the key to the deployment. It is stored with the first route.
// With a shorter Timing.Interval, the meter could record the energy of a single second, and report it once the real
// length is back.
func (d *Device) MakeDeploymentRecord() state.Entry {
	return state.KindDeployment.MakeRecord(0, d.hashDeployment(d.Deployment.Root.ComputeID()))
}

func (d *Device) checkDeploymentRecord(trustAnchor [sha256.Size]byte) error {
	if stored := d.Store.Get(state.KindDeployment, 0); stored != nil &&
		!bytes.Equal(stored, d.hashDeployment(trustAnchor)) {
		return errors.New("the deployment's id, root or timing.interval differs from the one with which " +
			"this meter first started")
	}
	return nil
}

func (d *Device) checkDeployment() error {
	root, pinned := d.Deployment.Root.ComputeID(), d.Store.Get(state.KindRoot, 0)
	successor := d.Deployment.SuccessorRootID
	if !bytes.Equal(root[:], pinned) && (successor == trust.RootID{} || !bytes.Equal(successor[:], pinned)) {
		return fmt.Errorf("%w: the deployment file has root %s, but this meter pinned %x with its identity",
			ErrWrongRoot, root, pinned)
	}
	return d.checkDeploymentRecord(root)
}

// upgradeState converts state of version 1, which pinned the authority's key at the first start. The root is then
// that key alone. All other records remain valid. Version 2 only lacks later kinds.
func (d *Device) upgradeState() error {
	switch d.Store.Get(state.KindPrivateKey, 0)[0] {
	case state.GatelessVersion, state.CurrentVersion:
		return nil
	case 2:
		return d.Store.Commit(d.makePrivateKeyRecord())
	}
	root := d.Deployment.Root
	var authorityKey trust.PublicKey
	if len(root.Keys) == 1 {
		authorityKey = root.Keys[0]
	}
	if err := d.checkDeploymentRecord(authorityKey); err != nil {
		return err
	}
	return d.storeIdentity(root.ComputeID(), d.MakeDeploymentRecord(),
		state.KindNextKey.MakeRecord(Version1MarkerID, []byte{1}))
}
