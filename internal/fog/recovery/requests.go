package recovery

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	never = time.Duration(math.MaxInt64)
	// undelayedAttemptCount is the number of requests to a holder that follow each other at once.
	undelayedAttemptCount = 3
	rankCount             = 2*undelayedAttemptCount + 4
)

type holder struct {
	Holder
	attemptCount           int
	isAwaited, hasAnswered bool
	isWrong                bool
	// dueAt is the expiry of the request if isAwaited, and else the time of the next one.
	dueAt time.Duration
}

// getRank orders the holders to ask. One without a report is probably dark.
func (h *holder) getRank() int {
	if h.HasReported {
		return min(2*h.attemptCount, rankCount-1)
	}
	return min(2*h.attemptCount+3, rankCount-1)
}

// IterateDue yields the committee indexes of the holders to ask now, best first. All that have
// reported are due at once: the caller's window bounds the spare requests on a slow link, and on
// a fast one they save a timeout.
func (s *Session) IterateDue(now time.Duration) iter.Seq[int] {
	return func(yield func(int) bool) {
		if s.attempt != nil {
			return
		}
		var due [rankCount][]*holder
		needsWrongHolders, hopefulCount := s.needsWrongHolders(), 0
		for position := range s.holders {
			h := &s.holders[position]
			isLikely := h.HasReported && (h.attemptCount == 0 || h.attemptCount == 1 && h.isAwaited)
			if !h.isWrong && (h.hasAnswered || isLikely) {
				hopefulCount++
			}
			if !h.isAwaited && !h.hasAnswered && h.dueAt <= now && (!h.isWrong || needsWrongHolders) {
				due[h.getRank()] = append(due[h.getRank()], h)
			}
		}
		rankEnd := rankCount
		if hopefulCount >= s.requiredCount+minSpareCount && !s.isRejected {
			rankEnd = 1
		}
		// The first holders of the last rank can be due again before a narrow window has reached the others.
		slices.SortStableFunc(due[rankCount-1], func(a, b *holder) int { return cmp.Compare(a.dueAt, b.dueAt) })
		for _, h := range slices.Concat(due[:rankEnd]...) {
			if !yield(h.Index) {
				return
			}
		}
	}
}

// minSpareCount is the number of spare first requests below which the unlikely holders are asked too.
const minSpareCount = 8

func (s *Session) findHolder(index int) *holder {
	if position := slices.IndexFunc(s.holders, func(h holder) bool { return h.Index == index }); position >= 0 {
		return &s.holders[position]
	}
	return nil
}

// AddRequest records a request to a result of IterateDue. For a holder that cannot be reached,
// expiresAt is the time at which to try again.
func (s *Session) AddRequest(index int, expiresAt time.Duration) {
	h := s.findHolder(index)
	h.attemptCount++
	h.isAwaited, h.dueAt = true, expiresAt
}

// IsEarlyRetry reports whether the next request to a result of IterateDue is a retry without a backoff.
func (s *Session) IsEarlyRetry(index int) bool {
	count := s.findHolder(index).attemptCount
	return count > 0 && count < undelayedAttemptCount
}

// IsDecisiveRetry reports whether the next request to a result of IterateDue is a retry that the attempt may be
// waiting for alone.
func (s *Session) IsDecisiveRetry(index int) bool {
	const maxLackingCount = 2
	h := s.findHolder(index)
	return h.HasReported && h.attemptCount > 0 && len(s.ListResponses())+maxLackingCount >= s.requiredCount
}

// ExpireRequests ends the requests whose time has passed.
func (s *Session) ExpireRequests(now time.Duration) {
	for position := range s.holders {
		if h := &s.holders[position]; h.isAwaited && now >= h.dueAt {
			delayedCount := max(h.attemptCount-undelayedAttemptCount, 0)
			h.isAwaited = false
			h.dueAt += min(time.Duration(delayedCount*delayedCount)*s.config.Timing.Tick()/4, s.config.Timing.Deadline)
		}
	}
}

// Expedite makes a holder due that has just become reachable. index may be invalid.
func (s *Session) Expedite(index int) {
	if h := s.findHolder(index); h != nil {
		h.isAwaited, h.dueAt = false, 0
	}
}

// AddResponse stores a copy of a holder's response, and reports whether it is the first.
func (s *Session) AddResponse(index int, value []byte) (isNew bool) {
	h := s.findHolder(index)
	if h == nil || h.hasAnswered {
		return false
	}
	h.isAwaited, h.hasAnswered, s.isSearched = false, true, false
	s.responses = append(s.responses, scheme.Response{Holder: index, Value: slices.Clone(value)})
	return true
}

// ReplaceResponse stores a copy of the value that a holder has repeated, if its response was another.
func (s *Session) ReplaceResponse(repeated scheme.Response) {
	for position, response := range s.responses {
		if response.Holder == repeated.Holder && !bytes.Equal(response.Value, repeated.Value) {
			s.responses[position].Value, s.isSearched = slices.Clone(repeated.Value), false
			s.replacedHolders = append(s.replacedHolders, repeated.Holder)
			if s.isUnanimous = false; s.attempt != nil && s.attempt.Conclusive {
				s.attempt = nil
			}
		}
	}
}

// IsStalled reports whether the responses so far yield no attempt, and the other holders are probably dark.
func (s *Session) IsStalled() bool {
	return s.attempt == nil && s.hasAsked(false) && (!s.needsWrongHolders() || s.hasAsked(true)) &&
		(len(s.responses) < s.config.Threshold || s.isSearched)
}

// hasAsked reports whether every holder with that value of isWrong has answered or is probably dark.
func (s *Session) hasAsked(isWrong bool) bool {
	return !slices.ContainsFunc(s.holders, func(h holder) bool {
		return h.isWrong == isWrong && !h.hasAnswered && h.attemptCount <= undelayedAttemptCount
	})
}

func (s *Session) needsWrongHolders() bool {
	return len(s.wrongHolders) > 0 && s.hasAsked(false) && len(s.ListResponses()) < s.requiredCount
}

// GetWakeTime returns the next time after now at which a request expires or becomes due.
func (s *Session) GetWakeTime(now time.Duration) time.Duration {
	wakeAt := never
	for position := range s.holders {
		if h := &s.holders[position]; !h.hasAnswered && h.dueAt > now {
			wakeAt = min(wakeAt, h.dueAt)
		}
	}
	return wakeAt
}
