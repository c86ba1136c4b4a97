package recovery

import (
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
)

const (
	never = time.Duration(math.MaxInt64)
	// undelayedAttemptCount is the number of requests to a holder that follow each other at once.
	undelayedAttemptCount = 3
)

type holder struct {
	Holder
	attemptCount           int
	isAwaited, hasAnswered bool
	isWrong                bool
	askedAt                time.Duration
	// dueAt is the expiry of the request if isAwaited, and else the time of the next one.
	dueAt time.Duration
}

// getRank orders the holders to ask. One without a report is probably dark.
func (h *holder) getRank() int {
	if h.HasReported {
		return 2 * h.attemptCount
	}
	return 2*h.attemptCount + 3
}

// CountSpares returns how many requests to add to missingCount, so that fewer than one
// recovery in a thousand needs another round trip.
func CountSpares(missingCount int, loss float64) int {
	mean := float64(missingCount) * loss / (1 - min(loss, 0.9))
	return int(math.Ceil(mean + 3.5*math.Sqrt(mean)))
}

// FindDueHolder returns the committee index of the holder to ask now. loss is that of a round trip.
func (s *Session) FindDueHolder(now time.Duration, loss float64) (index int, found bool) {
	var best *holder
	awaitedCount, needsWrongHolders := 0, s.needsWrongHolders()
	for position := range s.holders {
		if h := &s.holders[position]; h.isAwaited {
			awaitedCount++
		} else if !h.hasAnswered && h.dueAt <= now && (!h.isWrong || needsWrongHolders) &&
			(best == nil || h.getRank() < best.getRank()) {
			best = h
		}
	}
	missingCount := max(s.requiredCount-len(s.responses), 0)
	spareCount := int(s.spareFactor * float64(CountSpares(missingCount, loss)))
	if best == nil || s.attempt != nil ||
		!s.isRejected && !needsWrongHolders && awaitedCount >= missingCount+spareCount {
		return 0, false
	}
	return best.Index, true
}

func (s *Session) findHolder(index int) *holder {
	if position := slices.IndexFunc(s.holders, func(h holder) bool { return h.Index == index }); position >= 0 {
		return &s.holders[position]
	}
	return nil
}

// AddRequest records a request to a result of FindDueHolder.
func (s *Session) AddRequest(index int, now, expiresAt time.Duration) {
	h := s.findHolder(index)
	h.attemptCount++
	h.isAwaited, h.askedAt, h.dueAt = true, now, expiresAt
}

// ExpireRequests ends the requests whose time has passed. It returns the number of those that
// show the link's loss: first requests to holders that have reported, while others answered.
func (s *Session) ExpireRequests(now time.Duration) (lostCount int) {
	for position := range s.holders {
		h := &s.holders[position]
		if !h.isAwaited || now < h.dueAt {
			continue
		}
		s.spareFactor = max(s.spareFactor, 1)
		if h.isAwaited = false; h.attemptCount == 1 && h.HasReported && len(s.responses) > 0 {
			lostCount++
		} else if delayedCount := h.attemptCount - undelayedAttemptCount; delayedCount >= 0 {
			h.dueAt += min(time.Duration(delayedCount)*s.config.Timing.RadioTimeout()/4, s.config.Timing.Deadline)
		}
	}
	return lostCount
}

// Expedite ends the backoff of a holder that has just been heard from. index may be invalid.
func (s *Session) Expedite(index int) {
	if h := s.findHolder(index); h != nil && !h.isAwaited {
		h.dueAt = 0
	}
}

// AddResponse stores a copy of a holder's response. delay is the time since the request, or
// -1 if there was more than one.
func (s *Session) AddResponse(now time.Duration, index int, value []byte) (delay time.Duration, isNew bool) {
	h := s.findHolder(index)
	if h == nil || h.hasAnswered {
		return -1, false
	}
	h.isAwaited, h.hasAnswered, s.isSearched = false, true, false
	s.responses = append(s.responses, scheme.Response{Holder: index, Value: slices.Clone(value)})
	if h.attemptCount != 1 {
		return -1, true
	}
	return now - h.askedAt, true
}

// HasRequestsInFlight reports whether some request has been neither answered nor expired.
func (s *Session) HasRequestsInFlight() bool {
	return slices.ContainsFunc(s.holders, func(h holder) bool { return h.isAwaited })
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
