package collection

import "time"

// Throughput counts the reports that a collector has carried, for operators. No decision of the fog depends on it.
type Throughput struct {
	ReportCount int
	// PeakRate is in reports per second, over the busiest sample.
	PeakRate float64

	sampleStart time.Duration
	sampleCount int
}

// addReport begins a sample with the first report after the previous one has lasted for samplePeriod.
func (t *Throughput) addReport(now, samplePeriod time.Duration) {
	if t.sampleCount == 0 || now-t.sampleStart >= samplePeriod {
		t.sampleStart, t.sampleCount = now, 0
	}
	t.ReportCount++
	t.sampleCount++
	t.PeakRate = max(t.PeakRate, float64(t.sampleCount)/samplePeriod.Seconds())
}

// countReport adds a new report of meter to its collector. A sample lasts 10 s by default.
func (m *Mesh) countReport(meter *Meter) {
	if meter.collector != nil {
		meter.collector.Throughput.addReport(m.now, m.Timing.Burst()/3)
	}
}
