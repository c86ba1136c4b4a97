package authority_test

// The limits of docs/authority.md and docs/threat-model.md, stated over signed rosters alone. The oracle uses no code
// or constant of package authority, and neither its archive nor its verdicts.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

const (
	dayIntervalCount     = 96
	erasureIntervalCount = 7 * dayIntervalCount
)

// enrollmentKey is one meter in one neighborhood.
type enrollmentKey struct {
	neighborhood uint32
	meter        keys.Public
}

// installedKey is the epoch key of a meter that has installed roster.
type installedKey struct {
	roster   *roster.Roster
	epochKey keys.Public
}

// privacyOracle assumes that under 365 days pass, and that only move, draws and gap are excepted.
type privacyOracle struct {
	// rosters has all that were signed, in order. The operator can keep any of them in use until it expires.
	rosters []*roster.Roster
	// schedules is what a center would hold that had applied each roster.
	schedules map[uint32]roster.Schedule
	// departures has the interval from which the operator may collect a meter. A future one can be cancelled.
	departures map[enrollmentKey]uint32
	erasures   map[installedKey]uint32
}

// addRosters records rosters that are signed in currentInterval, and returns the first limit that is now exceeded.
func (o *privacyOracle) addRosters(rosters []*roster.Roster, currentInterval uint32) error {
	for _, r := range rosters {
		if !slices.ContainsFunc(o.rosters, func(known *roster.Roster) bool { return known.Header == r.Header }) {
			o.rosters, o.schedules[r.Neighborhood] = append(o.rosters, r), o.schedules[r.Neighborhood].Put(r)
			o.recordEpochKeys(r, currentInterval)
		}
	}
	maps.DeleteFunc(o.departures, func(_ enrollmentKey, interval uint32) bool { return interval > currentInterval })
	if err := o.replayMemberships(currentInterval); err != nil {
		return err
	}
	for _, r := range o.rosters {
		if err := cmp.Or(o.checkCommittee(r), o.checkClosureTime(r)); err != nil {
			return fmt.Errorf("%s, version %d, epoch %d: %w", r.NeighborhoodID, r.Version, r.Epoch, err)
		}
	}
	return nil
}

// recordEpochKeys postpones the erasure of each key in r, for the holders that have installed an earlier roster with
// it. Those accept r only before they erase that key, and within its 45 days.
func (o *privacyOracle) recordEpochKeys(r *roster.Roster, currentInterval uint32) {
	erasure := r.ExpiryInterval + erasureIntervalCount
	for _, member := range r.Members {
		for _, installed := range o.rosters {
			key := installedKey{installed, member.EpochKey}
			if installed == r || currentInterval < o.erasures[key] &&
				r.ExpiryInterval <= installed.FirstInterval+45*dayIntervalCount {
				o.erasures[key] = max(o.erasures[key], erasure)
			}
		}
	}
}

// listBoundaries returns currentInterval, and each later interval in which a membership may change.
func (o *privacyOracle) listBoundaries(currentInterval uint32) []uint32 {
	isBoundary := map[uint32]bool{currentInterval: true}
	for _, r := range o.rosters {
		isBoundary[max(r.FirstInterval, currentInterval)] = true
		for _, member := range r.Members {
			isBoundary[max(member.From, currentInterval)], isBoundary[max(member.Until, currentInterval)] = true, true
		}
	}
	return slices.Sorted(maps.Keys(isBoundary))
}

