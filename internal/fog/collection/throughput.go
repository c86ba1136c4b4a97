package collection

import "time"

// Throughput measures the rate of the reports that a collector has carried. No decision of the fog depends on it.
type Throughput struct {
	// PeakRate is in reports per second, over the busiest sample.
	PeakRate float64

	sampleStart, lastReportAt time.Duration
	sampleCount               int
}

// addReport begins a sample with the first report after the previous one has lasted for samplePeriod. The reports
// that a delayed leader reads at once have arrived since its previous read, so the sample then begins with that.
func (t *Throughput) addReport(now, samplePeriod time.Duration) {
	if t.sampleCount == 0 || now-t.sampleStart >= samplePeriod {
		t.sampleStart = now
		if t.sampleCount > 0 && now-t.lastReportAt < samplePeriod {
			t.sampleStart = t.lastReportAt
		}
		t.sampleCount = 0
	}
	t.lastReportAt = now
	t.sampleCount++
	t.PeakRate = max(t.PeakRate, float64(t.sampleCount)/samplePeriod.Seconds())
}

// countReport adds a new report of meter to its collector. A sample lasts 10 s by default.
func (m *Mesh) countReport(meter *Meter) {
	if meter.collector != nil {
		meter.collector.Throughput.addReport(m.now, m.Timing.Burst()/3)
	}
}

// CountReports returns the number of reports of interval behind each collector. Of the settled totals, it knows only
// those of the last closed interval.
func (m *Mesh) CountReports(interval uint32) map[*Collector]int {
	counts := map[*Collector]int{}
	for _, c := range m.collectors {
		if interval == m.closedInterval {
			counts[c] = c.settledReportCount
		}
	}
	for _, e := range m.epochs {
		if t := e.FindTotal(interval); t != nil {
			for c := range t.iterateReportCollectors {
				counts[c]++
			}
		}
	}
	return counts
}

// iterateReportCollectors yields a collector for each report of t.
func (t *TotalLink) iterateReportCollectors(yield func(*Collector) bool) {
	for slot := range t.GetReported().All() {
		if c := t.epoch.meters[slot].collector; c != nil && !yield(c) {
			return
		}
	}
}
