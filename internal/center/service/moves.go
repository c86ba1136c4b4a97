package service

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// moveIndex maps the keys of leaving meters to their enrollments, in order of time. It is
// rebuilt on the first lookup after a roster change: an index of every meter would
// take 150 MB for the fleet, to serve a few hundred lookups a day.
type moveIndex struct {
	mutex    sync.Mutex
	revision uint64
	moves    map[keys.Public][]enrollmentPeriod
	// formerMembers is like moves, for the keys that were looked up and that only dropped epochs of the source list.
	formerMembers map[keys.Public][]enrollmentPeriod
}

// enrollmentPeriod is a meter's enrollment in consecutive epochs of one neighborhood.
type enrollmentPeriod struct {
	neighborhood, from, end uint32
}

// listPeriods returns the enrollments of the meter with key, if one of them ends.
func (m *moveIndex) listPeriods(state *ledger.State, key []byte) []enrollmentPeriod {
	if len(key) != keys.Size {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshIndex(state)
	return m.moves[keys.Public(key)]
}

// refreshIndex needs m.mutex.
func (m *moveIndex) refreshIndex(state *ledger.State) {
	if m.revision < state.Metadata.DirectoryRevision || m.formerMembers == nil {
		m.revision, m.moves = state.Metadata.DirectoryRevision, findMoves(state)
		m.formerMembers = map[keys.Public][]enrollmentPeriod{}
	}
}

// addRoute answers a LocateMeter. A node that is no replica of source gets the route of source
// itself, and only for the key of a present or former member.
func (s *Service) addRoute(
	reader keyvalue.Reader, state *ledger.State, source *ledger.Group, key []byte, result *rpc.Result,
) (err error) {
	if result.Code != rpc.Code_CODE_OK {
		var wasMember bool
		if len(key) == keys.Size {
			if wasMember, err = ledger.HasListedKey(reader, source.Number, keys.Public(key)); wasMember {
				result.Route, err = s.signRedirects(state, source)
			}
		}
		return err
	}
	groups, err := s.moves.locateMeter(reader, state, source, key)
	if len(groups) == 0 {
		result.Code, result.Detail = rpc.Code_CODE_NOT_FOUND, "meter_key has not moved to another neighborhood"
	}
	for _, group := range groups {
		route, _, err := s.signRoute(state, group, source)
		if err != nil {
			return err
		}
		result.Route = append(result.Route, route...)
	}
	return err
}

// locateMeter returns the groups of the forward routes, also for a meter that only the dropped epochs of source list.
func (m *moveIndex) locateMeter(
	reader keyvalue.Reader, state *ledger.State, source *ledger.Group, key []byte,
) (groups []*ledger.Group, _ error) {
	if len(key) != keys.Size || slices.ContainsFunc(source.Rosters, func(r *roster.Roster) bool {
		return slices.ContainsFunc(r.Members, func(member roster.Member) bool { return member.Key == keys.Public(key) })
	}) {
		if destination := m.findDestination(state, source.Number, key); destination != nil {
			groups = append(groups, destination)
		}
		return m.appendUnsettledOrigins(groups, state, source, key), nil
	}
	if wasMember, err := ledger.HasListedKey(reader, source.Number, keys.Public(key)); !wasMember {
		return nil, err
	}
	for _, period := range m.searchPeriods(state, keys.Public(key)) {
		if group := state.GetGroup(period.neighborhood); group != nil && period.from < period.end &&
			period.neighborhood != source.Number {
			return m.appendUnsettledOrigins(append(groups, group), state, source, key), nil
		}
	}
	return nil, nil
}

// searchPeriods returns the enrollments of the meter with key. The first call reads every served roster.
func (m *moveIndex) searchPeriods(state *ledger.State, key keys.Public) []enrollmentPeriod {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshIndex(state)
	if _, found := m.formerMembers[key]; !found {
		m.formerMembers[key] = fillPeriods(state, map[keys.Public][]enrollmentPeriod{key: nil})[key]
	}
	return m.formerMembers[key]
}

// findDestination returns the group that enrolls the meter with key after its current
// enrollment in the neighborhood source, or nil.
func (m *moveIndex) findDestination(state *ledger.State, source uint32, key []byte) *ledger.Group {
	periods, group, current := m.listPeriods(state, key), state.GetGroup(source), -1
	// A scheduled return to source becomes the current enrollment when it begins.
	for index, period := range periods {
		if period.neighborhood == source &&
			(current < 0 || period.from <= max(group.PassedBefore, group.State.SettledBefore)) {
			current = index
		}
	}
	for _, period := range periods[current+1:] {
		if current >= 0 && period.neighborhood != source && period.from < period.end {
			return state.GetGroup(period.neighborhood)
		}
	}
	return nil
}

// appendUnsettledOrigins appends each other group that the meter with key has left, and that has unsettled totals
// from before then. A meter that was dark during both moves has never heard of it.
func (m *moveIndex) appendUnsettledOrigins(
	groups []*ledger.Group, state *ledger.State, source *ledger.Group, key []byte,
) []*ledger.Group {
	for _, period := range m.listPeriods(state, key) {
		group := state.GetGroup(period.neighborhood)
		if group != nil && group.Number != source.Number && max(period.from, group.State.SettledBefore) < period.end &&
			period.end <= max(source.PassedBefore, source.State.SettledBefore) && !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	return groups[:min(len(groups), rostersync.MaxForwardCount)]
}

func findMoves(state *ledger.State) map[keys.Public][]enrollmentPeriod {
	moves := make(map[keys.Public][]enrollmentPeriod)
	for _, group := range state.Groups() {
		for key := range findLeavingKeys(group) {
			moves[key] = nil
		}
	}
	return fillPeriods(state, moves)
}

// fillPeriods sets the enrollments of the keys that moves has, and returns moves.
func fillPeriods(state *ledger.State, moves map[keys.Public][]enrollmentPeriod) map[keys.Public][]enrollmentPeriod {
	for _, group := range state.Groups() {
		appendPeriods(moves, group)
	}
	for _, periods := range moves {
		slices.SortStableFunc(periods, func(a, b enrollmentPeriod) int {
			return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.end, b.end))
		})
	}
	return moves
}

// appendPeriods appends the enrollments in group to the keys that moves has.
func appendPeriods(moves map[keys.Public][]enrollmentPeriod, group *ledger.Group) {
	for index, r := range group.Rosters {
		epochEnd := uint32(math.MaxUint32)
		if index+1 < len(group.Rosters) {
			epochEnd = group.Rosters[index+1].FirstInterval
		}
		for slot := range r.Members {
			member := &r.Members[slot]
			periods, found := moves[member.Key]
			if !found {
				continue
			}
			from, end := max(member.From, r.FirstInterval), min(cmp.Or(member.Until, epochEnd), epochEnd)
			if last := len(periods) - 1; last < 0 || periods[last].neighborhood != group.Number ||
				periods[last].end < from && from < end {
				moves[member.Key] = append(periods, enrollmentPeriod{group.Number, min(from, end), end})
			} else if from < end {
				periods[last].end = end
			}
		}
	}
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
