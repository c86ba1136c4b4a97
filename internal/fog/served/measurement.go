package served

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// MeasurementReporter tells the center once per interval what a leader has measured, for commissioning.
type MeasurementReporter struct {
	// measuredInterval is the last whose measurement the center has been sent.
	measuredInterval uint32
}

// Report queues the measurement of an interval of m once its totals are settled or overdue.
func (r *MeasurementReporter) Report(m *Mesh) {
	interval := m.OpenInterval - 1
	if r.measuredInterval == interval || len(m.Epochs) == 0 {
		return
	}
	isOpen := func(t *total.Total) bool { return t.Interval == interval }
	index := slices.IndexFunc(m.Totals.GetAll(),
		func(t *total.Total) bool { return m.Collection.IsOverdue(t.Interval) })
	if index >= 0 && m.Totals.GetAll()[index].Interval > r.measuredInterval {
		interval = m.Totals.GetAll()[index].Interval
	} else if slices.ContainsFunc(m.Totals.GetAll(), isOpen) {
		return
	}
	r.measuredInterval = interval
	measurement := &rpc.LinkMeasurement{Mesh: m.Number, Interval: interval}
	reportCounts := m.Collection.CountReports(interval)
	for _, c := range m.Collection.ListCollectors() {
		entry := DescribeCollector(c, reportCounts[c])
		entry.IsIncomplete = slices.ContainsFunc(m.Totals.GetAll(), func(t *total.Total) bool {
			return isOpen(t) && (m.GetEpoch(t.Epoch).FindTotal(t.Interval).IsBehind() || c.IsCongested()) &&
				m.GetEpoch(t.Epoch).IsIn(c)
		})
		// An epoch also has the totals that are suspended below their floor.
		entry.HasUnpublishedTotal = slices.ContainsFunc(m.Epochs,
			func(e *Epoch) bool { return e.FindTotal(interval) != nil && e.IsIn(c) })
		if entry.IsIncomplete {
			entry.CompletionMs = uint32((m.Timer.Now - m.Collection.GetCloseTime(interval)).Milliseconds())
		}
		if entry.MeterCount > 0 && (entry.CompletionMs > 0 || entry.HasUnpublishedTotal) {
			measurement.Collectors = append(measurement.Collectors, entry)
		}
	}
	if len(measurement.Collectors) > 0 {
		measurement.Collectors = rpc.MergeSmallCollectors(measurement.Collectors, (*rpc.CollectorMeasurement).Add)
		m.Center.AddMeasurement(measurement)
	}
}

// DescribeCollector returns what is known of the link behind c. The result must pass rpc.MergeSmallCollectors.
func DescribeCollector(c *collection.Collector, reportCount int) *rpc.CollectorMeasurement {
	prefix := "nat"
	if c.IsShared() {
		prefix = rpc.SharedCollectorPrefix
	} else if c.Prefix.IsValid() {
		prefix = c.Prefix.String()
	}
	return &rpc.CollectorMeasurement{
		Prefix: prefix, MeterCount: uint32(c.MeterCount), IsLimited: c.HasQueuedInInterval(),
		ReportCount: uint32(reportCount), ReportsPerSecond: float32(c.Throughput.PeakRate),
		RoundTripMs: uint32(c.GetRoundTrip().Milliseconds()), CompletionMs: uint32(c.Completion.Milliseconds()),
	}
}
