package served

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/total"
)

const (
	// clockSampleIntervals is the number of intervals after which the meters' clocks are read again.
	clockSampleIntervals = 4
	// readsPerTimeout makes the batching of urgent datagrams add about 1% to a round trip.
	readsPerTimeout = 64
	// unbatchedReportCount is the number of last reports of an interval that are
	// handled as they arrive, so that batching does not delay the seal.
	unbatchedReportCount = 8
)

// CheckLink sends the echoes that show whether the link works, and what time the meters have. hasDiagnoses means that
// the link is needed even without a total.
func (m *Mesh) CheckLink(hasDiagnoses bool) {
	c := m.Collection
	isSkewed := c.Clock.IsAheadOf(m.Origin, m.Timing.Interval) || !m.Origin.Equal(m.Center.GetOrigin())
	switch _, hasSample := c.Clock.GetSampleTime(); {
	case isSkewed:
		m.Timer.WakeBy(c.ReadClocks(m.Timing.RadioTimeout()))
	case slices.ContainsFunc(m.Totals.GetAll(), (*total.Total).IsRequesting) || hasSample && len(m.Totals.GetAll()) > 0:
		m.Timer.WakeBy(c.ReadClocks(clockSampleIntervals * m.Timing.Interval))
	}
	// No total opens while the meters' time is behind, and only CheckLink asks a silent collector for it again.
	if isSkewed || len(m.Totals.GetAll()) > 0 || c.Scheduler.NeedsLink() || hasDiagnoses {
		m.Timer.WakeBy(c.CheckLink())
	}
}

// GetTolerance returns how late the link may be served. It is shorter during a recovery, because a total
// waits for each delay of its share exchanges.
func (m *Mesh) GetTolerance() time.Duration {
	tolerance := m.Collection.Scheduler.GetTolerance()
	if slices.ContainsFunc(m.Totals.GetAll(), (*total.Total).IsRecovering) {
		return min(tolerance, 2*m.Collection.GetTimeout()/readsPerTimeout)
	}
	return tolerance
}

// GetReadDelay returns how long a datagram may stay unread while AwaitsDatagram holds.
func (m *Mesh) GetReadDelay() time.Duration {
	return max(m.Collection.GetTimeout()/readsPerTimeout, m.GetTolerance())
}

// AwaitsDatagram reports whether the next datagram may decide a total, or is being timed.
func (m *Mesh) AwaitsDatagram() bool {
	return m.Collection.Scheduler.AwaitsAnswer() || slices.ContainsFunc(m.Totals.GetAll(), func(t *total.Total) bool {
		return t.IsRecovering() || t.CountMissing() <= unbatchedReportCount && t.MeetsFloor()
	})
}

// RefreshCapabilities reads which meters can replace their parents, if the mesh has relays.
func (m *Mesh) RefreshCapabilities() {
	if m.Collection.HasHeads() {
		for _, n := range m.Neighborhoods {
			n.RefreshCapabilities()
		}
	}
}

// CheckCenter polls the center often while a collecting leader lacks a majority or its meters. The same failure may
// have cut it off from the center, and only an unanswered exchange shows that.
func (m *Mesh) CheckCenter() {
	if m.IsCollecting() && (!m.ReachesMajority() || m.Collection.Scheduler.IsPaused()) {
		m.Center.LimitPollDelay(m.Delays.StallTimeout / 3)
	}
}
