package simtest

import (
	"slices"
	"testing"
	"time"
)

// starveFogNodes lets the fog nodes run for a fraction of each period from start to end. Their sockets overflow in
// between.
func (s *simulation) starveFogNodes(start, end time.Duration) {
	const period, stall = 8 * time.Second, 7 * time.Second
	s.HasScriptedOutage = true
	for at := start; at < end; at += period {
		s.scheduleFault(FogPause, at, at+stall, 0, 1, 2)
		s.scheduleMeterLinkOutage(at, at+stall)
	}
}

func TestStarvedLeaderOmitsNoLiveMeter(t *testing.T) {
	for _, link := range []namedLink{fastLink, natLink} {
		runForSeeds(t, link.name, 4, func(t *testing.T, seeded Plan) {
			s := newLinkSimulation(link.newPlan(seeded.Seed, 6, 200, 200))
			s.starveFogNodes(s.getCloseTime(firstInterval+1)+25*time.Second, s.getCloseTime(firstInterval+3))
			requireNoViolation(t, s)
			for _, id := range s.listTotalIDs(firstInterval + 5) {
				requirePublishedBy(t, s, []totalID{id}, s.getHealTime())
				if count := len(s.history.totals[id].meters); count != 200 {
					t.Errorf("%s has %d meters, expected 200", id, count)
				}
			}
		})
	}
}

// A meter that has been silent for intervals is no reason to wait, or a slow leader would publish nothing.
func TestStallingLeaderPublishesWithoutADeadMeter(t *testing.T) {
	for _, link := range []namedLink{fastLink, natLink} {
		runForSeeds(t, link.name, 2, func(t *testing.T, seeded Plan) {
			const interval = firstInterval + 4
			s := newLinkSimulation(link.newPlan(seeded.Seed, 6, 200))
			s.HasScriptedOutage = true
			s.scheduleFault(MeterDark, s.getCloseTime(firstInterval)+s.Timing.Deadline, never/4, 7)
			closeAt := s.getCloseTime(interval)
			for at := closeAt; at < closeAt+2*s.Timing.Deadline; at += 10 * time.Second {
				s.scheduleFault(FogPause, at, at+5*time.Second, 0, 1, 2)
			}
			requireNoViolation(t, s)
			id := totalID{0, interval}
			requirePublishedBy(t, s, []totalID{id}, s.getCloseTime(interval)+s.Timing.Deadline)
			if meters := s.history.totals[id].meters; len(meters) != 199 || slices.Contains(meters, s.meters[7]) {
				t.Errorf("%s has %d meters, expected all but the dead one", id, len(meters))
			}
		})
	}
}

// The leader waits for the retries of the meter that has just died, and not for its next reading.
func TestShortStallsBehindANATDelayNoTotal(t *testing.T) {
	t.Parallel()
	const interval = firstInterval + 1
	s := newLinkSimulation(natLink.newPlan(*firstSeed, 4, 200))
	s.HasScriptedOutage = true
	closeAt := s.getCloseTime(interval)
	s.scheduleFault(MeterDark, closeAt-time.Minute, never/4, 7)
	for at := closeAt + 30*time.Second; at < closeAt+105*time.Second; at += 15 * time.Second {
		s.scheduleFault(FogPause, at, at+4*time.Second, 0, 1, 2)
	}
	requireNoViolation(t, s)
	requirePublishedBy(t, s, []totalID{{0, interval}}, closeAt+s.Timing.Deadline)
}
