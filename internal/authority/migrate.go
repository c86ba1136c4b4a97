package authority

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/roster"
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

// migrateCommittees extends each recent committee to the lifetime of its keys. An archive of version 3 has only its
// roster's expiry, and may lack that roster. The epoch begins with its step or, if that is abandoned, with the next.
func (r *Review) migrateCommittees(history *enrollmentpb.NeighborhoodHistory) {
	for _, draw := range history.Draws {
		steps := listStepsAfter(history, draw.Version-1)
		for _, committee := range history.Committees {
			if committee.Epoch == draw.Epoch && len(steps) > 0 {
				committee.ExpiryInterval = max(committee.ExpiryInterval,
					r.addDuration(steps[0].FirstInterval, roster.MaxEpochLength))
			}
		}
	}
}

// deriveHistories derives the enrollments and the histories from the rosters, which
// are all that an archive of version 1 holds. Their members become established
// peers, and the meters that they removed are retired.
func (a *archive) deriveHistories() {
	a.Histories = map[uint32]*enrollmentpb.NeighborhoodHistory{}
	for _, number := range slices.Sorted(maps.Keys(a.signed)) {
		schedule, history := a.signed[number], &enrollmentpb.NeighborhoodHistory{}
		latest, enrollments := schedule.GetLatest(), map[keys.Public]*enrollmentpb.MeterEnrollment{}
		history.Memberships = []*enrollmentpb.Membership{
			{Version: uint32(latest.Version), MeterCount: uint32(len(latest.ListRemainingMembers()))},
		}
		for index, r := range schedule {
			history.LiveUntilInterval = max(history.LiveUntilInterval, r.ExpiryInterval)
			if !r.IsClosing() {
				history.Draws = []*enrollmentpb.CommitteeDraw{{Epoch: uint32(r.Epoch), Version: uint32(r.Version)}}
			}
			for _, member := range r.Members {
				if enrollments[member.Key] == nil {
					enrollments[member.Key] = a.addEnrollment(number, member)
				}
				enrollment := enrollments[member.Key]
				if enrollment.UntilInterval = member.Until; r != latest {
					enrollment.UntilInterval = cmp.Or(member.Until, schedule[index+1].FirstInterval)
				}
			}
		}
		for _, enrollment := range enrollments {
			if enrollment.UntilInterval != 0 {
				enrollment.LiveUntilInterval = history.LiveUntilInterval
			}
		}
		a.Histories[number] = history
	}
}

func (a *archive) addEnrollment(neighborhood uint32, member roster.Member) *enrollmentpb.MeterEnrollment {
	meter := a.addIdentity(member.Key)
	enrollment := &enrollmentpb.MeterEnrollment{Neighborhood: neighborhood, FromInterval: member.From}
	if member.From < meter.Current.GetFromInterval() {
		meter.Former = enrollment
	} else {
		meter.Current, meter.Former = enrollment, meter.Current
	}
	return enrollment
}
