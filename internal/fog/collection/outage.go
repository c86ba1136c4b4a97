package collection

// IsCutOff reports whether a request to the meter should count as lost without being sent: it is not
// reachable, or its collector is down while another answers. Waiting for that collector's window
// would block the questions that need an answer or a timeout from every meter.
func (meter *Meter) IsCutOff() bool {
	return !meter.IsReachable() || meter.collector.monitor.IsDown() && !meter.Epoch.mesh.IsLinkDown()
}
