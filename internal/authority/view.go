package authority

// A view loads what a rule asks for when it asks, so no rule can miss a fact because its batch did not expect it.
//
// Invariant: after a read has failed, a result of the view means nothing, and getError says so.

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// view is the part of an archive that one batch has loaded. Its lookups are safe for concurrent use.
type view struct {
	source *archive

	mutex         sync.RWMutex
	neighborhoods map[uint32]*neighborhood
	// identities has the meters that findIdentity has returned. Each is the same message as in its neighborhood.
	identities map[keys.Public]*enrollmentpb.MeterIdentity
	err        error
}

func newView(a *archive) *view {
	return &view{
		source: a, neighborhoods: map[uint32]*neighborhood{},
		identities: map[keys.Public]*enrollmentpb.MeterIdentity{},
	}
}

// loadOnce returns the entry of cache, which is a map of v. The first result of read for a key is the only one in use.
func loadOnce[Key comparable, Value any](v *view, cache map[Key]Value, key Key, read func(Key) (Value, error)) Value {
	v.mutex.RLock()
	value, isCached := cache[key]
	if v.mutex.RUnlock(); isCached {
		return value
	}
	value, err := read(key)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if _, isCached := cache[key]; !isCached {
		cache[key], v.err = value, cmp.Or(v.err, err)
	}
	return cache[key]
}

func (v *view) getError() error {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.err
}

func (v *view) getNeighborhood(number uint32) *neighborhood {
	return loadOnce(v, v.neighborhoods, number, v.source.readNeighborhood)
}

// findIdentity returns nil for a key that no manufacturer has registered.
func (v *view) findIdentity(key keys.Public) *enrollmentpb.MeterIdentity {
	return loadOnce(v, v.identities, key, func(key keys.Public) (*enrollmentpb.MeterIdentity, error) {
		registered, err := v.source.findRegistration(key)
		switch {
		case registered == nil:
			return nil, err
		case !registered.hasHome:
			return &enrollmentpb.MeterIdentity{Key: key[:], FirstEpochKey: registered.firstEpochKey[:]}, nil
		}
		meter := v.getNeighborhood(registered.home).identities[key]
		if meter == nil {
			return nil, errMissingIdentity
		}
		return meter, nil
	})
}

// findFirstEpochKey returns the epoch key in the enrollment record of meter, or zero.
func (v *view) findFirstEpochKey(meter *enrollmentpb.MeterIdentity) (key keys.Public) {
	if copy(key[:], meter.FirstEpochKey) > 0 {
		return key
	}
	registered, err := v.source.findRegistration(keys.Public(meter.Key))
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.err = cmp.Or(v.err, err); registered != nil {
		key = registered.firstEpochKey
	}
	return key
}

// storeChanges moves each meter that has joined a neighborhood there, and puts every loaded one in the archive.
func (v *view) storeChanges() error {
	var joined []*enrollmentpb.MeterIdentity
	for key, meter := range v.identities {
		if meter.GetCurrent() == nil || v.getNeighborhood(meter.Current.Neighborhood).identities[key] != nil {
			continue
		}
		if meter.Former != nil {
			source := v.getNeighborhood(meter.Former.Neighborhood)
			delete(source.identities, key)
			source.formerKeys[key] = true
		}
		v.getNeighborhood(meter.Current.Neighborhood).identities[key], joined = meter, append(joined, meter)
		meter.FirstEpochKey = nil
	}
	var numbers []uint32
	for _, number := range slices.Collect(maps.Keys(v.neighborhoods)) {
		if latest := v.neighborhoods[number].schedule.GetLatest(); latest != nil {
			v.source.NumberById[latest.NeighborhoodID], numbers = number, append(numbers, number)
			v.source.recordVersion(number, uint32(latest.Version))
		}
	}
	return cmp.Or(v.err, runInChunks(joined, v.source.setHome), runInParallel(numbers, func(number uint32) error {
		return v.source.putNeighborhood(number, v.neighborhoods[number])
	}))
}
