package authority

import (
	"fmt"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// archive is the stored archive with its indexes.
type archive struct {
	*enrollmentpb.AuthorityArchive
	// signed replaces Rosters, and is indexed by neighborhood number.
	signed map[uint32]roster.Schedule
	// registry indexes Identities.
	registry map[keys.Public]*enrollmentpb.MeterIdentity
}

func newArchive() *archive {
	return &archive{
		AuthorityArchive: &enrollmentpb.AuthorityArchive{}, signed: map[uint32]roster.Schedule{},
		registry: map[keys.Public]*enrollmentpb.MeterIdentity{},
	}
}

func readArchive(path string) (*archive, error) {
	a := newArchive()
	if _, err := enrollmentpb.ReadFile(path, a.AuthorityArchive); err != nil {
		return nil, err
	}
	for _, encoded := range a.Rosters {
		r, err := roster.Parse(encoded)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		a.signed[r.Neighborhood] = append(a.signed[r.Neighborhood], r)
	}
	a.Rosters, a.registry = nil, make(map[keys.Public]*enrollmentpb.MeterIdentity, len(a.Identities))
	for _, meter := range a.Identities {
		if len(meter.Key) != keys.Size {
			return nil, fmt.Errorf("%s: an identity has %d bytes, expected %d", path, len(meter.Key), keys.Size)
		}
		a.registry[keys.Public(meter.Key)] = meter
	}
	return a, nil
}

func (a *archive) writeFile(path string) error {
	defer func() { a.Rosters = nil }()
	for _, number := range slices.Sorted(maps.Keys(a.signed)) {
		for _, r := range a.signed[number] {
			encoded, err := r.MarshalBinary()
			if err != nil {
				return err
			}
			a.Rosters = append(a.Rosters, encoded)
		}
	}
	_, err := enrollmentpb.WriteFile(path, a.AuthorityArchive)
	return err
}

// addIdentity returns the registry's entry for key, which it creates if necessary.
func (a *archive) addIdentity(key keys.Public) *enrollmentpb.MeterIdentity {
	meter := a.registry[key]
	if meter == nil {
		meter = &enrollmentpb.MeterIdentity{Key: key[:]}
		a.Identities, a.registry[key] = append(a.Identities, meter), meter
	}
	return meter
}
