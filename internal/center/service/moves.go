package service

import (
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
)

// moveIndex maps the keys of leaving meters to their new neighborhoods. It is
// rebuilt on the first lookup after a roster change: an index of every meter would
// take 150 MB for the fleet, to serve a few hundred lookups a day.
type moveIndex struct {
	mutex    sync.Mutex
	revision uint64
	moves    map[keys.Public]*move
}

type move struct {
	sources []uint32
	// destination is valid if enrolledFrom is not 0.
	destination, enrolledFrom uint32
}

// findDestination returns the group to which the meter with key has moved from
// the neighborhood source, or nil.
func (m *moveIndex) findDestination(state *ledger.State, source uint32, key []byte) *ledger.Group {
	if len(key) != keys.Size {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.revision < state.Metadata.DirectoryRevision {
		m.revision, m.moves = state.Metadata.DirectoryRevision, findMoves(state)
	}
	found := m.moves[keys.Public(key)]
	if found == nil || found.enrolledFrom == 0 || found.destination == source ||
		!slices.Contains(found.sources, source) {
		return nil
	}
	return state.GetGroup(found.destination)
}

func findMoves(state *ledger.State) map[keys.Public]*move {
	moves := make(map[keys.Public]*move)
	for number, group := range state.Groups() {
		for key := range findLeavingKeys(group) {
			if moves[key] == nil {
				moves[key] = &move{}
			}
			moves[key].sources = append(moves[key].sources, number)
		}
	}
	for number, group := range state.Groups() {
		latest := group.GetLatestRoster()
		if latest == nil {
			continue
		}
		for _, member := range latest.Members {
			enrolledFrom := max(member.From, latest.FirstInterval)
			if found := moves[member.Key]; found != nil && member.Until == 0 && enrolledFrom > found.enrolledFrom {
				found.destination, found.enrolledFrom = number, enrolledFrom
			}
		}
	}
	return moves
}

// findLeavingKeys returns the keys in the group's rosters whose enrollment ends.
func findLeavingKeys(group *ledger.Group) map[keys.Public]struct{} {
	leaving := make(map[keys.Public]struct{})
	for index, r := range group.Rosters {
		for _, member := range r.Members {
			if index == len(group.Rosters)-1 && member.Until == 0 {
				delete(leaving, member.Key)
			} else {
				leaving[member.Key] = struct{}{}
			}
		}
	}
	return leaving
}
