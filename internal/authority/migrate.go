package authority

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// migrateRoot gives a directory of version 1 the root that its meters pinned: its
// one key, which from now on signs certificates instead of rosters.
func (a *Authority) migrateRoot() error {
	key, err := readPublicKey(filepath.Join(a.path, PublicKeyName))
	if err != nil {
		return fmt.Errorf("%s is missing, and %w", RootName, err)
	}
	a.root = trust.NewSingleKeyRoot(key)
	return atomicfile.Write(filepath.Join(a.path, RootName), a.root.EncodeFile(), 0o644)
}

// migrateRosters derives the registry and the histories from the rosters, which
// are all that an archive of version 1 holds. Their members become established
// peers, and the meters that they removed are retired.
func (a *archive) migrateRosters() {
	a.Histories = map[uint32]*enrollmentpb.NeighborhoodHistory{}
	for _, number := range slices.Sorted(maps.Keys(a.signed)) {
		r := a.signed[number].GetLatest()
		a.Histories[number] = &enrollmentpb.NeighborhoodHistory{
			Memberships: []*enrollmentpb.Membership{
				{Version: uint32(r.Version), MeterCount: uint32(len(r.ListRemainingMembers()))},
			},
			LiveUntilInterval: r.ExpiryInterval,
			Draws:             []*enrollmentpb.CommitteeDraw{{Epoch: uint32(r.Epoch), Version: uint32(r.Version)}},
		}
		for _, member := range r.Members {
			meter := a.addIdentity(member.Key)
			enrollment := &enrollmentpb.MeterEnrollment{Neighborhood: number, FromInterval: member.From}
			if member.Until != 0 {
				enrollment.UntilInterval, enrollment.LiveUntilInterval = member.Until, r.ExpiryInterval
			}
			if member.From < meter.Current.GetFromInterval() {
				meter.Former = enrollment
			} else {
				meter.Current, meter.Former = enrollment, meter.Current
			}
		}
	}
}
