package meter

// This file is tuning: when a meter transmits. No promise but freshness depends
// on it. See journal/closed-loop-collection.md and journal/roster-delivery.md.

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
	// decreases during the life of a Meter, and keeps running while the device sleeps.
	Monotonic time.Duration
}

// convertToMonotonic returns the monotonic time at which the wall clock will
// show instant, if it does not step.
func (t Time) convertToMonotonic(instant time.Time) time.Duration {
	return t.Monotonic + instant.Sub(t.Wall)
}

// never is the due time of a timer that is not running.
const never = time.Duration(math.MaxInt64)

// fastAttemptCount is the number of first attempts, whose backoff is still short.
const fastAttemptCount = 3

const (
	// urgentBackoffTimeouts bounds the backoff before the deadline, in units of RadioTimeout.
	urgentBackoffTimeouts = 6
	// replicaCycleLength is the number of attempts of which one goes to the preferred replica.
	replicaCycleLength = 8
)

// maxDoublingCount keeps a backoff from overflowing.
const maxDoublingCount = 16

// schedule is what the fog has assigned from its measurement of the link.
type schedule struct {
	// roundTime is the time that the link needs for one report of each meter.
	roundTime time.Duration
	// sendDelay is the time after a close at which the meter sends unasked.
	sendDelay time.Duration
}

// hasSpareCapacity reports whether the fog spreads the reports. On a full link they go at once, or after burst.
func (s schedule) hasSpareCapacity(burst time.Duration) bool {
	return s.sendDelay > 0 && s.sendDelay <= burst
}

// linkState is what the meter has learned of its link.
type linkState struct {
	schedule
	stored schedule
	// isAnswered means that the fog has reached the meter since its start and its last retry.
	isAnswered bool
	// isMeasured means that the schedule has come with a final ack, and so reflects a whole collection.
	isMeasured bool
	retries    retryTimer
	// quietUntil is the end of the delay after a start.
	quietUntil time.Duration
}

// setSchedule stores a schedule that has changed much, because a blackout restarts a whole mesh at once.
func (m *Meter) setSchedule(assigned schedule) error {
	m.link.schedule = assigned
	stored, burst := m.link.stored, m.getTiming().Burst()
	if (assigned.roundTime-stored.roundTime).Abs() < max(min(assigned.roundTime, stored.roundTime), burst/2) &&
		assigned.hasSpareCapacity(burst) == stored.hasSpareCapacity(burst) {
		return nil
	}
	m.link.stored = assigned
	return m.commitChanges(makeIntegerRecord(kindSchedule, 0,
		uint32(assigned.roundTime.Milliseconds()), uint32(assigned.sendDelay.Milliseconds())))
}

func (m *Meter) loadSchedule() error {
	var roundMs, delayMs uint32
	err := loadIntegerRecord(m.storage, kindSchedule, 0, &roundMs, &delayMs)
	if roundMs > 0 {
		m.link.stored = schedule{time.Duration(roundMs) * time.Millisecond, time.Duration(delayMs) * time.Millisecond}
		m.link.schedule = m.link.stored
	}
	return err
}

// getCongestedTime returns the part of the round time that only a link near its capacity has.
func (m *Meter) getCongestedTime() time.Duration {
	return max(m.link.roundTime-m.getTiming().Burst(), 0)
}

// getFallbackSpread returns the period in which every meter of the collector can send a datagram that the
// fog has not scheduled, without slowing its requests. It is 0 on a link with capacity to spare.
func (m *Meter) getFallbackSpread() time.Duration {
	const roundCount = 6
	timing, roundTime := m.getTiming(), m.link.roundTime
	// A backlog uses up the spare capacity.
	if m.getLink().HasNAT || m.link.hasSpareCapacity(timing.Burst()) && m.relay == nil && len(m.pending) <= 2 {
		return 0
	}
	if !m.link.isMeasured && len(m.pending) > 2 { // The outage began before the fog could measure the link.
		roundTime = max(roundTime, timing.Burst())
	}
	if m.relay != nil && roundTime > 0 { // Its round time is that of bundles.
		roundTime = max(roundTime, timing.Deadline/2)
	}
	return min(roundCount*max(roundTime-timing.Burst()/3-timing.Tick(), 0), timing.Interval/3)
}

