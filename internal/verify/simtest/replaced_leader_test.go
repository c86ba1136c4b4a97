package simtest

import (
	"testing"
	"time"
)

// fog1 leads, and then loses the center and the returning primary. It keeps fog2, which leads until the failback.
func TestReplacedLeaderBehindANATStaysSilentAfterAFailback(t *testing.T) {
	runForSeeds(t, "nat", 3, func(t *testing.T, seeded Plan) {
		runEpochScript(t, natLink.newPlan(seeded.Seed, 0, 20), func(s *simulation) {
			first := s.getOpenInterval() + 2
			returnAt := s.getCloseTime(first) - s.Timing.Interval/2
			s.applyFault(MeterDark, &s.meters[0].process, never/4)
			s.fogs[0].crashFor(returnAt - s.now)
			s.runUntil(returnAt - 1)
			s.fogs[1].disconnectFrom(centerEndpoints|primaryEndpoints, never/2)
			s.advanceIntervals(5)
			for interval := first; interval < s.getOpenInterval(); interval++ {
				requirePublishedBy(t, s, []totalID{{0, interval}}, s.getCloseTime(interval)+s.Timing.Deadline)
			}
		})
	})
}

// The primary loses the center and both peers, and fog1 takes over. Then only its link to fog2 returns.
func TestReplacedLeaderBehindANATStaysSilentIfItRegainsAFollower(t *testing.T) {
	for name, offset := range map[string]time.Duration{"before a close": -time.Minute, "after a close": time.Second} {
		runForSeeds(t, name, 2, func(t *testing.T, seeded Plan) {
			runEpochScript(t, natLink.newPlan(seeded.Seed, 0, 20), func(s *simulation) {
				first := s.getOpenInterval()
				s.applyFault(MeterDark, &s.meters[0].process, never/4)
				s.fogs[0].disconnectFrom(centerEndpoints|1<<1, never/2)
				s.fogs[0].disconnectFrom(1<<2, s.getCloseTime(first)+offset)
				s.advanceIntervals(5)
				for interval := first; interval < s.getOpenInterval(); interval++ {
					requirePublishedBy(t, s, []totalID{{0, interval}}, s.getCloseTime(interval)+s.Timing.Deadline)
				}
			})
		})
	}
}
