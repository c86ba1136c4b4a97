package meter

import (
	"errors"
	"fmt"
	"io"
	"math"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/state"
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
	d := device.Device{Store: state.NewStore(storage), Random: selectRandom(random)}
	if err := d.GenerateIdentity(root); err != nil {
		return EnrollmentRecord{}, err
	}
	return d.MakeEnrollmentRecord()
}

// LoadPublicKey returns the public half of the key in storage, or ErrNoKey.
func LoadPublicKey(storage Storage) (PublicKey, error) {
	d := device.Device{Store: state.NewStore(storage)}
	err := d.LoadKey()
	return d.PublicKey, err
}

// LoadEnrollmentRecord returns the record of the meter in storage, with the epoch key
// that it will use in the next roster that it installs.
func LoadEnrollmentRecord(storage Storage) (EnrollmentRecord, error) {
	d := device.Device{Store: state.NewStore(storage)}
	if err := d.LoadKey(); err != nil {
		return EnrollmentRecord{}, err
	}
	return d.MakeEnrollmentRecord()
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
	m.machine.Stop(ErrNoKey)
	return EraseState(m.machine.Device.Store.GetStorage())
}
