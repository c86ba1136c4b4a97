package collection

import "slices"

// IsLinkDown reports whether some collector is down, and the others are silent too.
func (m *Mesh) IsLinkDown() bool {
	return m.IsPaused() && slices.ContainsFunc(m.collectors, func(c *Collector) bool {
		return c.monitor.IsDown() && m.now-m.answeredAt > 2*c.window.GetTimeout()
	})
}

// IsPaused reports whether every collector is silent. A caller may stop asking while it is true.
func (m *Mesh) IsPaused() bool {
	return !slices.ContainsFunc(m.collectors, func(c *Collector) bool { return !c.monitor.IsSilent() })
}

// HasNeverAnswered reports whether the meter is silent, and this leader has had no datagram from it in its epoch.
func (meter *Meter) HasNeverAnswered() bool { return meter.isSilent() && meter.heardAt == longAgo }

// IsCutOff reports whether a request to the meter should count as lost without being sent: it is not
// reachable, or its collector is down through two gateways while another is not silent. Waiting for its window
// would block the questions that need an answer or a timeout from every meter.
func (meter *Meter) IsCutOff() bool {
	return !meter.IsReachable() || meter.collector.monitor.HasNextGatewayFailed() && !meter.Epoch.mesh.IsPaused()
}
