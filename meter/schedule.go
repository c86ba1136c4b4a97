package meter

// This file is tuning: when a meter transmits. No promise but freshness depends
// on it. See journal/radio-scheduling.md and journal/roster-delivery.md.

import (
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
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

// getLink returns the link of the neighborhood to which the meter now reports.
func (m *Meter) getLink() (link roster.Link) {
	for index, n := range m.neighborhoods {
		if index == 0 || n.hasOpenEnrollment() {
			link = n.route.Link
		}
	}
	return link
}

func (m *Meter) getTiming() Timing { return m.getLink().ApplyTiming(m.deployment.Timing) }

// drawRetryTime returns a time for a report's own retry, a little over delay after the close of interval.
func (m *Meter) drawRetryTime(now Time, interval uint32, delay time.Duration) time.Duration {
	timing := m.getTiming()
	remaining := min(max(timing.CloseTime(interval).Add(delay).Sub(now.Wall), 0), 2*timing.Deadline)
	// An overloaded mesh needs a part of the contention window more.
	margin := 2*timing.RadioTimeout() + m.getLink().ContentionWindow/2
	return now.Monotonic + remaining + margin + m.drawJitter(timing.MaxBackoff()/2)
}

// drawJitter returns a uniform duration in [0, limit].
func (m *Meter) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(m.jitter.Uint64() % uint64(max(limit, 0)+1))
}

// drawBackoff returns the delay after attemptCount unanswered attempts.
func (m *Meter) drawBackoff(attemptCount uint16) time.Duration {
	timeout, limit := m.getTiming().RadioTimeout(), m.getTiming().MaxBackoff()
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

// expireOrArmTimer reports whether due has passed, and otherwise schedules a wake-up.
func (m *Meter) expireOrArmTimer(now Time, due time.Duration) bool {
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
		m.confirmRoster(e.neighborhood)
		e.neighborhood.sync.timer.due = now.Monotonic + m.drawJitter(timing.CloseTime(interval).Sub(now.Wall)*3/4)
	}
}

// expireOrArmIdleTimer is expireOrArmTimer for traffic that is confined to Timing.IdlePeriod. If *due has
// passed outside that period, it moves to a random time in the next.
func (m *Meter) expireOrArmIdleTimer(now Time, due *time.Duration) bool {
	if !m.expireOrArmTimer(now, *due) {
		return false
	}
	timing := m.getTiming()
	start, end := timing.IdlePeriod()
	phase := now.Wall.Sub(timing.StartTime(timing.IntervalAt(now.Wall)))
	if phase >= start && phase < end {
		return true
	}
	delay := start - min(max(phase, 0), timing.Interval)
	if delay <= 0 {
		delay += timing.Interval
	}
	*due = now.Monotonic + delay + m.drawJitter((end-start)*3/4)
	m.scheduleWakeup(*due)
	return false
}

// contention spreads the datagrams that no fog node has requested over the route's
// contention window. All meters of a mesh together then cannot congest it.
type contention struct {
	// due is the end of the random delay, or 0 if none has been drawn.
	due time.Duration
	// servedUntil is the time until which the meter may answer the fog without a delay.
	servedUntil time.Duration
	// unansweredCount is the number of datagrams since the last reply. Each doubles the window.
	unansweredCount uint8
}

// markServed records a reply in an exchange that the fog has admitted.
func (m *Meter) markServed(now Time) {
	m.contention = contention{servedUntil: now.Monotonic + m.getTiming().SessionTimeout()}
}

// tryAcquireChannel reports whether a datagram that is otherwise due may be sent now. If not, it
// schedules a wake-up. On a slow mesh, only a meter without a roster sends while reports are collected.
func (m *Meter) tryAcquireChannel(now Time) bool {
	c, window := &m.contention, m.getLink().ContentionWindow
	if window == 0 || now.Monotonic < c.servedUntil {
		return true
	}
	hasRoster := m.countEnrolledEpochs() > 0
	if c.due == 0 || c.due < now.Monotonic-m.getTiming().RadioTimeout() {
		c.due = now.Monotonic + 1 + m.drawJitter(window<<c.unansweredCount)
	}
	if !m.expireOrArmTimer(now, c.due) ||
		hasRoster && window > m.getTiming().Cutoff && !m.expireOrArmIdleTimer(now, &c.due) {
		return false
	}
	c.due, c.unansweredCount = 0, min(c.unansweredCount+1, deployment.MaxContentionDoublings)
	return true
}
