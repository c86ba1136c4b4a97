package simtest

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// expectTriggeredBug requires play to pass without its trigger, and to show the bug called name with it.
func expectTriggeredBug(t *testing.T, name, errorPattern string, play func(hasTrigger bool) error) {
	t.Helper()
	t.Parallel()
	if err := play(false); err != nil {
		t.Fatalf("without the trigger of %s: %v", name, err)
	}
	knownbug.Expect(t, name, errorPattern, func() error { return play(true) })
}

// submitSwaps replaces one meter of each neighborhood from interval on.
func (s *simulation) submitSwaps(interval uint32) {
	request := &rpc.ApplyRequest{}
	for _, n := range s.operator.neighborhoods {
		swap := roster.Amendment{Interval: interval, Remove: []string{n.roster.Members[0].ID}}
		swap.Add = []roster.Member{s.createMeter().getMember()}
		request.Rosters = append(request.Rosters, s.signRoster(s.amendRoster(n.roster, swap)))
	}
	s.submitChange(request, func(rejection error) {
		requireNoError(rejection)
		s.recordChange(request)
	})
}

// The idle period is too short for 300 meters to sync. See journal/bug-roster-change-collapses-mesh.md.
func TestUnfetchedRosterChangeDelaysNoTotal(t *testing.T) {
	expectTriggeredBug(t, "roster-change-collapses-mesh", "^(freshness|inclusion) ", func(hasSwaps bool) error {
		return findFirstViolation([]uint64{1}, func(seed uint64) *simulation {
			plan := multihopLink.newPlan(seed, 3, 150, 150)
			plan.Timing.Interval, plan.LinkLimitTime = 150*time.Second, 75*time.Second
			plan.Burst, plan.Mesh.Multihop.Interleaved = 2*time.Second, true
			s := newLinkSimulation(plan)
			if hasSwaps {
				s.scheduleAt(s.getCloseTime(firstInterval+1)+5*time.Second, func() { s.submitSwaps(firstInterval + 6) })
			}
			return s
		})
	})
}
