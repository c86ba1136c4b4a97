package node

// A leader tells the center once per interval what it has measured, for commissioning.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// reportMeasurement queues the measurement of an interval once its totals are settled or overdue.
func (l *leader) reportMeasurement() {
	interval := l.openInterval - 1
	if l.measuredInterval == interval || len(l.epochs) == 0 {
		return
	}
	isOpen := func(t *total.Total) bool { return t.Interval == interval }
	index := slices.IndexFunc(l.totals.GetAll(),
		func(t *total.Total) bool { return l.collection.IsOverdue(t.Interval) })
	if index >= 0 && l.totals.GetAll()[index].Interval > l.measuredInterval {
		interval = l.totals.GetAll()[index].Interval
	} else if slices.ContainsFunc(l.totals.GetAll(), isOpen) {
		return
	}
	l.measuredInterval = interval
	measurement := &rpc.LinkMeasurement{Mesh: l.mesh.Number, Interval: interval}
	for _, c := range l.collection.ListCollectors() {
		entry := describeCollector(c)
		entry.IsIncomplete = slices.ContainsFunc(l.totals.GetAll(), func(t *total.Total) bool {
			return isOpen(t) && (getServed(t.Epoch).FindTotal(t.Interval).IsBehind() || c.IsCongested()) &&
				getServed(t.Epoch).IsIn(c)
		})
		if entry.IsIncomplete {
			entry.CompletionMs = uint32((l.mesh.Timer.Now - l.collection.GetCloseTime(interval)).Milliseconds())
		}
		if entry.MeterCount > 0 && entry.CompletionMs > 0 {
			measurement.Collectors = append(measurement.Collectors, entry)
		}
	}
	if len(measurement.Collectors) > 0 {
		l.mesh.Center.AddMeasurement(measurement)
	}
}

func describeCollector(c *collection.Collector) *rpc.CollectorMeasurement {
	prefix := "nat"
	if c.Prefix.IsValid() {
		prefix = c.Prefix.String()
	}
	return &rpc.CollectorMeasurement{
		Prefix: prefix, MeterCount: uint32(c.MeterCount), ReportsPerSecond: float32(c.GetRate()),
		RoundTripMs: uint32(c.GetRoundTrip().Milliseconds()), CompletionMs: uint32(c.Completion.Milliseconds()),
	}
}
