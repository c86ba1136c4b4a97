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

// GetSealReserve implements total.Conditions. Behind a NAT, recoveryTime was measured under the meters' retries,
// which stop soon after Timing.RetryLimit.
func (m *Mesh) GetSealReserve() time.Duration {
	if !m.HasNAT {
		return m.recoveryTime
	}
	remaining := m.Timing.Deadline - m.Timing.RetryLimit() - 3*m.Timing.RadioTimeout()
	return min(m.recoveryTime, max(m.recoveryTime*2/3, remaining))
}

// GetUpTime implements total.Conditions.
func (m *Mesh) GetUpTime() time.Duration { return m.upSince }

// GetLastReportTime implements total.Conditions.
func (m *Mesh) GetLastReportTime() time.Duration { return m.currentReportedAt }

// GetMaxIdleTime implements total.Conditions. It is shorter for a late total, whose wait each missing meter can
// prolong.
func (m *Mesh) GetMaxIdleTime(isLate bool) time.Duration {
	switch {
	case !isLate:
		return maxIdleTicks * m.Timing.Tick()
	case m.HasNAT:
		return min(lateIdleTicks*m.Timing.Tick(), m.getRetryPeriod()/retryGapDivisor)
	}
	return lateIdleTicks * m.Timing.Tick()
}
