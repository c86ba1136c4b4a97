package service

import (
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// CheckIssueTimes rejects a roster that claims to be signed well after now.
func (s *Service) CheckIssueTimes(rosters [][]byte, now time.Time) error {
	timing := s.config.Deployment.Timing
	return s.runEach(len(rosters), func(index int) error {
		r, err := roster.Parse(rosters[index])
		if err != nil {
			return ledger.Rejectf("rosters[%d]: %v", index, err)
		}
		if r.IsIssuedAhead(timing.IntervalAt(now)) {
			return ledger.Rejectf("the roster of neighborhood %q was signed at %s, but the center's time is %s, so "+
				"meters would erase keys that are in use; correct the authority's clock, and plan the change again",
				r.NeighborhoodID, formatTime(timing.StartTime(r.IssuedInterval)), formatTime(now))
		}
		return nil
	})
}
