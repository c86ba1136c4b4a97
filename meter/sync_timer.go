package meter

// When a meter sends the requests of a key setup. See journal/setup-backoff.md.

import "time"

// setupTimer is a retryTimer that is confined to the setup window until its
// message becomes urgent.
type setupTimer struct {
	retryTimer
	isUrgent bool
	// sentAt is the time of the last attempt in the first key setup.
	sentAt time.Duration
}

func (m *Meter) expireOrArmSetupTimer(now Time, timer *setupTimer, isUrgent bool) bool {
	if isUrgent && !timer.isUrgent {
		timer.retryTimer = retryTimer{}
	}
	if timer.isUrgent = isUrgent; isUrgent {
		return m.expireOrArmTimer(now, timer.due)
	}
	return m.expireOrArmIdleTimer(now, &timer.due)
}

// startSetupAttempt is startAttempt, except in the first key setup, when no ack has described the link yet. The backoff
// then follows a score that each retry raises by two, and each first attempt lowers by one. That drifts up only if more
// than a third of the attempts fail, which tells congestion from random loss.
func (m *Meter) startSetupAttempt(now Time, timer *setupTimer, n *neighborhood) int {
	const retryScore, flatScore = 2, 8
	if m.hasEmittedSetUp {
		return m.startAttempt(now, &timer.retryTimer, n)
	}
	replica, limit := timer.countAttempt(n), m.getBackoffLimit()
	if m.link.isAnswered { // A collapsed mesh answers few meters.
		limit = min(limit, m.getTiming().Deadline)
	}
	computeDelay := func() time.Duration {
		return m.getRetryTimeout() << ((max(m.setupLossScore, flatScore) - flatScore) / retryScore)
	}
	if timer.attemptCount == 1 {
		m.setupLossScore = max(m.setupLossScore, 1) - 1
	} else if computeDelay() < limit {
		m.setupLossScore += retryScore
	}
	delay := min(computeDelay()*5/4, limit)
	timer.sentAt, timer.due = now.Monotonic, now.Monotonic+m.drawUpTo(delay)
	m.scheduleWakeup(timer.due)
	return replica
}

// endSetupBackoff follows a request, which has passed the fog's window. An attempt that has timed out is then due.
func (m *Meter) endSetupBackoff(now Time, s *syncSession) {
	if !m.hasEmittedSetUp && s != nil && s.timer.attemptCount > 0 &&
		now.Monotonic >= s.timer.sentAt+m.getRetryTimeout() {
		s.timer.due = now.Monotonic
	}
}
