package served

import (
	"time"

	"fogsum.example/fogsum/internal/fog/replica"
)

// UpdateTime follows the center's clock, unless that is ahead of the meters'. It reports whether m.OpenInterval has
// changed.
func (m *Mesh) UpdateTime() (isNewInterval bool) {
	origin := m.Collection.Clock.LimitOrigin(m.Center.GetOrigin(), m.Timing.RadioTimeout())
	if metersOrigin, _ := m.Collection.Clock.GetTime(0); m.Collection.Clock.HasAllSamples() {
		m.Center.RecordMetersOrigin(metersOrigin)
	}
	hasSteppedBack := m.Origin.Sub(origin) > m.Timing.RadioTimeout()
	m.Collection.SetTime(m.Timer.Now, origin, m.Center.GetTimeout())
	interval := m.Timing.IntervalAt(origin.Add(m.Timer.Now))
	isNewInterval = interval != m.OpenInterval
	m.Origin, m.OpenInterval = origin, interval
	m.Term.IsStale = m.Term.IsStale || hasSteppedBack || isNewInterval
	m.Timer.WaitUntil(m.Collection.GetCloseTime(interval))
	return isNewInterval
}

// GetCollectionEnd returns the interval after the last one of n whose reports may be requested. A request confirms the
// roster of its interval.
func (m *Mesh) GetCollectionEnd(n *replica.Neighborhood) uint32 {
	return min(m.OpenInterval, n.GetFirstUnconfirmedInterval())
}

// HandleConfigCheck follows a response of the center, which may let a closed interval be collected.
func (m *Mesh) HandleConfigCheck() {
	for _, s := range m.Epochs {
		m.Term.IsStale = m.Term.IsStale || s.collectionEnd < m.GetCollectionEnd(s.Neighborhood)
	}
}

// IsBeforeMidpoint reports whether interval has over half of its length to come, on the clock with origin.
func (m *Mesh) IsBeforeMidpoint(interval uint32, origin time.Time) bool {
	return m.Timing.CloseTime(interval).Sub(origin.Add(m.Timer.Now)) > m.GetClockTolerance()
}

// IsBeforeAcceptWindow reports whether a report of interval cannot be stored yet.
func (m *Mesh) IsBeforeAcceptWindow(interval uint32) bool {
	return interval > m.OpenInterval+1 ||
		interval >= m.OpenInterval && m.IsBeforeMidpoint(interval, m.Center.GetOrigin())
}
