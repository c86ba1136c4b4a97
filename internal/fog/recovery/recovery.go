// Package recovery collects share holders' responses for one frozen interval,
// and removes the masks from its aggregate. It does no I/O, and its times are monotonic.
package recovery

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// Holder is a member of the committee that may be asked.
type Holder struct {
	Index       int
	HasReported bool
}

// Config describes one recovery.
type Config struct {
	Epoch     scheme.Epoch
	Timing    deployment.Timing
	Threshold int
	Interval  uint32
	Aggregate []byte
	Holders   []Holder
}

// Attempt is an unmasked aggregate for the center to decrypt.
type Attempt struct {
	Unmasked []byte
	// Conclusive means that all responses agree, and that they have already failed once, so
	// that the reports are at fault.
	Conclusive    bool
	FaultyHolders []int

	responses []scheme.Response
}

// Session is one recovery in progress.
type Session struct {
	config        Config
	holders       []holder
	wrongHolders  []int
	requiredCount int
	responses     []scheme.Response
	// replacedHolders have sent two different values, so every Attempt names them as faulty.
	replacedHolders []int

	attempt    *Attempt
	isRejected bool
	// isSearched means that search has seen the present responses and wrong holders.
	isSearched bool
	// isUnanimous means that attempt contradicts no holder that is still trusted, and needs no confirmation.
	isUnanimous bool
}

// NewSession returns a session whose first requests are due.
func NewSession(config Config) *Session {
	s := &Session{config: config}
	s.requiredCount = s.countRequired(len(config.Holders))
	for _, h := range config.Holders {
		s.holders = append(s.holders, holder{Holder: h})
	}
	return s
}

// SelectAttempt returns what to submit to the center, or nil if more responses are
// needed. It returns the same Attempt until Reject.
func (s *Session) SelectAttempt() *Attempt {
	if s.attempt != nil || len(s.responses) < s.config.Threshold {
		return s.attempt
	}
	if trusted := s.ListResponses(); !s.isRejected && len(trusted) >= s.requiredCount {
		s.attempt = s.unmask(trusted, nil)
		s.isRejected = s.attempt == nil
	}
	if s.attempt == nil && !s.isSearched && s.hasAsked(false) && (!s.needsWrongHolders() || s.hasAsked(true)) {
		s.isSearched, s.attempt = true, s.search()
	}
	return s.attempt
}

// search looks for consistent responses, first among all of them, because a meter can cause correct
// holders to count as wrong. It settles for the threshold only if no spare holder is left.
func (s *Session) search() *Attempt {
	requiredCount := s.requiredCount
	for _, responses := range [][]scheme.Response{s.responses, s.ListResponses()} {
		located, err := s.config.Epoch.FindFaultyHolders(s.config.Interval, s.config.Aggregate, responses)
		s.isRejected = s.isRejected || err != nil
		if correct := removeResponses(responses, located); err == nil && len(correct) >= requiredCount {
			// One spare response gives one linear check, in which equal errors of two holders can cancel.
			s.isUnanimous = len(correct) >= s.requiredCount && len(correct) != s.config.Threshold+1 &&
				!slices.ContainsFunc(located, func(index int) bool { return !s.findHolder(index).isWrong })
			return s.unmask(correct, listHolders(removeResponses(s.responses, listHolders(correct))))
		}
		if len(s.wrongHolders) == 0 {
			break
		}
		requiredCount = s.countRequired(len(s.holders) - len(s.wrongHolders))
	}
	return nil
}

func (s *Session) countRequired(holderCount int) int {
	return roster.CountRequiredAnswers(s.config.Threshold, holderCount)
}

// unmask returns nil if a response is malformed.
func (s *Session) unmask(responses []scheme.Response, faultyHolders []int) *Attempt {
	responses = responses[:min(len(responses), s.requiredCount)]
	unmasked, err := s.config.Epoch.Unmask(s.config.Interval, s.config.Aggregate, responses)
	if err != nil {
		return nil
	}
	faultyHolders = slices.Concat(faultyHolders, s.replacedHolders)
	slices.Sort(faultyHolders)
	return &Attempt{Unmasked: unmasked, FaultyHolders: slices.Compact(faultyHolders), responses: responses}
}

// Reject records that the last Attempt did not decrypt. All holders are then asked.
func (s *Session) Reject() {
	if s.isRejected = true; s.isUnanimous && s.attempt != nil {
		s.attempt.Conclusive = true
	} else {
		s.attempt = nil
	}
}

// ReplaceAggregate starts again with another aggregate of the same set, and keeps the responses.
func (s *Session) ReplaceAggregate(aggregate []byte) {
	s.config.Aggregate, s.attempt = aggregate, nil
	s.isRejected, s.isSearched, s.isUnanimous = false, false, false
}

// SetWrongHolders names the holders that are asked only if too few others answer.
func (s *Session) SetWrongHolders(isWrong func(index int) bool) {
	s.wrongHolders = s.wrongHolders[:0]
	for position := range s.holders {
		h := &s.holders[position]
		s.isSearched = s.isSearched && h.isWrong == isWrong(h.Index)
		if h.isWrong = isWrong(h.Index); h.isWrong {
			s.wrongHolders = append(s.wrongHolders, h.Index)
		}
	}
}

// ListResponses returns the responses of the holders that are not known to be wrong.
func (s *Session) ListResponses() []scheme.Response {
	return removeResponses(s.responses, s.wrongHolders)
}

// ListAllResponses also returns those of the wrong holders.
func (s *Session) ListAllResponses() []scheme.Response { return slices.Clone(s.responses) }

// ListUnusedResponses returns those of ListResponses that attempt did not need.
func (s *Session) ListUnusedResponses(attempt *Attempt) []scheme.Response {
	return removeResponses(s.ListResponses(), listHolders(attempt.responses))
}

// HasFailed reports whether an attempt was rejected, or responses were found to be inconsistent.
func (s *Session) HasFailed() bool { return s.isRejected }

// IsExhausted reports whether the session has failed, and has nothing left to try.
func (s *Session) IsExhausted() bool { return s.isRejected && s.isSearched && s.attempt == nil }

// IsConsistent reports whether the response of another holder agrees with those of attempt.
func (s *Session) IsConsistent(attempt *Attempt, response scheme.Response) bool {
	responses := append(removeResponses(attempt.responses, []int{response.Holder}), response)
	faulty, err := s.config.Epoch.FindFaultyHolders(s.config.Interval, s.config.Aggregate, responses)
	return len(responses) > s.config.Threshold && err == nil && len(faulty) == 0
}

func removeResponses(responses []scheme.Response, holders []int) []scheme.Response {
	return slices.DeleteFunc(slices.Clone(responses), func(response scheme.Response) bool {
		return slices.Contains(holders, response.Holder)
	})
}

func listHolders(responses []scheme.Response) (holders []int) {
	for _, response := range responses {
		holders = append(holders, response.Holder)
	}
	slices.Sort(holders)
	return holders
}
