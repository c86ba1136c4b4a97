// Package wakeup holds the monotonic time of a fog node's step, and collects the deadlines of its components.
package wakeup

import (
	"math"
	"time"
)

// Never is later than every deadline.
const Never = time.Duration(math.MaxInt64)

// MinTime precedes every time, and leaves room for arithmetic without an overflow.
const MinTime = -Never / 4

// Timer is shared by the components of one node. The node resets WakeAt in each step, so a component
// states its next deadline in every step.
type Timer struct {
	// Now is the monotonic time. It is not negative, and never decreases.
	Now time.Duration
	// WakeAt is the earliest deadline that has been stated.
	WakeAt time.Duration
}

// WakeBy makes the next step happen no later than deadline.
func (t *Timer) WakeBy(deadline time.Duration) { t.WakeAt = min(t.WakeAt, deadline) }

// WaitUntil reports whether deadline is in the future, and then calls WakeBy.
func (t *Timer) WaitUntil(deadline time.Duration) (isWaiting bool) {
	if t.Now >= deadline {
		return false
	}
	t.WakeBy(deadline)
	return true
}
