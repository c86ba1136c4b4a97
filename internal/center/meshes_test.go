package center

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestEveryCenterNodeReportsAMeasurementThatOneReceived(t *testing.T) {
	c := newPublishingCluster(t)
	timing := c.Deployment.Timing
	schemetest.Must(c.Exchange(0, &rpc.ExchangeRequest{
		Incarnation: c.Incarnations[0],
		Measurements: []*rpc.LinkMeasurement{{
			Mesh: 1, Interval: timing.IntervalAt(c.newHost().Now()) - 1,
			Collectors: []*rpc.CollectorMeasurement{
				{Prefix: "nat", ReportsPerSecond: 12.5, CompletionMs: uint32(2 * timing.Deadline.Milliseconds())},
			},
		}},
	}))
	for node := range clusterSize {
		c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool { return s.FindingCounts["slow_mesh"] == 1 })
		page := c.fetchMetrics(node)
		for _, series := range []string{
			`collector_reports_per_second{collector="nat",mesh="fog0"} 12.5`,
			`collector_deadline_ratio{collector="nat",mesh="fog0"} 2`,
		} {
			if !strings.Contains(page, metricPrefix+series+"\n") {
				t.Errorf("the metrics of center node %d lack %s", node, series)
			}
		}
	}
}
