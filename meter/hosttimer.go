package meter

import "time"

// hostTimer is the Time.Monotonic of a Client: the raw timer, plus the time for which the host was suspended.
// Time synchronization slews the monotonic clock of package time together with the wall clock, by up to 10%.
// On that clock, the stamps would confirm the labels of a wall clock that has slewed away since the anchor.
type hostTimer struct {
	// origin is the time from the host's boot to Time.Monotonic 0.
	origin time.Duration
	// suspended is the highest result of readSuspendedTime.
	suspended time.Duration
}

func startHostTimer() (t hostTimer) {
	t.origin = t.readTime().Monotonic
	return t
}

func (t *hostTimer) readTime() Time {
	t.suspended = max(t.suspended, readSuspendedTime())
	return Time{Wall: time.Now().Round(0), Monotonic: readSteadiestTimer() + t.suspended - t.origin}
}