// getRetryTimeout returns the time after which a datagram that needs a reply counts as lost.
func (m *Meter) getRetryTimeout() time.Duration {
	if m.link.roundTime == 0 {
		return 2 * m.getTiming().RadioTimeout()
	}
	return max(m.getTiming().RadioTimeout(), m.link.roundTime/deployment.TimeoutsPerRound)
}

// retryTimer schedules the transmissions of one message. The zero value is due.
type retryTimer struct {
	due          time.Duration
	attemptCount uint16
}

// findCurrentNeighborhood returns the neighborhood to which the meter now reports, or nil if it has none.
func (m *Meter) findCurrentNeighborhood() (current *neighborhood) {
	if len(m.neighborhoods) > 1 {
		if e := m.findEpoch(m.reportedInterval); e != nil {
			return e.neighborhood
		}
	}
	for index, n := range m.neighborhoods {
		if index == 0 || n.hasOpenEnrollment() {
			current = n
		}
	}
	return current
}

// getLink returns the link of the current neighborhood.
func (m *Meter) getLink() roster.Link {
	if n := m.findCurrentNeighborhood(); n != nil {
		return n.route.Link
	}
	return roster.Link{}
}

func (m *Meter) getTiming() Timing { return m.getLink().ApplyTiming(m.deployment.Timing) }

func (m *Meter) getOpenInterval(now Time) uint32 { return m.deployment.Timing.IntervalAt(now.Wall) }

// getLastDueInterval returns the last interval whose burst has ended, so that its reading is due.
func (m *Meter) getLastDueInterval(now Time) uint32 {
	timing := m.getTiming()
	return max(timing.IntervalAt(now.Wall.Add(-timing.Burst())), 2) - 1
}

// drawRetryTime returns a time after the deadline of interval by which its acks have been sent.
func (m *Meter) drawRetryTime(now Time, interval uint32) time.Duration {
	timing := m.getTiming()
	remaining := min(max(timing.CloseTime(interval).Add(timing.Deadline).Sub(now.Wall), 0), 2*timing.Deadline)
	roundTime, window := m.link.roundTime, timing.MaxBackoff()
	switch {
	case m.getLink().HasNAT: // The fog has no acks to send first, so the polls may take most of the link.
		roundTime, window = 0, window+roundTime*3/2
	case m.link.isMeasured && m.getFallbackSpread() == 0:
		roundTime = 0 // Acks are prompt, so the fog has probably lost the meter's address.
	case m.relay != nil && !m.link.isMeasured: // The acks of a large mesh take minutes.
		window, roundTime = timing.Deadline, max(roundTime, timing.Deadline*4/3)
	default: // The fog asks for what it lacks, so this is a last resort. It would collapse an overloaded link.
		window, remaining = timing.Deadline, remaining+m.getFallbackSpread()
	}
	return now.Monotonic + remaining + 2*timing.RadioTimeout() + roundTime + m.drawJitter(window+3*roundTime)
}

// drawJitter returns a uniform duration in [0, limit].
func (m *Meter) drawJitter(limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(m.jitter.Uint64() % uint64(limit+1))
}

// drawBackoff returns the delay after attemptCount unanswered attempts. It doubles until it is about an
// interval, because a congested mesh delivers only a tenth of its capacity until the load is below that.
func (m *Meter) drawBackoff(attemptCount uint16) time.Duration {
	delay := m.getRetryTimeout()
	if attemptCount <= 1 {
		return delay + m.drawJitter(delay/4)
	}
	return m.drawUpTo(min(delay<<min(attemptCount-1, maxDoublingCount), m.getBackoffLimit()))
}

func (m *Meter) getBackoffLimit() time.Duration {
	timing := m.getTiming()
	limit := timing.Interval / 2
	if m.hasUnencryptedReading() { // Each reading restarts the backoff of the sync, so this adds one attempt.
		limit /= 2
	}
	return max(limit, timing.MaxBackoff())
}

