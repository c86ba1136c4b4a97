package ledger

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/protocol/roster"
)

func TestCachedEnrollmentEqualsTheRoster(t *testing.T) {
	cached := &roster.Roster{Members: []roster.Member{{From: 2}, {From: 2, Until: 5}, {From: 4}, {From: 7, Until: 8}}}
	amended := &roster.Roster{Members: append(slices.Clone(cached.Members), roster.Member{From: 9})}
	for from := range uint32(11) {
		group := &Group{enrollment: newEnrollment(cached, from)}
		for interval := range uint32(11) {
			for _, r := range []*roster.Roster{cached, amended} {
				actual, expected := group.FindEnrolled(r, interval), r.Enrolled(interval)
				if !slices.Equal(actual, expected) {
					t.Errorf("cached for interval %d: slots of interval %d are %08b, expected %08b",
						from, interval, actual, expected)
				}
			}
		}
	}
}
