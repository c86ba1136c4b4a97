package simtest

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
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

// See journal/bug-round-trip-drops-readings.md.
func TestScheduledMoveAfterARoundTripLosesNoTotal(t *testing.T) {
	const errorPattern = `neighborhood 1, interval \d+ is not published`
	expectTriggeredBug(t, "round-trip-drops-readings", errorPattern, func(hasThirdMove bool) error {
		plan := NewFaultFreePlan(0)
		plan.MeterCounts = []int{12, 6, 12}
		return playEpochScript(plan, func(s *simulation) {
			mover := s.listNextMembers(s.operator.neighborhoods[0].roster, nil)[0]
			moveMeter := func(source, destination int, interval uint32) {
				s.commitAmendment(source, roster.Amendment{Interval: interval, Remove: []string{mover.ID}})
				s.commitAmendment(destination, roster.Amendment{Interval: interval, Add: []roster.Member{mover}})
				mover.EpochKey = keys.Public{}
			}
			s.applyFault(MeterDark, &s.meters[0].process, s.getDeadlineAfter(14)-s.now)
			for source := range 2 {
				moveMeter(source, 1-source, s.getOpenInterval()+4)
				s.advanceIntervals(5)
			}
			if hasThirdMove {
				moveMeter(0, 2, s.getOpenInterval()+12)
			}
			s.advanceIntervals(20)
			s.requireCompleteTotals(s.getOpenInterval() - 2)
		})
	})
}
