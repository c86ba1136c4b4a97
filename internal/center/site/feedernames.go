package site

// A site's entry identifies a feeder by any of its names, and the feeder has the name of each interval. So a rename
// changes no entry, and commutes with every move and withdrawal.

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// FindName returns what the feeder with name is called in interval.
func (f Feeders) FindName(name string, interval uint32) string {
	for _, dated := range slices.Backward(f[name].GetDatedNames()) {
		if dated.FirstInterval <= interval {
			return dated.Name
		}
	}
	return name
}

// WithDatedName returns a copy of f in which the stored feeder that has name is called so from firstInterval on.
func (f Feeders) WithDatedName(name string, firstInterval uint32) Feeders {
	feeder := proto.CloneOf(f[name])
	feeder.DatedNames = slices.DeleteFunc(feeder.DatedNames,
		func(dated *rpc.FeederName) bool { return dated.FirstInterval >= firstInterval })
	if count := len(feeder.DatedNames); count == 0 || feeder.DatedNames[count-1].Name != name {
		feeder.DatedNames = append(feeder.DatedNames, &rpc.FeederName{FirstInterval: firstInterval, Name: name})
	}
	changed := maps.Clone(f)
	changed.put(feeder)
	return changed
}

// WithNameInInterval is WithDatedName for interval alone.
func (f Feeders) WithNameInInterval(name string, interval uint32) Feeders {
	changed := f.WithDatedName(name, interval).WithDatedName(f.FindName(name, interval+1), interval+1)
	for _, dated := range f[name].DatedNames {
		if dated.FirstInterval > interval+1 {
			changed = changed.WithDatedName(dated.Name, dated.FirstInterval)
		}
	}
	return changed
}

// ResolveNames returns the entries of one neighborhood with the name that its feeder has in each interval, and with an
// entry for each rename. It omits the names that end before firstInterval, the neighborhood's first.
func (f Feeders) ResolveNames(changes []*rpc.SiteChange, firstInterval uint32) (resolved []*rpc.SiteChange) {
	if !slices.ContainsFunc(changes, func(c *rpc.SiteChange) bool { return f[c.Feeder].GetDatedNames() != nil }) {
		return changes
	}
	var feeder, name string
	for index, change := range changes {
		change = proto.CloneOf(change)
		isMove := change.Feeder != "" || change.ClearsFeeder
		if isMove {
			feeder = change.Feeder
		}
		if next := f.FindName(feeder, max(change.FirstInterval, firstInterval)); isMove || next != name {
			change.Feeder, name = next, next
		}
		resolved = append(resolved, change)
		for _, dated := range f[feeder].GetDatedNames() {
			precedesNext := index+1 == len(changes) || dated.FirstInterval < changes[index+1].FirstInterval
			if dated.FirstInterval > max(change.FirstInterval, firstInterval) && precedesNext && dated.Name != name {
				name = dated.Name
				resolved = append(resolved, &rpc.SiteChange{
					Neighborhood: change.Neighborhood, FirstInterval: dated.FirstInterval, Feeder: name,
				})
			}
		}
	}
	return resolved
}

// IsRename reports whether the feeder of h only takes another of its names in interval.
func (f Feeders) IsRename(h History, interval uint32) bool {
	before, after := h.FindSite(max(interval, 1)-1).Feeder, h.FindSite(interval).Feeder
	return before != after && f.GetCurrentName(before) == f.GetCurrentName(after)
}