// replayMemberships records the departures after currentInterval, and checks each membership from then on.
func (o *privacyOracle) replayMemberships(currentInterval uint32) error {
	var before map[enrollmentKey]bool
	for _, interval := range o.listBoundaries(currentInterval) {
		after, isEnrolled := map[enrollmentKey]bool{}, map[keys.Public]bool{}
		for number, schedule := range o.schedules {
			members := schedule.ListMembers(interval) // A backfill can revive an expired roster.
			if len(members) > 0 && o.isBackfill(schedule.FindRoster(interval)) {
				// A backfill continues the center's roster, which lacks any missed change. No meter leaves by that.
				for key := range before {
					if key.neighborhood == number {
						after[key] = true
					}
				}
				for _, member := range members {
					after[enrollmentKey{number, member.Key}] = true
				}
				continue
			}
			for _, member := range members {
				key := enrollmentKey{number, member.Key}
				after[key] = true
				// A new epoch may carry a missed removal as a scheduled one.
				if isEnrolled[member.Key] ||
					interval > currentInterval && member.Until == 0 && o.isRetired(key, before) {
					return fmt.Errorf("at interval %d, %s is retired or enrolled twice", interval, member.ID)
				}
				isEnrolled[member.Key] = true
			}
			if err := o.checkMembership(number, members); err != nil {
				return fmt.Errorf("%s, interval %d: %w", schedule[0].NeighborhoodID, interval, err)
			}
		}
		for key := range before {
			if !after[key] {
				o.departures[key] = cmp.Or(o.departures[key], interval)
			}
		}
		before = after
	}
	return nil
}

// isBackfill also holds for an amended backfill. Only that kind of epoch has the seed of a later one.
func (o *privacyOracle) isBackfill(r *roster.Roster) bool {
	return slices.ContainsFunc(o.rosters, func(next *roster.Roster) bool {
		return next.Seed == r.Seed && next.Epoch > r.Epoch
	})
}

// isRetired reports whether the meter of key has left that neighborhood, and is in none of enrollments.
func (o *privacyOracle) isRetired(key enrollmentKey, enrollments map[enrollmentKey]bool) bool {
	for number := range o.schedules {
		if enrollments[enrollmentKey{number, key.meter}] {
			return false
		}
	}
	return o.departures[key] != 0
}

// listFounders returns the members of a neighborhood's first roster. All others are newcomers.
func (o *privacyOracle) listFounders(number uint32) []roster.Member {
	index := slices.IndexFunc(o.rosters, func(r *roster.Roster) bool { return r.Neighborhood == number })
	return o.rosters[index].Members
}

// countNewcomers compares keys, because a meter can get another ID.
func (o *privacyOracle) countNewcomers(number uint32, members []roster.Member) int {
	isNew := map[keys.Public]bool{}
	for _, member := range members {
		isNew[member.Key] = true
	}
	for _, founder := range o.listFounders(number) {
		delete(isNew, founder.Key)
	}
	return len(isNew)
}

func (o *privacyOracle) checkMembership(number uint32, members []roster.Member) error {
	founders := o.listFounders(number)
	peerCount := len(members) - o.countNewcomers(number, members) - 1
	if len(members) > 0 && (len(members) < 50 || 2*peerCount < max(len(members), len(founders))-1) {
		return fmt.Errorf("a home among %d meters has %d of its %d peers", len(members), peerCount, len(founders)-1)
	}
	return nil
}

// checkCommittee counts a holder as collected if it leaves while any roster, of whichever epoch, keeps its key alive.
func (o *privacyOracle) checkCommittee(r *roster.Roster) error {
	var holders []roster.Member
	collectedCount := 0
	for _, slot := range r.Committee {
		holder := r.Members[slot]
		departure, hasLeft := o.departures[enrollmentKey{r.Neighborhood, holder.Key}]
		if holders = append(holders, holder); hasLeft && departure < o.erasures[installedKey{r, holder.EpochKey}] {
			collectedCount++
		}
	}
	newcomerCount := o.countNewcomers(r.Neighborhood, holders)
	if max(collectedCount, newcomerCount) > 6 {
		return fmt.Errorf("of %d holders, %d leave with their keys and %d are newcomers, expected at most 6 each",
			len(holders), collectedCount, newcomerCount)
	}
	return nil
}

func (o *privacyOracle) checkClosureTime(r *roster.Roster) error {
	if latest := o.schedules[r.Neighborhood].GetLatest(); latest.IsClosing() && !r.IsClosing() &&
		latest.FirstInterval < r.ExpiryInterval+erasureIntervalCount {
		return fmt.Errorf("version %d closes the neighborhood before the meters erase it", latest.Version)
	}
	return nil
}