// getOverdueBackoff returns the longest delay of a report that no quick retry can help. It grows with the age,
// so that the load falls for as long as there is no reply. Without a NAT the fog asks for the report anyway, so
// the retries of a whole collector may take only a small part of the link. Behind a NAT they may take most of it,
// because late totals wait for them, unless the meter has stopped taking readings.
func (m *Meter) getOverdueBackoff(now Time, interval uint32) time.Duration {
	timing := m.getTiming()
	age := min(now.Wall.Sub(timing.CloseTime(interval)).Abs(), timing.Interval)
	delay := age / 4
	if m.isAwaited(now, interval) {
		delay = m.getAwaitedBackoff(age)
	} else if m.getLink().HasNAT {
		delay = age / 2
	}
	if !m.relay.WasIsolated(interval) { // Only its own retry brings the ack of a total that lacks the meter.
		delay = max(delay, 3*m.getFallbackSpread())
	}
	return max(delay, timing.MaxBackoff(), 2*m.getRetryTimeout())
}

// getAwaitedBackoff returns the delay of a report with age for which a late total waits. Below roundTime, the retries
// of all meters would exceed the link's capacity, and keep it collapsed.
// See journal/bugs/collection/nat-mesh-collapses.md.
func (m *Meter) getAwaitedBackoff(age time.Duration) time.Duration {
	delay := m.link.roundTime * 6 / 5
	switch {
	case m.isKnownFast():
		return delay
	case m.getCongestedTime() > 0: // The capacity may have fallen further.
		return max(delay, age/4)
	}
	return age / 2 // roundTime is from key setup, and says nothing of a collection.
}

// isKnownFast reports whether a whole collection has shown that the link carries all reports within the burst.
func (m *Meter) isKnownFast() bool { return m.link.isMeasured && m.getCongestedTime() == 0 }

// isAwaited reports whether the totals of a meter behind a NAT wait for its retries of interval.
func (m *Meter) isAwaited(now Time, interval uint32) bool {
	_, isRecording := m.findReading(m.getLastDueInterval(now))
	return m.getLink().HasNAT && isRecording && !m.isFuture(now, interval)
}

// scheduleOverdueRetry arms timer, and returns the Answer.RetryDelay. An awaited meter groups its attempts, so
// that after an outage all meters have had several within one period, and the fog can tell the dead ones.
func (m *Meter) scheduleOverdueRetry(now Time, timer *retryTimer, interval uint32) uint16 {
	const groupSize = 3
	backoff, timeout := m.getOverdueBackoff(now, interval), m.getRetryTimeout()
	if !m.isAwaited(now, interval) {
		timer.due = now.Monotonic + m.drawUpTo(backoff)
		return m.getRetryDelay(now, *timer)
	} else if !m.isKnownFast() { // A full link loses a group as a whole, and often two single attempts.
		timer.due = now.Monotonic + m.drawUpTo(backoff)
		return m.countTicks(groupSize * (timer.due - now.Monotonic))
	}
	pause := backoff * (2*groupSize - 1) / 2
	if timer.due = now.Monotonic + timeout; timer.attemptCount%groupSize == 0 {
		timer.due = now.Monotonic + m.drawUpTo(pause)
	}
	return m.countTicks(pause + (groupSize-1)*timeout)
}

func (m *Meter) drawOverdueBackoff(now Time, interval uint32) time.Duration {
	return m.drawUpTo(m.getOverdueBackoff(now, interval))
}

// drawUpTo returns limit, less up to a third.
func (m *Meter) drawUpTo(limit time.Duration) time.Duration { return limit - m.drawJitter(limit/3) }

// limitBackoff shortens timer behind a NAT, where only a meter's own attempts can bring it into the total of
// interval. The backoff shrinks again toward RetryLimit, as fewer meters are left to share the link. After that
// the link is left to the shares.
func (m *Meter) limitBackoff(now Time, timer *retryTimer, interval uint32) {
	if !m.getLink().HasNAT {
		return
	}
	timing, limit := m.getTiming(), m.getOverdueBackoff(now, interval)
	if remaining := timing.CloseTime(interval).Add(timing.RetryLimit()).Sub(now.Wall); remaining > 0 {
		limit = max(remaining*3/5, 3*timing.RadioTimeout())
	} else if !m.isKnownFast() { // All meters get here within seconds, and would otherwise retry in waves.
		limit -= m.drawJitter(limit * 2 / 3)
	}
	timer.due = min(timer.due, now.Monotonic+m.drawUpTo(limit))
	m.scheduleWakeup(timer.due)
}

// drawUrgentBackoff returns the longest delay of a report that can still meet its deadline.
func (m *Meter) drawUrgentBackoff() time.Duration {
	return m.drawUpTo(max(urgentBackoffTimeouts*m.getTiming().RadioTimeout(), 2*m.getRetryTimeout()))
}

