package meter

// UpdateRoute installs a signed route that arrived outside the meter link, for
// example from a head-end system. It ignores one that is not newer than the
// stored route. Call Tick next.
func (m *Meter) UpdateRoute(route []byte) error {
	if m.stopErr != nil {
		return m.stopErr
	}
	return m.acceptBootstrapRoute(route)
}
