package collection

import "slices"

// IsPaused reports whether every collector is silent. Unlike IsLinkDown, it does not depend on
// whether the others have been asked lately, so a caller may stop asking while it is true.
func (m *Mesh) IsPaused() bool {
	return !slices.ContainsFunc(m.collectors, func(c *Collector) bool { return !c.monitor.IsSilent() })
}

// IsCutOff reports whether a request to the meter should count as lost without being sent: it is not
// reachable, or its collector is down while another is not silent. Waiting for that collector's window
// would block the questions that need an answer or a timeout from every meter.
func (meter *Meter) IsCutOff() bool {
	return !meter.IsReachable() || meter.collector.monitor.IsDown() && !meter.Epoch.mesh.IsPaused()
}
