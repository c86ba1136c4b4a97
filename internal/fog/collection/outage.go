package collection

import "slices"

// IsLinkDown reports whether some collector is down, and the others are silent too.
func (m *Mesh) IsLinkDown() bool {
	return m.Scheduler.IsPaused() && slices.ContainsFunc(m.collectors, func(c *Collector) bool {
		return c.IsDown() && m.now-m.answeredAt > 2*c.GetTimeout()
	})
}

// HasNeverAnswered reports whether this leader has had no datagram from the meter in its epoch, although the meter or
// its whole collector has been asked in vain. A collector that is down gets only echoes, which count no miss.
func (meter *Meter) HasNeverAnswered() bool {
	hasReceived := meter.liveness.GetLastReceiveTime() != minTime
	return !hasReceived && (meter.isUnresponsive() || meter.liveness.HasRepeatedTimeouts() || meter.collector.IsDown())
}

// IsCutOff reports whether a request to the meter should count as lost without being sent: it is not
// reachable, or its collector is down through two gateways while another is not silent. Waiting for its window
// would block the questions that need an answer or a timeout from every meter.
func (meter *Meter) IsCutOff() bool {
	return !meter.IsReachable() || meter.collector.HasNextGatewayFailed() && !meter.Epoch.mesh.Scheduler.IsPaused()
}
