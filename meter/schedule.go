package meter

// This file is tuning: when a meter transmits. No promise but freshness depends
// on it. See journal/meter-retry-policy.md and journal/roster-delivery.md.

import (
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Time is a reading of the meter's two clocks.
type Time struct {
	// Wall is the calendar time. It is untrusted and may step.
	Wall time.Time
	// Monotonic is the non-negative time since an arbitrary origin. It never
	// decreases during the life of a Meter.
	Monotonic time.Duration
}

// convertToMonotonic returns the monotonic time at which the wall clock will
// show instant, if it does not step.
func (t Time) convertToMonotonic(instant time.Time) time.Duration {
	return t.Monotonic + instant.Sub(t.Wall)
}

// never is the due time of a timer that is not running.
const never = time.Duration(math.MaxInt64)

// fastAttemptCount is the number of attempts that are followed by a delay near
// RadioTimeout: two rounds of three replicas.
const fastAttemptCount = 6

// retryTimer schedules the transmissions of one message. The zero value is due.
type retryTimer struct {
	due          time.Duration
	attemptCount uint16
	// replica is the route index that received the last attempt.
	replica uint8
}

// drawJitter returns a uniform duration in [0, limit].
func (m *Meter) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(m.jitter.Uint64() % uint64(max(limit, 0)+1))
}

// drawBackoff returns the delay after attemptCount unanswered attempts.
func (m *Meter) drawBackoff(attemptCount uint16) time.Duration {
	timeout, limit := m.deployment.Timing.RadioTimeout(), m.deployment.Timing.MaxBackoff()
	if attemptCount == 1 {
		return m.deployment.Timing.FirstRetryDelay() + m.drawJitter(timeout/24)
	}
	if attemptCount <= fastAttemptCount {
		return timeout + m.drawJitter(timeout/8)
	}
	delay := min(timeout<<min(attemptCount-fastAttemptCount, 16), limit)
	return delay - m.drawJitter(delay/3)
}

// startAttempt arms timer for the next retry, and returns the route index of
// the replica for this attempt: the hinted leader, then each replica in turn.
func (m *Meter) startAttempt(now Time, timer *retryTimer, n *neighborhood) int {
	replica := int(timer.replica) + 1
	if timer.attemptCount == 0 {
		replica = int(n.leader)
	}
	timer.replica = uint8(replica % len(n.route.Replicas))
	timer.attemptCount = min(timer.attemptCount, math.MaxUint16-1) + 1
	timer.due = now.Monotonic + m.drawBackoff(timer.attemptCount)
	m.scheduleWakeup(timer.due)
	return int(timer.replica)
}

// scheduleWakeup makes the next wake-up no later than due.
func (m *Meter) scheduleWakeup(due time.Duration) { m.wakeup = min(m.wakeup, due) }

// checkDue reports whether due has passed, and otherwise schedules a wake-up.
func (m *Meter) checkDue(now Time, due time.Duration) bool {
	if due > now.Monotonic {
		m.scheduleWakeup(due)
	}
	return due <= now.Monotonic
}

// scheduleSyncAfterStart confirms the roster before the open interval's reading
// needs it. The time is random, because an outage restarts many meters at once.
func (m *Meter) scheduleSyncAfterStart(now Time) {
	timing := m.deployment.Timing
	interval := timing.IntervalAt(now.Wall)
	if e := m.findEpoch(interval); e != nil && !e.isConfirmed(interval) {
		m.ensureSync(e.neighborhood)
		e.neighborhood.sync.timer.due = now.Monotonic + m.drawJitter(timing.CloseTime(interval).Sub(now.Wall)*3/4)
	}
}

// window is the part of every interval in which one class of traffic may be
// sent, as offsets from the interval's start.
type window struct {
	start, end time.Duration
	// spread is the period after start over which deferred messages are sent.
	spread time.Duration
}

// getSetupWindow returns the time between a deadline and the next close. If the
// timing leaves less, it is the last eighth of the interval.
func getSetupWindow(timing deployment.Timing) window {
	start := min(timing.Deadline, timing.Interval-timing.Interval/8)
	end := timing.Interval - min(timing.RadioTimeout(), (timing.Interval-start)/4)
	return window{start: start, end: end, spread: (end - start) * 3 / 4}
}

// getBacklogWindow returns the time outside an interval's collection and first
// round of recovery. It is about half of the interval at least.
func getBacklogWindow(timing deployment.Timing) window {
	start := min(timing.Cutoff+2*timing.RadioTimeout(), timing.Interval/2)
	end := timing.Interval - min(timing.RadioTimeout(), timing.Interval/16)
	return window{start: start, end: end, spread: min(timing.MaxBackoff()/2, (end-start)/4)}
}

// checkDueInWindow is checkDue for traffic that is confined to w. If *due has
// passed outside w, it moves to a random time in the next occurrence of w.
func (m *Meter) checkDueInWindow(now Time, due *time.Duration, w window) bool {
	if !m.checkDue(now, *due) {
		return false
	}
	timing := m.deployment.Timing
	phase := now.Wall.Sub(timing.StartTime(timing.IntervalAt(now.Wall)))
	if phase >= w.start && phase < w.end {
		return true
	}
	delay := w.start - min(max(phase, 0), timing.Interval)
	if delay <= 0 {
		delay += timing.Interval
	}
	*due = now.Monotonic + delay + m.drawJitter(w.spread)
	m.scheduleWakeup(*due)
	return false
}
