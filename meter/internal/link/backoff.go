package link

import (
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/step"
)

const (
	// urgentBackoffTimeouts bounds the backoff before the deadline, in units of RadioTimeout.
	urgentBackoffTimeouts = 6
	// maxDoublingCount keeps a backoff from overflowing.
	maxDoublingCount = 16
)

// mode has the delays that depend on the link mode. The methods of Link with the same names document them.
type mode interface {
	getFallbackSpread(l *Link) time.Duration
	getRetryWindow(l *Link) retryWindow
	// getOverdueDelay is GetOverdueBackoff before its lower bounds. age is the time since the close of interval.
	getOverdueDelay(l *Link, now step.Time, interval uint32, age time.Duration) time.Duration
	scheduleOverdueRetry(l *Link, now step.Time, timer *step.RetryTimer, interval uint32) uint16
	limitBackoff(l *Link, now step.Time, timer *step.RetryTimer, interval uint32)
	deferRouted(l *Link, now step.Time, due *time.Duration, spread time.Duration) bool
}

var modes = [...]mode{
	membership.Direct: directMode{}, membership.Relayed: relayedMode{}, membership.NAT: natMode{},
}

func (l *Link) getMode() mode { return modes[l.directory.GetMode()] }

// retryWindow is the period after a deadline in which a report without a final ack is retried.
type retryWindow struct {
	delay, length time.Duration
	// ackTime is the time that the fog may need to send one ack to each meter. It adds to delay and length.
	ackTime time.Duration
}

// GetCongestedTime returns the part of the round time that only a link near its capacity has.
func (l *Link) GetCongestedTime() time.Duration {
	return max(l.schedule.RoundTime-l.GetTiming().Burst(), 0)
}

// GetFallbackSpread returns the period in which every meter of the collector can send a datagram that the fog has not
// scheduled, without slowing the fog's requests. It is 0 on a link with capacity to spare.
func (l *Link) GetFallbackSpread() time.Duration { return l.getMode().getFallbackSpread(l) }

// GetRetryTimeout returns the time after which a datagram that needs a reply counts as lost.
func (l *Link) GetRetryTimeout() time.Duration {
	if l.schedule.RoundTime == 0 {
		return 2 * l.GetTiming().RadioTimeout()
	}
	return max(l.GetTiming().RadioTimeout(), l.schedule.RoundTime/deployment.TimeoutsPerRound)
}

// DrawRetryTime returns a time after the deadline of interval by which the fog has sent its acks.
func (l *Link) DrawRetryTime(now step.Time, interval uint32) time.Duration {
	timing, window := l.GetTiming(), l.getMode().getRetryWindow(l)
	remaining := min(max(timing.CloseTime(interval).Add(timing.Deadline).Sub(now.Wall), 0), 2*timing.Deadline)
	return now.Monotonic + remaining + window.delay + 2*timing.RadioTimeout() + window.ackTime +
		l.Timers.DrawJitter(window.length+3*window.ackTime)
}

// DrawBackoff returns the delay after attemptCount unanswered attempts. It doubles up to about half an interval,
// because a congested mesh delivers only a tenth of its capacity until the load is below that tenth.
func (l *Link) DrawBackoff(attemptCount uint16) time.Duration {
	delay := l.GetRetryTimeout()
	if attemptCount <= 1 {
		return delay + l.Timers.DrawJitter(delay/4)
	}
	return l.Timers.DrawUpTo(min(delay<<min(attemptCount-1, maxDoublingCount), l.getBackoffLimit()))
}

func (l *Link) getBackoffLimit() time.Duration {
	timing := l.GetTiming()
	limit := timing.Interval / 2
	if l.outbox.HasUnencryptedReading() { // Each reading restarts the backoff of the sync, so this adds one attempt.
		limit /= 2
	}
	return max(limit, timing.MaxBackoff())
}

// GetOverdueBackoff returns the longest delay of a report of interval that no quick retry can help. It grows with the
// age of interval, so that the load falls for as long as there is no reply.
func (l *Link) GetOverdueBackoff(now step.Time, interval uint32) time.Duration {
	timing := l.GetTiming()
	age := min(now.Wall.Sub(timing.CloseTime(interval)).Abs(), timing.Interval)
	return max(l.getMode().getOverdueDelay(l, now, interval, age), timing.MaxBackoff(), 2*l.GetRetryTimeout())
}

// ScheduleOverdueRetry arms timer for a report of interval that is not urgent, and returns the Answer.RetryDelay.
func (l *Link) ScheduleOverdueRetry(now step.Time, timer *step.RetryTimer, interval uint32) uint16 {
	return l.getMode().scheduleOverdueRetry(l, now, timer, interval)
}

// LimitBackoff shortens timer if only the meter's own attempts can bring it into the total of interval.
func (l *Link) LimitBackoff(now step.Time, timer *step.RetryTimer, interval uint32) {
	l.getMode().limitBackoff(l, now, timer, interval)
}

// DeferRouted reports whether a routed datagram that is due at *due must wait for Timing.IdlePeriod, and then moves
// *due. spread is that of ExpireOrArmIdle.
func (l *Link) DeferRouted(now step.Time, due *time.Duration, spread time.Duration) (isDeferred bool) {
	return l.getMode().deferRouted(l, now, due, spread)
}

// DrawUrgentBackoff returns the longest delay of a message that a total waits for before its deadline.
func (l *Link) DrawUrgentBackoff() time.Duration {
	return l.Timers.DrawUpTo(max(urgentBackoffTimeouts*l.GetTiming().RadioTimeout(), 2*l.GetRetryTimeout()))
}

