package authority

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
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
	return atomicfile.Write(filepath.Join(a.path, RootName), deploymentfile.EncodeRoot(a.root), 0o644)
}

// flatArchive is the content of an archive before version 5, which is one message.
type flatArchive struct {
	*enrollmentpb.AuthorityArchive
	// signed replaces Rosters, and is indexed by neighborhood number.
	signed map[uint32]roster.Schedule
	// registry indexes Identities.
	registry map[keys.Public]*enrollmentpb.MeterIdentity
}

func newFlatArchive(stored *enrollmentpb.AuthorityArchive, rosters []*roster.Roster) (*flatArchive, error) {
	a := &flatArchive{stored, map[uint32]roster.Schedule{}, map[keys.Public]*enrollmentpb.MeterIdentity{}}
	for _, r := range rosters {
		a.signed[r.Neighborhood] = append(a.signed[r.Neighborhood], r)
	}
	return a, indexIdentities(a.registry, a.Identities)
}

// addIdentity returns the registry's entry for key, which it creates if necessary.
func (a *flatArchive) addIdentity(key keys.Public) *enrollmentpb.MeterIdentity {
	meter := a.registry[key]
	if meter == nil {
		meter = &enrollmentpb.MeterIdentity{Key: key[:]}
		a.Identities, a.registry[key] = append(a.Identities, meter), meter
	}
	return meter
}

// loadView returns a view of destination that has the completed content of a.
func (a *flatArchive) loadView(destination *archive, timing deployment.Timing) *view {
	a.completeHistories(timing)
	v := newView(destination)
	v.identities = a.registry
	for number, schedule := range a.signed {
		n := v.getNeighborhood(number)
		n.schedule, n.history = schedule, a.Histories[number]
	}
	return v
}

// migrate moves the content of an archive before version 5 from the head to records. That needs a proposal, because
// version 1 lacks the timing.
func (a *archive) migrate(timing deployment.Timing) error {
	if a.NumberById == nil {
		a.NumberById = map[string]uint32{}
	}
	rosters, err := parseRosters(a.Rosters)
	if err != nil {
		return err
	}
	flat, err := newFlatArchive(a.AuthorityArchive, rosters)
	if err != nil {
		return err
	}
	v := flat.loadView(a, timing)
	if err := a.migrateRegistrations(a.Identities); err != nil {
		return err
	}
	a.Rosters, a.Identities, a.Histories = nil, nil, nil
	return v.storeChanges()
}

// migrateRegistrations adds meters to the registry, and moves their first epoch keys there.
func (a *archive) migrateRegistrations(meters []*enrollmentpb.MeterIdentity) error {
	added := newRegistrations{}
	for _, meter := range meters {
		var key, firstEpochKey keys.Public
		copy(key[:], meter.Key)
		copy(firstEpochKey[:], meter.FirstEpochKey)
		added.add(key, firstEpochKey)
		meter.FirstEpochKey = nil
	}
	_, err := a.putRegistrations(added)
	return err
}

// completeHistories derives what the histories lack. Where the archive does not have a fact, it assumes the worst for
// privacy.
func (a *flatArchive) completeHistories(timing deployment.Timing) {
	if a.Histories == nil {
		a.deriveHistories()
	}
	isOld := map[uint32]bool{}
	for number, history := range a.Histories {
		if len(history.EpochStarts) == 0 {
			isOld[number] = true
			migrateHistory(history, a.signed[number], timing)
		}
	}
	if len(isOld) > 0 {
		a.migrateEnrollments(isOld)
		a.deriveUnknownCommittees(isOld, timing)
	}
}

func migrateHistory(history *enrollmentpb.NeighborhoodHistory, schedule roster.Schedule, timing deployment.Timing) {
	history.EpochStarts, history.Moves = map[uint32]uint32{0: 0}, map[uint32]*enrollmentpb.Move{}
	history.LastChangeVersion = uint32(schedule.GetLatest().Version)
	for _, r := range schedule {
		if history.RosterDigests = append(history.RosterDigests, r.ComputeDigest()); !r.IsClosing() {
			history.EpochStarts[uint32(r.Epoch)] = r.FirstInterval
		}
	}
	unknownEpoch := uint32(schedule.GetLatest().Epoch) - 1
	for history.EpochStarts[unknownEpoch] != 0 {
		unknownEpoch--
	}
	history.EpochStarts[unknownEpoch] = 0
	// Version 3 has only the expiry of a committee's roster. The epoch begins with its step or, if that was missed,
	// with the next.
	for _, draw := range history.Draws {
		index := slices.IndexFunc(history.Steps,
			func(s *enrollmentpb.SigningStep) bool { return s.Version >= draw.Version })
		for _, committee := range history.Committees {
			if committee.Epoch == draw.Epoch && index >= 0 {
				committee.ExpiryInterval = max(committee.ExpiryInterval,
					findKeyExpiry(history.Steps[index].FirstInterval, timing))
			}
		}
	}
	recordCommittees(history, schedule, timing)
	for _, step := range history.Steps {
		for _, link := range step.Links {
			addMove(history, link.Neighborhood, step.Version, step.FirstInterval)
		}
	}
}

