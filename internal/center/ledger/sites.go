package ledger

// Invariants:
//   - The site of an interval that has an outcome never changes.
//   - An ID or a name, past or scheduled, belongs to one neighborhood.

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ListSiteChanges returns the argument of site.BuildHistory for group.
func (s *State) ListSiteChanges(group *Group) []*rpc.SiteChange {
	if len(group.SiteChanges) > 0 {
		return group.SiteChanges
	}
	return []*rpc.SiteChange{{
		Neighborhood: group.Number,
		Name:         group.Id, Feeder: group.Feeder, Substation: s.GetMesh(group.Mesh).GetDefinition().GetName(),
	}}
}

// ListNames returns the ID of g and every name, possibly with repetitions.
func (g *Group) ListNames() []string {
	names := []string{g.Id}
	for _, change := range g.SiteChanges {
		if change.Name != "" {
			names = append(names, change.Name)
		}
	}
	return names
}

func (u *update) changeSite(change *rpc.SiteChange) error {
	group := u.GetGroup(change.Neighborhood)
	if group == nil {
		return Rejectf("site_changes: neighborhood %d does not exist", change.Neighborhood)
	}
	if err := validateSiteChange(group, change); err != nil {
		return err
	}
	earliest := u.Metadata.LatestInterval + 1
	change.FirstInterval = cmp.Or(change.FirstInterval, max(u.timing.IntervalAt(u.now), earliest))
	if change.FirstInterval < earliest {
		return Rejectf("neighborhood %q: settled totals never change, so the earliest possible time is %s",
			group.Id, u.timing.StartTime(earliest).Format(time.RFC3339))
	}
	group = group.clone()
	if u.Metadata.FormatVersion > 3 {
		group.withdrawFields(change, earliest)
	}
	u.insertSiteChange(group, change)
	u.storeGroup(group)
	return nil
}

// withdrawFields clears, in change and in the stored change of its interval, each field that change sets back to
// the previous value. Otherwise that field would undo any change that precedes it. Another field with the previous
// value is kept, because it may postpone a change from the interval earliest on.
func (g *Group) withdrawFields(change *rpc.SiteChange, earliest uint32) {
	index := slices.IndexFunc(g.SiteChanges, func(stored *rpc.SiteChange) bool {
		return stored.FirstInterval == change.FirstInterval
	})
	if index <= 0 {
		return
	}
	stored, history := g.SiteChanges[index], site.BuildHistory(g.SiteChanges)
	// Without a withdrawn change before it, an equal change is a repeated command, and no withdrawal of a return.
	wasWithdrawn, followsWithdrawal := isWithdrawn(stored), slices.ContainsFunc(g.SiteChanges[1:index], isWithdrawn)
	withdrawField := func(value, storedValue *string, getField func(*site.Site) string) {
		if *value == "" || *value != getField(history.FindSite(change.FirstInterval-1)) {
			return
		}
		mayPostpone := slices.ContainsFunc(history, func(s site.Site) bool {
			return earliest <= s.FirstInterval && s.FirstInterval < change.FirstInterval &&
				getField(history.FindSite(s.FirstInterval-1)) != *value
		})
		if *storedValue != "" && *storedValue != *value ||
			!mayPostpone && (wasWithdrawn || followsWithdrawal && *storedValue == *value) {
			*value, *storedValue = "", ""
		}
	}
	withdrawField(&change.Name, &stored.Name, func(s *site.Site) string { return s.Name })
	withdrawField(&change.Feeder, &stored.Feeder, func(s *site.Site) string { return s.Feeder })
	withdrawField(&change.Substation, &stored.Substation, func(s *site.Site) string { return s.Substation })
}

func isWithdrawn(stored *rpc.SiteChange) bool {
	return stored.Name+stored.Feeder+stored.Substation == "" && !stored.ClearsFeeder
}

func validateSiteChange(group *Group, change *rpc.SiteChange) error {
	for _, name := range []string{change.Name, change.Feeder, change.Substation} {
		if err := validateOptionalName(name); err != nil {
			return Rejectf("neighborhood %q: %v", group.Id, err)
		}
	}
	return nil
}

// insertSiteChange modifies group, which the caller stores.
func (u *update) insertSiteChange(group *Group, change *rpc.SiteChange) {
	group.SiteChanges = u.ListSiteChanges(group)
	index, exists := slices.BinarySearchFunc(group.SiteChanges, change, func(a, b *rpc.SiteChange) int {
		return cmp.Compare(a.FirstInterval, b.FirstInterval)
	})
	if exists {
		proto.Merge(group.SiteChanges[index], change)
	} else {
		group.SiteChanges = slices.Insert(group.SiteChanges, index, change)
	}
	u.Metadata.DirectoryRevision++
}

func (s *State) checkNamesUnique() error {
	ownerByName := make(map[string]*Group, s.groups.Len())
	for _, group := range s.Groups() {
		for _, name := range group.ListNames() {
			if owner := ownerByName[name]; owner != nil && owner != group {
				return Rejectf("neighborhoods %d and %d have the same id %q, or have had that name",
					owner.Number, group.Number, name)
			}
			ownerByName[name] = group
		}
	}
	return nil
}
