// Package site records what a neighborhood is called and where it is connected,
// over time. None of this is signed: an outcome names only the permanent ID.
package site

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Site is a neighborhood's name, feeder and substation from FirstInterval on.
type Site struct {
	FirstInterval            uint32
	Name, Feeder, Substation string
}

// History lists sites in ascending order. The FirstInterval of the first is zero.
type History []Site

// BuildHistory accumulates changes, which ascend, and omits those that change nothing.
func BuildHistory(changes []*rpc.SiteChange) (history History) {
	var current Site
	for _, change := range changes {
		next := Site{
			current.FirstInterval, cmp.Or(change.Name, current.Name), cmp.Or(change.Feeder, current.Feeder),
			cmp.Or(change.Substation, current.Substation),
		}
		if change.ClearsFeeder {
			next.Feeder = change.Feeder
		}
		if next != current {
			current, current.FirstInterval = next, change.FirstInterval
			history = append(history, current)
		}
	}
	return history
}

// FindSite returns the site that is in force for interval.
func (h History) FindSite(interval uint32) *Site {
	for index := range slices.Backward(h) {
		if h[index].FirstInterval <= interval {
			return &h[index]
		}
	}
	panic("site: the history does not start at interval 0")
}