func addMove(history *enrollmentpb.NeighborhoodHistory, other, version, interval uint32) {
	known := history.Moves[other]
	history.Moves[other] = &enrollmentpb.Move{
		Version: max(version, known.GetVersion()), Interval: max(interval, known.GetInterval()),
	}
}

// migrateEnrollments adds each meter's key origin, and its last move, for which the steps of version 3 have no links.
// The registry lacks the source's version, so that is taken to be its last.
func (a *flatArchive) migrateEnrollments(isOld map[uint32]bool) {
	for _, meter := range a.Identities {
		current, former := meter.Current, meter.Former
		if current == nil || !isOld[current.Neighborhood] {
			continue
		}
		if joined := a.signed[current.Neighborhood].FindRoster(current.FromInterval); joined != nil {
			current.KeyOriginInterval = joined.FirstInterval
		}
		if former != nil && current.Neighborhood != former.Neighborhood {
			addMove(a.Histories[current.Neighborhood], former.Neighborhood,
				cmp.Or(current.JoinVersion, uint32(a.signed[current.Neighborhood].GetLatest().Version)),
				current.FromInterval)
			addMove(a.Histories[former.Neighborhood], current.Neighborhood,
				uint32(a.signed[former.Neighborhood].GetLatest().Version), former.UntilInterval)
		}
	}
}

// deriveUnknownCommittees adds a committee for each neighborhood whose last epoch has the keys of a committee that
// version 3 may have deleted. Every meter that has been enrolled since the origin of those keys counts as its holder.
func (a *flatArchive) deriveUnknownCommittees(isOld map[uint32]bool, timing deployment.Timing) {
	unknown := map[uint32]*enrollmentpb.Committee{}
	for number := range isOld {
		history := a.Histories[number]
		expiry := findKeyExpiry(history.KeyOriginInterval, timing)
		if history.KeyOriginInterval != 0 && !hasCommitteesBackTo(history, expiry) {
			unknown[number] = &enrollmentpb.Committee{ExpiryInterval: expiry}
			history.Committees = append(history.Committees, unknown[number])
		}
	}
	for _, meter := range a.Identities {
		for _, e := range []*enrollmentpb.MeterEnrollment{meter.Current, meter.Former} {
			if committee := unknown[e.GetNeighborhood()]; e != nil && committee != nil &&
				(e.UntilInterval == 0 || e.UntilInterval > a.Histories[e.Neighborhood].KeyOriginInterval) {
				committee.HolderKeys = append(committee.HolderKeys, meter.Key...)
			}
		}
	}
}

// hasCommitteesBackTo reports whether history has the whole committee of every epoch, back to one before the last
// whose keys expire by keyExpiry, or to the first.
func hasCommitteesBackTo(history *enrollmentpb.NeighborhoodHistory, keyExpiry uint32) bool {
	for epoch := slices.Max(slices.Collect(maps.Keys(history.EpochStarts))); epoch > 1; epoch-- {
		index := slices.IndexFunc(history.Committees,
			func(c *enrollmentpb.Committee) bool { return c.Epoch == epoch-1 })
		if index < 0 || len(history.Committees[index].EpochKeys) == 0 {
			return false
		}
		if history.Committees[index].ExpiryInterval <= keyExpiry {
			break
		}
	}
	return true
}

// deriveHistories derives the enrollments and the histories from the rosters, which
// are all that an archive of version 1 holds. Their members become established
// peers, and the meters that they removed are retired.
func (a *flatArchive) deriveHistories() {
	a.Histories = map[uint32]*enrollmentpb.NeighborhoodHistory{}
	for _, number := range slices.Sorted(maps.Keys(a.signed)) {
		schedule, history := a.signed[number], &enrollmentpb.NeighborhoodHistory{}
		latest, enrollments := schedule.GetLatest(), map[keys.Public]*enrollmentpb.MeterEnrollment{}
		history.Memberships = []*enrollmentpb.Membership{
			{Version: uint32(latest.Version), MeterCount: uint32(len(latest.ListRemainingMembers()))},
		}
		for index, r := range schedule {
			history.LiveUntilInterval = max(history.LiveUntilInterval, r.ExpiryInterval)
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

func (a *flatArchive) addEnrollment(neighborhood uint32, member roster.Member) *enrollmentpb.MeterEnrollment {
	meter := a.addIdentity(member.Key)
	enrollment := &enrollmentpb.MeterEnrollment{Neighborhood: neighborhood, FromInterval: member.From}
	if member.From < meter.Current.GetFromInterval() {
		meter.Former = enrollment
	} else {
		meter.Current, meter.Former = enrollment, meter.Current
	}
	return enrollment
}
