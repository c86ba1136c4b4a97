package authority

// The registry finds a meter by its key. A bucket has the keys with one prefix, and two records:
//
//	registrationRecords  for each meter, in order of registration: its key, then its first epoch key
//	homeRecords          in that order, as far as needed: uint32 1 + the neighborhood that has its identity, or 0
//
// Invariant: an entry is never deleted, and keeps its index.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

const (
	// bucketBits gives the buckets of 24 million meters 6 KB each.
	bucketBits       = 18
	registrationSize = 2 * keys.Size
	homeSize         = 4
)

var errMissingIdentity = errors.New("the archive lacks the identity of a meter that its registry lists")

func getBucket(key keys.Public) uint64 {
	return uint64(binary.BigEndian.Uint32(key[:]) >> (32 - bucketBits))
}

// findIndex returns the index of key in a record of registrationRecords, or -1.
func findIndex(registrations []byte, key keys.Public) int {
	for offset := 0; offset+registrationSize <= len(registrations); offset += registrationSize {
		if keys.Public(registrations[offset:]) == key {
			return offset / registrationSize
		}
	}
	return -1
}

// registration is the registry's entry for one meter.
type registration struct {
	index         int
	firstEpochKey keys.Public
	home          uint32
	hasHome       bool
}

// findRegistration returns nil if key is not registered.
func (a *archive) findRegistration(key keys.Public) (*registration, error) {
	registrations, err := a.store.Get(registrationRecords + getBucket(key))
	index := findIndex(registrations, key)
	if index < 0 {
		return nil, err
	}
	homes, err := a.store.Get(homeRecords + getBucket(key))
	if err != nil {
		return nil, err
	}
	found := &registration{index: index, firstEpochKey: keys.Public(registrations[index*registrationSize+keys.Size:])}
	if len(homes) >= (index+1)*homeSize {
		home := binary.BigEndian.Uint32(homes[index*homeSize:])
		found.home, found.hasHome = home-1, home != 0
	}
	return found, nil
}

// setHome records that the neighborhood of the current enrollment of meter stores its identity.
func (a *archive) setHome(meter *enrollmentpb.MeterIdentity) error {
	key := keys.Public(meter.Key)
	registered, err := a.findRegistration(key)
	if registered == nil {
		return errors.Join(fmt.Errorf("the registry lacks the key %s", key), err)
	}
	a.homeMutex.Lock()
	defer a.homeMutex.Unlock()
	previous, err := a.store.Get(homeRecords + getBucket(key))
	if err != nil {
		return err
	}
	homes := make([]byte, max(len(previous), (registered.index+1)*homeSize))
	copy(homes, previous)
	binary.BigEndian.PutUint32(homes[registered.index*homeSize:], meter.Current.Neighborhood+1)
	return a.store.Put(homeRecords+getBucket(key), homes)
}

// newRegistrations holds entries of registrationRecords, by bucket.
type newRegistrations map[uint64][]byte

// add takes a zero firstEpochKey for a meter without an enrollment record.
func (n newRegistrations) add(key, firstEpochKey keys.Public) {
	n[getBucket(key)] = append(append(n[getBucket(key)], key[:]...), firstEpochKey[:]...)
}

// putRegistrations adds added to the registry, empties it, and returns the number of new keys.
func (a *archive) putRegistrations(added newRegistrations) (newCount int, err error) {
	for _, bucket := range slices.Sorted(maps.Keys(added)) {
		stored, err := a.store.Get(registrationRecords + bucket)
		if err != nil {
			return 0, err
		}
		registrations := append(make([]byte, 0, len(stored)+len(added[bucket])), stored...)
		for entry := range slices.Chunk(added[bucket], registrationSize) {
			if index := findIndex(registrations, keys.Public(entry)); index < 0 {
				registrations, newCount = append(registrations, entry...), newCount+1
			} else if keys.Public(entry[keys.Size:]) != (keys.Public{}) {
				copy(registrations[index*registrationSize:], entry)
			}
		}
		if err := a.store.Put(registrationRecords+bucket, registrations); err != nil {
			return 0, err
		}
		delete(added, bucket)
	}
	return newCount, nil
}
