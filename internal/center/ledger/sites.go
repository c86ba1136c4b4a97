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
	u.insertSiteChange(group, change)
	if u.Metadata.FormatVersion > 3 {
		group.clearWithdrawnFields(change)
	}
	u.storeGroup(group)
	return nil
}

// clearWithdrawnFields follows the insertion of change. If that was merged into a stored change, each field that
// it sets to the previous value is withdrawn. Otherwise that field would undo any change that precedes it.
func (g *Group) clearWithdrawnFields(change *rpc.SiteChange) {
	previous := site.BuildHistory(g.SiteChanges).FindSite(change.FirstInterval - 1)
	for _, stored := range g.SiteChanges {
		if stored.FirstInterval != change.FirstInterval || stored == change {
			continue
		}
		if change.Name == previous.Name {
			stored.Name = ""
		}
		if change.Feeder != "" && change.Feeder == previous.Feeder {
			stored.Feeder, stored.ClearsFeeder = "", false
		}
		if change.Substation != "" && change.Substation == previous.Substation {
			stored.Substation = ""
		}
	}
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
