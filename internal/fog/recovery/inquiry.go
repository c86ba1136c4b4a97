package recovery

// A holder answers for one set per interval, ever. A restored center may lack the set that its predecessor froze, so
// before a second freeze the holders are asked which set they have answered for. That uses up no answer.
//
// Invariant: a set that holders name is preferred to a new one only if the new one could not be recovered without those
// holders. So holders that can leave a live meter out by lying could also block the total by their silence.

import (
	"bytes"
	"iter"
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Inquiry finds the included set for which enough holders of one interval can still answer.
type Inquiry struct {
	// session schedules the requests. Its responses are the named sets, and empty for a holder that names none.
	session *Session
}

// NewInquiry returns an inquiry whose first requests are due. It uses only Timing, Threshold and Holders of config.
func NewInquiry(config Config) *Inquiry { return &Inquiry{NewSession(config)} }

// IterateDue is that of a Session.
func (q *Inquiry) IterateDue(now time.Duration) iter.Seq[int] { return q.session.IterateDue(now) }

// AddRequest is that of a Session.
func (q *Inquiry) AddRequest(index int, expiresAt time.Duration) {
	q.session.AddRequest(index, expiresAt)
}

// Expedite is that of a Session.
func (q *Inquiry) Expedite(index int) { q.session.Expedite(index) }

// ExpireRequests is that of a Session.
func (q *Inquiry) ExpireRequests(now time.Duration) { q.session.ExpireRequests(now) }

// GetWakeTime is that of a Session.
func (q *Inquiry) GetWakeTime(now time.Duration) time.Duration { return q.session.GetWakeTime(now) }

// AddResponse records the set that a holder names, and reports whether that is its first response.
func (q *Inquiry) AddResponse(index int, named slotset.Set) (isNew bool) {
	named = bytes.TrimRight(named, "\x00")
	isNew = q.session.AddResponse(index, named)
	q.session.isRejected = q.session.isRejected || isNew && len(named) > 0 // No holder is spare any longer.
	return isNew
}

// HasAskedAll reports whether every holder has responded or is probably dark.
func (q *Inquiry) HasAskedAll() bool { return q.session.hasAsked(false) }

// CanRecover reports whether enough holders have stated that they would answer for set. nil stands for a set that no
// holder has answered for.
func (q *Inquiry) CanRecover(set slotset.Set) bool {
	return q.countWilling(set) >= q.session.requiredCount
}

func (q *Inquiry) countWilling(set slotset.Set) (count int) {
	set = bytes.TrimRight(set, "\x00")
	for _, response := range q.session.responses {
		if len(response.Value) == 0 || bytes.Equal(response.Value, set) {
			count++
		}
	}
	return count
}

// FindNamedSet returns the recoverable set that most holders name, among those for which isValid holds. It returns nil
// if there is none, and while the holders that have yet to respond may make a new set recoverable.
func (q *Inquiry) FindNamedSet(isValid func(slotset.Set) bool) (best slotset.Set) {
	s := q.session
	if !q.HasAskedAll() && q.countWilling(nil)+len(s.holders)-len(s.responses) >= s.requiredCount {
		return nil
	}
	bestCount := s.requiredCount - 1
	for _, response := range s.responses {
		count := q.countWilling(response.Value)
		if len(response.Value) > 0 && count > bestCount && isValid(response.Value) {
			best, bestCount = response.Value, count
		}
	}
	return best
}
