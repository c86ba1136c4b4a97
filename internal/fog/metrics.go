package fog

import (
	"errors"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"fogsum.example/fogsum/internal/fog/replica"
)

// getStats returns the zero Stats if the node has stopped.
func (s *server) getStats() replica.Stats {
	result := make(chan replica.Stats, 1)
	s.post(func(node *replica.Node) { result <- node.GetStats() })
	select {
	case stats := <-result:
		return stats
	case <-s.stopped:
		return replica.Stats{}
	}
}

// checkReadiness returns nil if the node is in the active view of all its groups,
// which is when a rolling restart may go on to the next node.
func (s *server) checkReadiness() error {
	switch stats := s.getStats(); {
	case !stats.Registered:
		return errors.New("not registered with the center")
	case stats.CenterUnreachable:
		return errors.New("center is unreachable")
	case stats.JoinedGroupCount < stats.GroupCount:
		return fmt.Errorf("in the active view of %d of %d neighborhoods", stats.JoinedGroupCount, stats.GroupCount)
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
	datagrams := prometheus.NewDesc("fogsum_fog_datagrams_total",
		"Datagrams from the meter link, by what became of them.", []string{"disposition"}, nil)
	for disposition, count := range stats.Datagrams {
		metrics <- prometheus.MustNewConstMetric(datagrams, prometheus.CounterValue, float64(count),
			replica.Disposition(disposition).String())
	}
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
	emitCounter("fogsum_fog_share_requests_total", "Requests sent to share holders.", stats.ShareRequests)
	emitCounter("fogsum_fog_failed_decryptions_total", "Unmasked aggregates that the center could not decrypt.",
		stats.FailedDecryptions)
	emitCounter("fogsum_fog_views_led_total", "Views that this node has begun to lead.", stats.ViewsLed)
	emitCounter("fogsum_fog_refused_messages_total", "Messages from a fog node outside their neighborhood's group.",
		stats.RefusedMessages)
	emitCounter("fogsum_fog_syncs_total", "Writes made durable.", stats.Syncs)
	emitCounter("fogsum_fog_overloads_total", "Reads that found more datagrams than the node can keep up with.",
		stats.Overloads)
	emitGauge("fogsum_fog_groups", "Neighborhoods in which this node participates.", stats.GroupCount)
	emitGauge("fogsum_fog_led_groups", "Neighborhoods that this node leads.", stats.LedGroupCount)
	emitGauge("fogsum_fog_joined_groups", "Neighborhoods whose active view has this node.", stats.JoinedGroupCount)
	emitGauge("fogsum_fog_unreachable_peers", "Fog nodes that share a neighborhood with this node and do not answer.",
		stats.UnreachablePeerCount)
	emitGauge("fogsum_fog_unsettled_intervals", "Closed intervals without a known outcome, over all neighborhoods.",
		stats.UnsettledCount)
	emitGauge("fogsum_fog_store_bytes", "Size of the live records.", stats.StoreSize)
	emitFlag("fogsum_fog_center_unreachable", "1 if the center does not answer.", stats.CenterUnreachable)
	emitFlag("fogsum_fog_disk_stalled", "1 if a write is overdue.", stats.DiskStalled)
	emitFlag("fogsum_fog_meter_link_down", "1 if no meter answers probes.", stats.MeterLinkDown)
}
