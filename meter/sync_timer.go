package meter

// When a meter sends the requests of a key setup. See journal/setup-backoff.md.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// setupTimer is a retryTimer that is confined to the setup window until its
// message becomes urgent.
type setupTimer struct {
	retryTimer
	isUrgent bool
	// sentAt is the time of the last attempt in the first key setup.
	sentAt time.Duration
}

// expedite ends the delay before the first attempt, or a long backoff.
func (t *setupTimer) expedite() {
	if t.attemptCount == 0 || t.attemptCount > fastAttemptCount {
		t.retryTimer = retryTimer{}
	}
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

// canDeferSync reports whether the sync of n can wait for an idle period, on a link without spare capacity.
// It can while the fog's requests confirm the epoch. See journal/bugs/collection/roster-change-collapses-mesh.md.
func (m *Meter) canDeferSync(n *neighborhood) bool {
	s := n.sync
	if s.onlyConfirms || s.request != nil || m.getFallbackSpread() == 0 || m.countEnrolledEpochs() == 0 {
		return false
	}
	if s.manifest != nil && (s.download.Section() == rostersync.SectionRoute ||
		slices.ContainsFunc(s.manifest.Epochs, func(entry rostersync.ManifestEntry) bool {
			return n.findEpochByNumber(entry.Epoch) == nil
		})) {
		return false
	}
	return !slices.ContainsFunc(m.pending, func(report pendingReport) bool {
		if report.epoch != nil {
			return false
		}
		e := m.findEpoch(report.interval)
		return e == nil || e.neighborhood != n || report.interval <= s.requestedThrough ||
			report.interval > n.confirmedThrough+2
	})
}

// isDeferredSyncDue confines s to the idle periods, in which it starts at a rate that the link can carry.
func (m *Meter) isDeferredSyncDue(now Time, s *syncSession) bool {
	const roundsPerSync, maxDeadlines = 6, 4
	spread := min(roundsPerSync*m.link.roundTime, maxDeadlines*m.getTiming().Deadline)
	s.timer.isUrgent = false
	return m.expireOrSpreadIdleTimer(now, &s.timer.due, spread)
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
