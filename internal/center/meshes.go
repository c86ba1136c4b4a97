package center

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *adminServer) ListMeshes(ctx context.Context, request *rpc.ListMeshesRequest) (*rpc.ListMeshesResponse, error) {
	response := &rpc.ListMeshesResponse{}
	return response, s.serveOperator(ctx, func() error {
		response.Meshes, response.NextPage = cutPage(s.service.ListMeshes(s.getReader(), s.now()), request.Page,
			func(_ int, status *rpc.MeshStatus) uint32 { return status.Mesh.Number })
		return nil
	})
}

func (n *node) collectCollectorMetrics(output chan<- prometheus.Metric) {
	for _, collector := range n.service.ListCollectors(n.getReader(), n.now()) {
		emitGauge := func(name, help string, value float64) {
			labels := prometheus.Labels{"mesh": collector.Mesh, "collector": collector.Prefix}
			description := prometheus.NewDesc(metricPrefix+"collector_"+name, help, nil, labels)
			output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
		}
		emitGauge("reports_per_second", "The highest rate at which it carried reports in its latest interval, or 0.",
			float64(collector.ReportsPerSecond))
		emitGauge("limited", "1 if its link was at its capacity then.", float64(convertBool(collector.IsLimited)))
		emitGauge("deadline_ratio",
			"The longest time from a close to the last total in the last four intervals, divided by the deadline.",
			collector.ComputeDeadlineRatio())
	}
}
