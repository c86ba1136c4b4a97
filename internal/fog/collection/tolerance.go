package collection

import "time"

// GetTolerance returns how late Advance and Send may be called, and answers be read, without slowing any collector.
func (m *Mesh) GetTolerance() time.Duration {
	tolerance := m.Timing.Tick() / 4
	for _, c := range m.collectors {
		tolerance = min(tolerance, c.window.GetTolerance(m.now))
	}
	return tolerance
}
