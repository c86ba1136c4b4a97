package ledger

// Invariants:
//   - A field has the value of its last entry up to an interval. A SiteChange always sets its entries, and only a
//     SiteWithdrawal deletes one, so the order of commands for different times does not matter.
//   - The site of an interval that has an outcome never changes.
//   - An ID or a name, past or scheduled, belongs to one neighborhood.

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ListSiteChanges returns the argument of site.BuildHistory for group. It includes the renames of feeders.
func (s *State) ListSiteChanges(group *Group) []*rpc.SiteChange {
	return s.Feeders.ResolveNames(s.listStoredChanges(group), group.FirstInterval)
}

func (s *State) listStoredChanges(group *Group) []*rpc.SiteChange {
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
	if err := u.checkSiteUnsettled(group, change.FirstInterval); err != nil {
		return err
	}
	group = group.clone()
	if u.Metadata.FormatVersion == 4 {
		group.inferFormat4Withdrawal(change, earliest)
	}
	u.insertSiteChange(group, change)
	u.storeGroup(group)
	return nil
}

func (u *update) withdrawSiteChange(withdrawal *rpc.SiteWithdrawal) error {
	if !u.HasVersion(clusterversion.V5) {
		return nil // A node of version 4 does not know the field.
	}
	group := u.GetGroup(withdrawal.Neighborhood)
	if group == nil {
		return Rejectf("site_withdrawals: neighborhood %d does not exist", withdrawal.Neighborhood)
	}
	field := site.Field(withdrawal.Field)
	if err := field.Validate(); err != nil {
		return Rejectf("site_withdrawals: %v", err)
	}
	remaining, isFound := site.Withdraw(u.listStoredChanges(group), field, withdrawal.FirstInterval)
	if !isFound {
		return nil
	}
	if err := u.checkSiteUnsettled(group, withdrawal.FirstInterval); err != nil {
		return err
	}
	group = group.clone()
	group.SiteChanges = remaining
	u.Metadata.DirectoryRevision++
	u.storeGroup(group)
	return nil
}

func (u *update) checkSiteUnsettled(group *Group, firstInterval uint32) error {
	if earliest := u.Metadata.LatestInterval + 1; firstInterval < earliest {
		return Rejectf("neighborhood %q: settled totals never change, so the earliest possible time is %s",
			group.Id, u.timing.StartTime(earliest).Format(time.RFC3339))
	}
	return nil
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
	group.SiteChanges = u.listStoredChanges(group)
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
