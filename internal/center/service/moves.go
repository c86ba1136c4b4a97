package service

import (
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// addRoute answers a LocateMeter. A node that is no replica of source gets the route of source
// itself, and only for the key of a present or former member.
func (s *Service) addRoute(
	reader keyvalue.Reader, state *ledger.State, source *ledger.Group, key []byte, result *rpc.Result,
) (err error) {
	if result.Code != rpc.Code_CODE_OK {
		var wasMember bool
		if len(key) == keys.Size {
			if wasMember, err = ledger.HasListedKey(reader, source.Number, keys.Public(key)); wasMember {
				result.Route, err = s.signRedirects(state, source, source.GetCenterKeySerial()+1)
			}
		}
		return err
	}
	if s.moves.isRefreshing.Load() {
		// The wait would occupy a worker. Without a state, the fog node takes no notice of the result.
		result.Code, result.Detail, result.State = rpc.Code_CODE_TOO_EARLY, "the rosters are being indexed", nil
		return nil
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
	if len(key) != keys.Size {
		return nil, nil
	}
	meterKey := keys.Public(key)
	isMember, err := source.Rosters.HasMember(reader, meterKey)
	if err != nil {
		return nil, err
	}
	leavingPeriods, err := m.listPeriods(reader, state, meterKey, true)
	if err != nil {
		return nil, err
	}
	if isMember {
		if destination := findDestination(state, source, leavingPeriods); destination != nil {
			groups = append(groups, destination)
		}
		return appendUnsettledOrigins(groups, state, source, leavingPeriods), nil
	}
	if wasMember, err := ledger.HasListedKey(reader, source.Number, meterKey); !wasMember {
		return nil, err
	}
	periods, err := m.listPeriods(reader, state, meterKey, false)
	for _, period := range periods {
		if group := state.GetGroup(period.neighborhood); group != nil && period.from < period.end &&
			period.neighborhood != source.Number {
			return appendUnsettledOrigins(append(groups, group), state, source, leavingPeriods), nil
		}
	}
	return nil, err
}

// findDestination returns the group that enrolls the meter with periods after its current
// enrollment in group, or nil.
func findDestination(state *ledger.State, group *ledger.Group, periods []enrollmentPeriod) *ledger.Group {
	source, current := group.Number, -1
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

// appendUnsettledOrigins appends each other group that the meter with periods has left, and that has unsettled
// totals from before then. A meter that was dark during both moves has never heard of it.
func appendUnsettledOrigins(
	groups []*ledger.Group, state *ledger.State, source *ledger.Group, periods []enrollmentPeriod,
) []*ledger.Group {
	for _, period := range periods {
		group := state.GetGroup(period.neighborhood)
		if group != nil && group.Number != source.Number && max(period.from, group.State.SettledBefore) < period.end &&
			period.end <= max(source.PassedBefore, source.State.SettledBefore) && !slices.Contains(groups, group) {
			groups = append(groups, group)
		}
	}
	return groups[:min(len(groups), rostersync.MaxForwardCount)]
}
