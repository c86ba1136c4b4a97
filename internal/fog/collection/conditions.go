package collection

// The methods of total.Conditions that only totals use.

import "time"

// HasMeterTime implements total.Conditions.
func (m *Mesh) HasMeterTime() bool {
	_, found := m.Clock.GetSampleTime()
	return found
}

// GetRecoveryTime implements total.Conditions.
func (m *Mesh) GetRecoveryTime() time.Duration { return m.recoveryTime }

// GetSealReserve implements total.Conditions.
func (m *Mesh) GetSealReserve() time.Duration { return m.policy.GetSealReserve(m.recoveryTime) }

// GetUpTime implements total.Conditions.
func (m *Mesh) GetUpTime() time.Duration { return m.upSince }

// GetLastReportTime implements total.Conditions.
func (m *Mesh) GetLastReportTime() time.Duration { return m.currentReportedAt }

// GetMaxIdleTime implements total.Conditions. It is shorter for a late total, whose wait each missing meter can
// prolong.
func (m *Mesh) GetMaxIdleTime(isLate bool) time.Duration {
	if isLate {
		return m.policy.LimitLateIdleTime(lateIdleTicks * m.Timing.Tick())
	}
	return maxIdleTicks * m.Timing.Tick()
}
