package collection

// A leader that is short of CPU time, or stalled, sends its requests late and may lose datagrams in its socket. Its
// timeouts and expired waits then say nothing about a meter.
// See journal/bugs/collection/slow-fog-omits-live-meters.md.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/total"
)

// RecordLeaderDelay records that the leader has been behind until now.
func (m *Mesh) RecordLeaderDelay(now time.Duration) { m.delayedAt = now }

// AwaitsLeader implements total.Evidence. It ignores the meters that have been silent for two intervals, so that a
// leader that stays behind still seals the totals of a neighborhood with a dead meter.
func (t *TotalLink) AwaitsLeader() bool {
	m := t.epoch.mesh
	if m.delayedAt <= t.GetCloseTime() || m.now >= t.getCatchUpEnd() {
		return false
	}
	activeSince := m.now - 2*total.GetLateTimeout(m.Timing) - m.Timing.Deadline
	for meter := range t.iterateMissing {
		if max(meter.liveness.GetLastReceiveTime(), m.startedAt) < activeSince || t.hasNoReading(meter) {
			continue
		}
		if m.policy.NeedsBinding() || m.now < m.delayedAt+m.GetTimeout() || !t.isAbsent(meter, m.delayedAt) {
			return true
		}
	}
	return false
}

// getCatchUpEnd returns the time by which every live meter has been asked, or has retried, since the leader's last
// delay. A faulty meter could send for ever without a report, so maxOverloadTime bounds it.
func (t *TotalLink) getCatchUpEnd() time.Duration {
	m := t.epoch.mesh
	end := m.delayedAt + maxIdleTicks*m.Timing.Tick()
	if m.policy.NeedsBinding() && m.delayedAt > t.GetCloseTime()+m.Timing.Deadline {
		// The quick retries are over, but each meter sends at the latest with its next reading.
		nextCloseAt := m.GetCloseTime(meshView{m}.GetIntervalAt(m.delayedAt))
		end = max(end, nextCloseAt+m.policy.GetRetryStart()+m.policy.GetRetryTime())
	} else if m.policy.NeedsBinding() {
		end = max(end, m.delayedAt+m.policy.GetRetryTime())
	}
	return min(end, t.GetLastSealTime()+m.Timing.ScalePeriod(maxOverloadTime))
}
