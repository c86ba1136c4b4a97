package link

import (
	"time"

	"fogsum.example/fogsum/meter/internal/step"
)

// natMode cannot rely on requests, so totals wait for the meter's own retries, which may take most of the link.
type natMode struct{}

func (natMode) getFallbackSpread(*Link) time.Duration { return 0 }

// getRetryWindow has no ackTime, because the fog has no acks to send before the meter polls. On an overloaded link it
// follows the first attempts.
func (natMode) getRetryWindow(l *Link) retryWindow {
	timing, spread := l.GetTiming(), l.schedule.RoundTime*3/2
	return retryWindow{delay: max(spread+timing.Burst()-timing.Deadline, 0), length: timing.MaxBackoff() + spread}
}

// isAwaited reports whether a late total waits for the retries of interval. None does if the meter has stopped
// taking readings.
func isAwaited(l *Link, now step.Time, interval uint32) bool {
	return l.history.HasReading(l.GetLastDueInterval(now)) && !l.IsFuture(now, interval)
}

// isKnownFast reports whether a whole collection has shown that the link carries all reports within the burst.
func isKnownFast(l *Link) bool { return l.isMeasured && l.GetCongestedTime() == 0 }

// getOverdueDelay stays above RoundTime. Below it, the retries of all meters would exceed the link's capacity, and
// keep it collapsed. See journal/bugs/collection/nat-mesh-collapses.md.
func (natMode) getOverdueDelay(l *Link, now step.Time, interval uint32, age time.Duration) time.Duration {
	delay := l.schedule.RoundTime * 6 / 5
	switch {
	case !isAwaited(l, now, interval):
	case isKnownFast(l):
		return delay
	case l.isMeasured: // The capacity may have fallen further.
		return max(delay, age/4)
	}
	return age / 2 // No total waits, or RoundTime is only assumed.
}

// scheduleOverdueRetry groups the attempts of an awaited report. After an outage all meters have then had several
// within one period, and the fog can tell which are dead.
func (natMode) scheduleOverdueRetry(l *Link, now step.Time, timer *step.RetryTimer, interval uint32) uint16 {
	const groupSize = 3
	if !isAwaited(l, now, interval) {
		return directMode{}.scheduleOverdueRetry(l, now, timer, interval)
	}
	if retryDelay, isScheduled := scheduleInRuns(l, now, timer, listRetryRuns(l)); isScheduled {
		return retryDelay
	}
	backoff, timeout := l.GetOverdueBackoff(now, interval), l.GetRetryTimeout()
	if !isKnownFast(l) { // A full link loses a group as a whole, and often two single attempts.
		timer.Due = now.Monotonic + l.Timers.DrawUpTo(backoff)
		return l.countTicks(groupSize * (timer.Due - now.Monotonic))
	}
	pause := backoff * (2*groupSize - 1) / 2
	if timer.Due = now.Monotonic + timeout; timer.AttemptCount%groupSize == 0 {
		timer.Due = now.Monotonic + l.Timers.DrawUpTo(pause)
	}
	return l.countTicks(pause + (groupSize-1)*timeout)
}

// limitBackoff shrinks the backoff toward Timing.RetryLimit, as fewer meters are left to share the link. After
// RetryLimit the link is left to the shares.
func (natMode) limitBackoff(l *Link, now step.Time, timer *step.RetryTimer, interval uint32) {
	timing, limit := l.GetTiming(), l.GetOverdueBackoff(now, interval)
	remaining := timing.CloseTime(interval).Add(timing.RetryLimit()).Sub(now.Wall)
	if runs := listRetryRuns(l); len(runs) > 0 && (remaining <= 0 || l.schedule.IsOverloaded) {
		if timer.AttemptCount >= step.FastAttemptCount { // A holder's poll first tries each replica.
			scheduleInRuns(l, now, timer, runs)
		}
		return
	}
	if remaining > 0 {
		limit = max(remaining*3/5, 3*timing.RadioTimeout())
	} else if !isKnownFast(l) { // All meters pass RetryLimit within seconds, and would otherwise retry in waves.
		limit -= l.Timers.DrawJitter(limit * 2 / 3)
	}
	timer.Due = min(timer.Due, now.Monotonic+l.Timers.DrawUpTo(limit))
	l.Timers.ScheduleWakeup(timer.Due)
}

// deferRouted leaves a full link to the current reports, unless the idle period is too short for the others.
func (natMode) deferRouted(l *Link, now step.Time, due *time.Duration, _ time.Duration) bool {
	timing := l.GetTiming()
	isFull := l.GetCongestedTime() > 0 && !l.schedule.IsOverloaded
	return isFull && timing.Interval >= 2*timing.Deadline && !l.ExpireOrArmIdle(now, due, 0)
}
