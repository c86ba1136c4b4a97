package fog

import (
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/total"
)

// getStats returns the zero Stats if the node has stopped.
func (s *server) getStats() node.Stats {
	result := make(chan node.Stats, 1)
	s.enqueueEvent(func(machine *node.Node) { result <- machine.GetStats() })
	select {
	case stats := <-result:
		return stats
	case <-s.stopped:
		return node.Stats{}
	}
}

// checkReadiness returns nil if the node leads or has caught up with all its groups,
// which is when a rolling restart may go on to the next node.
func (s *server) checkReadiness() error {
	switch stats := s.getStats(); {
	case !stats.Registered:
		return errors.New("not registered with the center")
	case stats.CenterUnreachable:
		return errors.New("center is unreachable")
	case stats.JoinedGroupCount < stats.GroupCount:
		return fmt.Errorf("caught up with %d of %d neighborhoods", stats.JoinedGroupCount, stats.GroupCount)
	}
	return nil
}

// collector reads the state machine's counters when they are scraped, which
// keeps atomic operations out of the ingest path.
type collector struct {
	server *server
}

// Describe implements prometheus.Collector. Describing nothing lets the registry
// accept the collector before the event loop runs.
func (collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c collector) Collect(metrics chan<- prometheus.Metric) {
	stats := c.server.getStats()
	emitDispositions := func(name, help string, counts []uint64) {
		description := prometheus.NewDesc(name, help, []string{"disposition"}, nil)
		for disposition, count := range counts {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count),
				gateway.Disposition(disposition).String())
		}
	}
	emitDispositions("fogsum_fog_datagrams_total", "Datagrams from the meter link, by what became of them.",
		stats.Datagrams[:])
	emitDispositions("fogsum_fog_relayed_reports_total", "Reports that heads have carried, by what became of them.",
		stats.RelayedReports[:])
	emitCounter := func(name, help string, value uint64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue,
			float64(value))
	}
	emitGauge := func(name, help string, value int) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue,
			float64(value))
	}
	emitFlag := func(name, help string, value bool) { emitGauge(name, help, map[bool]int{true: 1}[value]) }

	emitCounter("fogsum_fog_acks_total", "Acks sent for reports.", stats.Acks)
	emitCounter("fogsum_fog_report_requests_total", "Requests for reports, and echoes.", stats.ReportRequests)
	emitCounter("fogsum_fog_share_requests_total", "Requests sent to share holders.", stats.ShareRequests)
	emitCounter("fogsum_fog_failed_decryptions_total", "Unmasked aggregates that the center could not decrypt.",
		stats.FailedDecryptions)
	emitCounter("fogsum_fog_leaderships_total", "Times that this node has begun to lead a mesh.", stats.Leaderships)
	emitCounter("fogsum_fog_refused_messages_total", "Messages from a fog node outside their neighborhood's group.",
		stats.RefusedMessages)
	emitCounter("fogsum_fog_syncs_total", "Writes made durable.", stats.Syncs)
	emitCounter("fogsum_fog_overloads_total", "Reads that found more datagrams than the node can keep up with.",
		stats.Overloads)
	emitGauge("fogsum_fog_groups", "Neighborhoods in which this node participates.", stats.GroupCount)
	emitGauge("fogsum_fog_led_groups", "Neighborhoods that this node leads.", stats.LedGroupCount)
	emitGauge("fogsum_fog_joined_groups", "Neighborhoods that this node leads or has caught up with.",
		stats.JoinedGroupCount)
	emitGauge("fogsum_fog_unreachable_peers", "Fog nodes that share a neighborhood with this node and do not answer.",
		stats.UnreachablePeerCount)
	emitGauge("fogsum_fog_unsettled_intervals", "Closed intervals without an outcome on which this node works.",
		stats.UnsettledCount)
	emitGauge("fogsum_fog_store_bytes", "Size of the live records.", stats.StoreSize)
	emitFlag("fogsum_fog_center_unreachable", "1 if the center does not answer.", stats.CenterUnreachable)
	emitFlag("fogsum_fog_disk_stalled", "1 if a write is overdue.", stats.DiskStalled)
	emitFlag("fogsum_fog_meter_link_down", "1 if no meter answers echoes.", stats.MeterLinkDown)
	emitTotals(metrics, &stats)
	for _, stats := range stats.Collectors {
		emitCollector(metrics, stats)
	}
}

func emitCollector(metrics chan<- prometheus.Metric, stats *node.CollectorStats) {
	emit := func(name, help string, value float64) {
		description := prometheus.NewDesc("fogsum_fog_collector_"+name, help, []string{"mesh", "collector"}, nil)
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, stats.Mesh, stats.Prefix)
	}
	emit("meters", "Meters behind a collector.", float64(stats.MeterCount))
	emit("reports_per_second", "Highest rate at which a collector has carried reports since the last close.",
		float64(stats.ReportsPerSecond))
	limited := 0.0
	if stats.IsLimited {
		limited = 1
	}
	emit("limited", "1 if a collector's link has been at its capacity since the last close.", limited)
	emit("round_trip_seconds", "Smoothed round trip to a collector's meters.", float64(stats.RoundTripMs)/1000)
	emit("window", "Congestion window of a collector, in requests.", stats.Window)
	emit("round_seconds", "Time that a collector needs for one report of each meter.", stats.RoundTime.Seconds())
}

// emitTotals emits every seal reason, and each combination of a state and a reason that some total has.
func emitTotals(metrics chan<- prometheus.Metric, stats *node.Stats) {
	seals := prometheus.NewDesc("fogsum_fog_seals_total",
		"Times that this node has stopped waiting for a total's reports, by reason.", []string{"reason"}, nil)
	totals := prometheus.NewDesc("fogsum_fog_totals",
		"Unsettled totals that this node leads, by state and by what they wait for.", []string{"state", "reason"}, nil)
	for reason := range total.ReasonCount {
		if reason.IsSeal() {
			metrics <- prometheus.MustNewConstMetric(seals, prometheus.CounterValue, float64(stats.Seals[reason]),
				reason.String())
		}
		for state := range total.StateCount {
			if count := stats.Totals[state][reason]; count > 0 {
				metrics <- prometheus.MustNewConstMetric(totals, prometheus.GaugeValue, float64(count),
					state.String(), reason.String())
			}
		}
	}
}
