// Package recovery collects share holders' responses for one frozen interval,
// and removes the masks from its aggregate. It does no I/O, and its times are monotonic.
package recovery

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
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
	// Conclusive means that the responses agree, so that a failure is the reports' fault.
	Conclusive    bool
	FaultyHolders []int
}

// Session is one recovery in progress.
type Session struct {
	config  Config
	holders []holder
	// requiredCount exceeds the threshold if there is a spare holder, so that no single
	// holder can shift a total.
	requiredCount int
	responses     []scheme.Response

	attempt    *Attempt
	isRejected bool
	// checkedCount is the number of responses at the last search for wrong ones.
	checkedCount int
}

// NewSession returns a session whose first requests are due.
func NewSession(config Config) *Session {
	s := &Session{config: config, requiredCount: min(max(len(config.Holders), config.Threshold), config.Threshold+1)}
	for _, h := range config.Holders {
		s.holders = append(s.holders, holder{Holder: h})
	}
	return s
}

// NextAttempt returns what to submit to the center, or nil if more responses are
// needed. It returns the same Attempt until Reject.
func (s *Session) NextAttempt() *Attempt {
	if s.attempt == nil && !s.isRejected && len(s.responses) >= s.requiredCount {
		s.attempt = s.unmask(nil)
		s.isRejected = s.attempt == nil
	}
	if s.attempt == nil && s.isRejected && s.checkedCount < len(s.responses) && s.hasAskedAll() {
		s.checkedCount = len(s.responses)
		faulty, err := s.config.Epoch.FindFaultyHolders(s.config.Interval, s.config.Aggregate, s.responses)
		if err == nil && len(s.responses)-len(faulty) >= s.requiredCount {
			s.attempt = s.unmask(faulty)
		}
	}
	return s.attempt
}

// unmask returns nil if a response is malformed.
func (s *Session) unmask(faultyHolders []int) *Attempt {
	responses := slices.DeleteFunc(slices.Clone(s.responses), func(response scheme.Response) bool {
		return slices.Contains(faultyHolders, response.Holder)
	})
	unmasked, err := s.config.Epoch.Unmask(s.config.Interval, s.config.Aggregate, responses[:s.requiredCount])
	if err != nil {
		return nil
	}
	return &Attempt{Unmasked: unmasked, Conclusive: s.isRejected, FaultyHolders: faultyHolders}
}

// Reject records that the last Attempt did not decrypt. All holders are then asked.
func (s *Session) Reject() { s.attempt, s.isRejected = nil, true }
