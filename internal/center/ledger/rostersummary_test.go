package ledger

import (
	"errors"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/protocol/roster"
)

func TestSummaryHasTheEnrollmentOfItsRoster(t *testing.T) {
	members := []roster.Member{{From: 2}, {From: 2, Until: 5}, {From: 4}, {From: 7, Until: 8}, {From: 9}}
	for _, members := range [][]roster.Member{nil, members, slices.Concat(members, members)} {
		r := &roster.Roster{Header: roster.Header{FirstInterval: 2, MemberCount: len(members)}, Members: members}
		summary := newState().summarizeRoster(r)
		for interval := range uint32(11) {
			if actual, expected := summary.Enrolled(interval), r.Enrolled(interval); !slices.Equal(actual, expected) {
				t.Errorf("slots of interval %d are %08b, expected %08b", interval, actual, expected)
			}
		}
	}
}

func TestRosterCacheEvictsTheLeastRecentlyUsed(t *testing.T) {
	state, store := newState(), keyvaluetest.NewMemoryStore()
	var summaries RosterSummaries
	for range 4 {
		r := &roster.Roster{Header: roster.Header{MemberCount: maxCachedSlotCount / 4}}
		summaries = append(summaries, state.summarizeRoster(r))
		state.rosterCache.put(summaries.GetLatest(), r)
		state.rosterCache.get(summaries[0])
	}
	for index, summary := range summaries {
		if _, err := summary.Read(store); errors.Is(err, ErrRosterChanged) != (index == 1) {
			t.Errorf("roster %d gives the error %v, expected one only for roster 1, which no store has", index, err)
		}
	}
}