// countAttempt returns the route index of the replica for the attempt.
func (t *retryTimer) countAttempt(n *neighborhood) int {
	replica := n.selectReplica(int(t.attemptCount))
	t.attemptCount = min(t.attemptCount, math.MaxUint16-1) + 1
	return replica
}

// startAttempt arms timer for the next retry, and returns the route index of the replica for this attempt.
func (m *Meter) startAttempt(now Time, timer *retryTimer, n *neighborhood) int {
	replica := timer.countAttempt(n)
	timer.due = now.Monotonic + m.drawBackoff(timer.attemptCount)
	m.scheduleWakeup(timer.due)
	return replica
}

// getRetryDelay returns the Answer.RetryDelay of timer, from which the fog knows how long to wait for other meters.
func (m *Meter) getRetryDelay(now Time, timer retryTimer) uint16 {
	return m.countTicks(2 * (timer.due - now.Monotonic))
}

func (m *Meter) countTicks(duration time.Duration) uint16 {
	return uint16(min(duration/m.getTiming().Tick()+1, math.MaxUint16))
}

// selectReplica returns the preferred replica for attempt 0. The others then take turns for several attempts
// before that one gets another, because they pass datagrams on to it if it is alive.
func (n *neighborhood) selectReplica(attempt int) int {
	otherCount := len(n.route.Replicas) - 1
	if position := attempt % replicaCycleLength; position > 0 && otherCount > 0 {
		return (int(n.leader) + 1 + (position-1)%otherCount) % len(n.route.Replicas)
	}
	return int(n.leader)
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
	spread := m.getFallbackSpread()
	if m.link.quietUntil = now.Monotonic + spread + m.drawJitter(spread); !m.address.IsValid() {
		m.scheduleAnnouncements(now, max(spread, m.getRetryTimeout()+m.link.roundTime))
	}
	if e := m.findEpoch(interval); e != nil && !e.isConfirmed(interval) {
		m.confirmRoster(e.neighborhood)
		e.neighborhood.sync.timer.due = now.Monotonic + m.drawJitter(timing.CloseTime(interval).Sub(now.Wall)*3/4)
		e.neighborhood.sync.confirmAt = m.link.quietUntil
	}
}

// isQuiet reports whether the meter has just started, and only answers and announces its address. A
// blackout restarts a whole mesh, whose unasked datagrams would collapse it, and the fog asks anyway.
func (m *Meter) isQuiet(now Time) bool {
	return !m.link.isAnswered && !m.expireOrArmTimer(now, m.link.quietUntil)
}

// expireOrArmIdleTimer is expireOrArmTimer for traffic that is confined to Timing.IdlePeriod. If *due has
// passed outside that period, it moves to a random time in the next.
func (m *Meter) expireOrArmIdleTimer(now Time, due *time.Duration) bool {
	return m.expireOrSpreadIdleTimer(now, due, 0)
}

// expireOrSpreadIdleTimer is expireOrArmIdleTimer with a random delay of up to spread, if that is longer than the
// period. Only a part of the meters then send in each period.
func (m *Meter) expireOrSpreadIdleTimer(now Time, due *time.Duration, spread time.Duration) bool {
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
	*due = now.Monotonic + delay + m.drawJitter(max((end-start)*3/4, spread))
	m.scheduleWakeup(*due)
	return false
}

// deferWhileRelaying confines a relay's routed datagram that is due at *due to Timing.IdlePeriod. A few of them
// per second collapse a mesh while the fog fetches its bundles. spread is that of expireOrSpreadIdleTimer.
func (m *Meter) deferWhileRelaying(now Time, due *time.Duration, spread time.Duration) (isDeferred bool) {
	return m.relay != nil && m.getFallbackSpread() > 0 && !m.expireOrSpreadIdleTimer(now, due, spread)
}

// getRelaySpread returns the time in which a neighborhood's relays send one datagram each that no total waits for. A
// short idle period then takes only a part of them. All at once would collapse the mesh until the next collection.
func (m *Meter) getRelaySpread(now Time) time.Duration {
	if e := m.findEpoch(m.getOpenInterval(now) - 1); e != nil {
		return time.Duration(e.header.MemberCount) * m.getTiming().Tick()
	}
	return 0
}