// countAttempt returns the route index of the replica of n for the attempt.
func countAttempt(timer *step.RetryTimer, n *membership.Neighborhood) int {
	replica := n.SelectReplica(int(timer.AttemptCount))
	timer.AttemptCount = min(timer.AttemptCount, math.MaxUint16-1) + 1
	return replica
}

// StartAttempt arms timer for the next retry, and returns the route index of the replica of n for this attempt.
func (l *Link) StartAttempt(now step.Time, timer *step.RetryTimer, n *membership.Neighborhood) int {
	replica := countAttempt(timer, n)
	timer.Due = now.Monotonic + l.DrawBackoff(timer.AttemptCount)
	l.Timers.ScheduleWakeup(timer.Due)
	return replica
}

// IsRetryCopied reports whether the last attempt of timer, if it is urgent and behind a NAT, also goes to the preferred
// replica. Two do unless the link is known to be slow, because the other replicas may be unable to pass them on.
func (l *Link) IsRetryCopied(timer step.RetryTimer) bool {
	return (timer.AttemptCount == step.FastAttemptCount || timer.AttemptCount == step.FastAttemptCount+1) &&
		(l.schedule.RoundTime == 0 || l.GetRetryTimeout() == l.GetTiming().RadioTimeout())
}

// GetRetryDelay returns the Answer.RetryDelay of timer, from which the fog knows how long to wait for other meters.
func (l *Link) GetRetryDelay(now step.Time, timer step.RetryTimer) uint16 {
	return l.countTicks(2 * (timer.Due - now.Monotonic))
}

func (l *Link) countTicks(duration time.Duration) uint16 {
	return uint16(min(duration/l.GetTiming().Tick()+1, math.MaxUint16))
}

// ExpireOrArmIdle is Timers.ExpireOrArm for traffic that is confined to Timing.IdlePeriod. If *due has passed outside
// that period, it moves to a random time in the next one, or within spread of its start if that is longer. Only a
// part of the meters then send in each period.
func (l *Link) ExpireOrArmIdle(now step.Time, due *time.Duration, spread time.Duration) bool {
	if !l.Timers.ExpireOrArm(now, *due) {
		return false
	}
	timing := l.GetTiming()
	start, end := timing.IdlePeriod()
	phase := now.Wall.Sub(timing.StartTime(timing.IntervalAt(now.Wall)))
	if phase >= start && phase < end {
		return true
	}
	delay := start - min(max(phase, 0), timing.Interval)
	if delay <= 0 {
		delay += timing.Interval
	}
	*due = now.Monotonic + delay + l.Timers.DrawJitter(max((end-start)*3/4, spread))
	l.Timers.ScheduleWakeup(*due)
	return false
}

// ExpireOrArmSetup is ExpireOrArmIdle, unless isUrgent. A timer that becomes urgent is due at once.
func (l *Link) ExpireOrArmSetup(now step.Time, timer *step.SetupTimer, isUrgent bool) bool {
	if isUrgent && !timer.IsUrgent {
		timer.RetryTimer = step.RetryTimer{}
	}
	if timer.IsUrgent = isUrgent; isUrgent {
		return l.Timers.ExpireOrArm(now, timer.Due)
	}
	return l.ExpireOrArmIdle(now, &timer.Due, 0)
}

// StartSetupAttempt is StartAttempt, except during a key setup, when no ack may have described the link yet. The
// backoff then follows setupLossScore, which each retry raises by two, and each first attempt lowers by one. It drifts
// up only if more than a third of the attempts fail, which tells congestion from random loss.
// See journal/setup-backoff.md.
func (l *Link) StartSetupAttempt(now step.Time, timer *step.SetupTimer, n *membership.Neighborhood) int {
	const retryScore, flatScore = 2, 8
	if l.isSetUp {
		return l.StartAttempt(now, &timer.RetryTimer, n)
	}
	replica, limit := countAttempt(&timer.RetryTimer, n), l.getBackoffLimit()
	if l.isAnswered { // A collapsed mesh answers few meters, so this one has probably not collapsed.
		limit = min(limit, l.GetTiming().Deadline)
	}
	if l.isAnswered && l.directory.CountEnrolledEpochs() > 0 { // The downloads, which fill a link, are over.
		limit = min(limit, l.GetTiming().Deadline/2)
	}
	computeDelay := func() time.Duration {
		return l.GetRetryTimeout() << ((max(l.setupLossScore, flatScore) - flatScore) / retryScore)
	}
	if timer.AttemptCount == 1 {
		l.setupLossScore = max(l.setupLossScore, 1) - 1
	} else if computeDelay() < limit {
		l.setupLossScore += retryScore
	}
	delay := min(computeDelay()*5/4, limit)
	timer.SentAt, timer.Due = now.Monotonic, now.Monotonic+l.Timers.DrawUpTo(delay)
	l.Timers.ScheduleWakeup(timer.Due)
	return replica
}

// EndSetupBackoff follows a request, which has passed the fog's congestion window. If the last attempt of timer in a
// key setup has timed out, the next is due.
func (l *Link) EndSetupBackoff(now step.Time, timer *step.SetupTimer) {
	if !l.isSetUp && timer.AttemptCount > 0 && now.Monotonic >= timer.SentAt+l.GetRetryTimeout() {
		timer.Due = now.Monotonic
	}
}
