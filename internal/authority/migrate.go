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

// migrateSteps derives the links and bases that the steps of an archive of version 3 lack. It does nothing if any
// step has one.
func (a *archive) migrateSteps() {
	for _, history := range a.Histories {
		if slices.ContainsFunc(history.Steps, func(step *enrollmentpb.SigningStep) bool {
			return len(step.Links) > 0 || step.BaseExpiryInterval != 0
		}) {
			return
		}
	}
	for _, meter := range a.Identities {
		if meter.Current != nil && meter.Former != nil {
			a.deriveLinks(meter.Former, meter.Current)
		}
	}
	for number, schedule := range a.signed {
		a.deriveBases(a.Histories[number].GetSteps(), schedule)
	}
}

// deriveLinks links the steps that have ended former and begun current, if they share their first interval. Of several
// such steps in the source it takes the last, which the center lacks whenever it lacks the move.
func (a *archive) deriveLinks(former, current *enrollmentpb.MeterEnrollment) {
	steps := a.Histories[current.Neighborhood].GetSteps()
	index := slices.IndexFunc(steps, func(step *enrollmentpb.SigningStep) bool {
		return step.BaseVersion < current.JoinVersion && current.JoinVersion <= step.Version
	})
	if index < 0 {
		return
	}
	join := steps[index]
	var candidates []*enrollmentpb.SigningStep
	for _, step := range a.Histories[former.Neighborhood].GetSteps() {
		if step.FirstInterval == join.FirstInterval && step.Version > former.JoinVersion &&
			(step.FirstInterval == former.UntilInterval || step.IsReplacement && join.IsReplacement) {
			candidates = append(candidates, step)
		}
	}
	// A link from the wrong step to a creation would discard a neighborhood that the center has.
	if len(candidates) == 0 || len(candidates) > 1 && join.BaseVersion == 0 {
		return
	}
	removal := candidates[len(candidates)-1]
	addLink(removal, current.Neighborhood, join.Version)
	addLink(join, former.Neighborhood, removal.Version)
}

func addLink(step *enrollmentpb.SigningStep, neighborhood, version uint32) {
	if !slices.ContainsFunc(step.Links, func(link *enrollmentpb.StepLink) bool {
		return link.Neighborhood == neighborhood && link.Version == version
	}) {
		step.Links = append(step.Links, &enrollmentpb.StepLink{Neighborhood: neighborhood, Version: version})
	}
}

// deriveBases stores what recordBase would have, back to the last step that replaces or precedes an earlier one.
// Of the steps that share a first interval, only the first gets a base, with the joins and removals of all.
func (a *archive) deriveBases(steps []*enrollmentpb.SigningStep, schedule roster.Schedule) {
	members := schedule.GetLatest().ListRemainingMembers()
	for index, step := range slices.Backward(steps) {
		var previousInterval uint32
		for _, earlier := range steps[:index] {
			previousInterval = max(previousInterval, earlier.FirstInterval)
		}
		base := schedule.FindRoster(step.FirstInterval - 1)
		if base == nil || step.BaseVersion == 0 || step.IsReplacement || step.FirstInterval < previousInterval {
			return
		}
		if step.FirstInterval > previousInterval {
			end := rosterEnd{a.findMaxExpiry(base, step.FirstInterval), schedule.ListMembers(step.FirstInterval - 1)}
			storeBase(step, end, members)
			members = end.members
		}
	}
}

// findMaxExpiry returns an upper bound of the expiry that amended had before its amendments from firstInterval on.
// Those may have extended it, which only a removal records. The center refuses a backfill that starts too early.
func (a *archive) findMaxExpiry(amended *roster.Roster, firstInterval uint32) uint32 {
	expiry := amended.ExpiryInterval
	for _, member := range amended.Members {
		if member.Until < firstInterval {
			continue
		}
		meter := a.registry[member.Key]
		for _, enrollment := range []*enrollmentpb.MeterEnrollment{meter.GetCurrent(), meter.GetFormer()} {
			if enrollment.GetUntilInterval() == member.Until && enrollment.GetNeighborhood() == amended.Neighborhood {
				expiry = min(expiry, enrollment.GetLiveUntilInterval())
			}
		}
	}
	return expiry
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
