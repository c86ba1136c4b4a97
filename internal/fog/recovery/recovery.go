// Package recovery collects share holders' responses for one frozen interval,
// and removes the masks from its aggregate. It does no I/O.
package recovery

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	// SpareHolderCount is the number of holders beyond the threshold that the
	// first round asks, so that a few lost datagrams cost no second round trip.
	SpareHolderCount = 12
	// maxFaultyHolders is the number of wrong responses that never block a total.
	maxFaultyHolders = 2
	// undelayedRoundCount is the number of rounds before the backoff grows.
	undelayedRoundCount = 6
)

// Config describes one recovery.
type Config struct {
	Epoch     scheme.Epoch
	Timing    deployment.Timing
	Threshold int
	Interval  uint32
	Aggregate []byte
	// Holders lists committee indexes, those most likely to answer first.
	Holders []int
}

// Attempt is an unmasked aggregate for the center to decrypt.
type Attempt struct {
	Unmasked []byte
	// Conclusive means that no other choice of responses remains to be tried.
	Conclusive    bool
	FaultyHolders []int
}

// Session is one recovery in progress. Its times are monotonic.
type Session struct {
	config      Config
	responses   []scheme.Response
	roundCount  int
	roundStart  time.Duration
	nextRoundAt time.Duration

	attempt *Attempt
	// rejectedRound is the value of roundCount at the first failed decryption.
	rejectedRound int
	rejected      bool
	// checkedCount is the number of responses at the last consistency check.
	checkedCount int
	// exclusions lists the sets of holders still to be left out by trial.
	exclusions [][]int
}

// NewSession returns a session whose first round is due.
func NewSession(config Config) *Session { return &Session{config: config} }

// NextRoundAt returns the time at which StartRound next has holders to ask.
func (s *Session) NextRoundAt() time.Duration { return s.nextRoundAt }

// IsAwaited reports whether the response of holder is still of use.
func (s *Session) IsAwaited(holder int) bool {
	return slices.Contains(s.config.Holders, holder) &&
		!slices.ContainsFunc(s.responses, func(response scheme.Response) bool { return response.Holder == holder })
}

// StartRound returns the holders to ask now, if any, and the round's index.
func (s *Session) StartRound(now time.Duration) (holders []int, round int) {
	if now < s.nextRoundAt || !s.rejected && len(s.responses) >= s.config.Threshold {
		return nil, 0
	}
	holders = slices.DeleteFunc(slices.Clone(s.config.Holders), func(holder int) bool { return !s.IsAwaited(holder) })
	if round = s.roundCount; round == 0 {
		holders = holders[:min(len(holders), s.config.Threshold+SpareHolderCount)]
	}
	s.roundCount++
	backoff := s.config.Timing.RadioTimeout() << min(max(0, s.roundCount-undelayedRoundCount), 8)
	if round == 0 {
		// Any response extends this, so it expires only if the path is broken.
		backoff = s.config.Timing.FirstRetryDelay()
	}
	s.roundStart, s.nextRoundAt = now, now+min(backoff, s.config.Timing.MaxBackoff())
	return holders, round
}

// AddResponse stores a copy of a holder's response, and reports whether
// NextAttempt may now have a new result.
func (s *Session) AddResponse(now time.Duration, holder int, value []byte) bool {
	if !s.IsAwaited(holder) {
		return false
	}
	s.responses = append(s.responses, scheme.Response{Holder: holder, Value: slices.Clone(value)})
	if s.roundCount == 1 && !s.rejected {
		// While responses keep arriving the link is slow, and not lossy. Once half
		// have arrived, their delay is a better timeout than the worst case.
		timeout := s.config.Timing.RadioTimeout()
		if 2*len(s.responses) > s.config.Threshold {
			timeout = min(max(now-s.roundStart, timeout/10), timeout)
		}
		s.nextRoundAt = now + timeout
	}
	return s.attempt == nil && len(s.responses) >= s.config.Threshold
}

// NextAttempt returns what to submit to the center, or nil if more responses are
// needed. It returns the same Attempt until Reject. overdue means that the total
// cannot wait for holders that have not answered.
func (s *Session) NextAttempt(overdue bool) *Attempt {
	for s.attempt == nil && len(s.responses) >= s.config.Threshold {
		attempt := s.selectResponses(overdue)
		if attempt == nil {
			break
		}
		responses := slices.DeleteFunc(slices.Clone(s.responses), func(response scheme.Response) bool {
			return slices.Contains(attempt.FaultyHolders, response.Holder)
		})
		var err error
		attempt.Unmasked, err = s.config.Epoch.Unmask(s.config.Interval, s.config.Aggregate, responses)
		if s.attempt = attempt; err != nil && !attempt.Conclusive {
			s.Reject()
		}
	}
	return s.attempt
}

// Reject records that the last Attempt did not decrypt.
func (s *Session) Reject() {
	s.attempt = nil
	if !s.rejected {
		s.rejected, s.rejectedRound, s.nextRoundAt = true, s.roundCount, 0
	}
}

// selectResponses chooses the holders to leave out of the next attempt.
func (s *Session) selectResponses(overdue bool) *Attempt {
	if !s.rejected {
		return &Attempt{}
	}
	spareCount := len(s.responses) - s.config.Threshold
	if s.checkedCount != len(s.responses) {
		s.checkedCount, s.exclusions = len(s.responses), nil
		if spareCount < 2*maxFaultyHolders {
			s.exclusions = s.listExclusions(spareCount)
		} else if faulty, err := s.config.Epoch.FindFaultyHolders(s.config.Interval, s.config.Aggregate,
			s.responses); err == nil {
			return &Attempt{Conclusive: true, FaultyHolders: faulty}
		}
	}
	complete := len(s.responses) == len(s.config.Holders)
	switch {
	case !complete && s.roundCount < s.rejectedRound+3:
		return nil
	case len(s.exclusions) > 0:
		attempt := &Attempt{FaultyHolders: s.exclusions[0]}
		s.exclusions = s.exclusions[1:]
		return attempt
	case complete || overdue && spareCount >= maxFaultyHolders:
		return &Attempt{Conclusive: true}
	}
	return nil
}

// listExclusions returns each holder, then each pair of holders, as far as
// spareCount responses can replace them. With too few responses to locate errors
// algebraically, the center's decryption is the test.
func (s *Session) listExclusions(spareCount int) [][]int {
	var singles, pairs [][]int
	for index, first := range s.responses[:s.config.Threshold] {
		if spareCount >= 1 {
			singles = append(singles, []int{first.Holder})
		}
		if spareCount >= 2 {
			for _, second := range s.responses[index+1 : s.config.Threshold+1] {
				pairs = append(pairs, []int{first.Holder, second.Holder})
			}
		}
	}
	return append(singles, pairs...)
}
