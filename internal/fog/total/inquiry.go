package total

// The center before a restore may have frozen a held interval, and holders may have answered for that set. They answer
// for no other, so a held total proposes nothing until they have named a set that they can recover.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Inquiry asks the holders of a sealed, held total which set they have answered for.
type Inquiry struct {
	*recovery.Inquiry
	total *Total
}

// GetInquiry returns nil unless the total waits for its inquiry.
func (t *Total) GetInquiry() *Inquiry {
	if t.state != Sealed || t.reason != ReasonEarlierSet {
		return nil
	}
	return t.inquiry
}

// AddRequest is that of the recovery.Inquiry. The request's timeout is a new deadline of the total.
func (q *Inquiry) AddRequest(holder int, expiresAt time.Duration) {
	q.Inquiry.AddRequest(holder, expiresAt)
	q.total.markDue()
}

// AddResponse is that of the recovery.Inquiry. A new response may decide the set.
func (q *Inquiry) AddResponse(holder int, named slotset.Set) (isNew bool) {
	if isNew = q.Inquiry.AddResponse(holder, named); isNew {
		q.total.markDue()
	}
	return isNew
}

// IsStalled reports whether the total needs holders or reports that are probably dark.
func (t *Total) IsStalled() bool {
	if q := t.GetInquiry(); q != nil {
		return q.HasAskedAll()
	}
	return t.recovery != nil && t.recovery.IsStalled()
}

// selectEarlierSet returns the set of an earlier freeze that t must propose again, or nil if it may propose any. Unless
// isDecided, it must wait for holders, or for reports of the set that they name.
func (t *Total) selectEarlierSet() (earlier slotset.Set, isDecided bool) {
	stored := slotset.Set(t.Neighborhood.GetTable(t.Epoch.GetFrozenSetKey(t.Interval)).Get(0))
	if !t.canPropose(stored) {
		stored = nil
	}
	if t.Interval >= t.Neighborhood.HeldBefore {
		return stored, true
	}
	if t.inquiry == nil {
		t.inquiry = &Inquiry{recovery.NewInquiry(t.makeRecoveryConfig(t.reported)), t}
	}
	// A holder with earlier firmware names no set, so the stored one goes before a new one.
	if t.inquiry.CanRecover(stored) {
		return stored, true
	}
	if named := t.inquiry.FindNamedSet(t.isPermitted); t.canPropose(named) {
		return named, true
	}
	t.inquiry.ExpireRequests(t.getTime())
	t.waitUntil(t.inquiry.GetWakeTime(t.getTime()))
	return nil, false
}

// isPermitted reports whether set has only enrolled meters, and meets the floor.
func (s *reportSet) isPermitted(set slotset.Set) bool {
	return set.Count() >= s.requiredCount && set.Subtract(s.enrolled).Count() == 0
}

// canPropose reports whether set is permitted, and has a report for each of its slots.
func (s *reportSet) canPropose(set slotset.Set) bool {
	return s.isPermitted(set) && set.Subtract(s.reported).Count() == 0
}
