package center

import (
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	metricPrefix = "fogsum_center_"
	// maxFindingSeries bounds the series, and so the alerts, of one kind of finding.
	maxFindingSeries = 100
)

// metrics counts the requests of fog nodes, and dates the last backup.
// The other metrics are computed from
// the node's status at each scrape.
type metrics struct {
	operations       *prometheus.CounterVec
	exchangeErrors   *prometheus.CounterVec
	exchangeDuration prometheus.Histogram
	lastBackupTime   prometheus.Gauge
	lastSnapshotTime prometheus.Gauge
}

func registerMetrics(registry *prometheus.Registry, n *node) *metrics {
	registry.MustRegister(prometheus.CollectorFunc(n.collectMetrics))
	registry.MustRegister(prometheus.CollectorFunc(n.collectCollectorMetrics))
	factory := promauto.With(registry)
	return &metrics{
		operations: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "operations_total", Help: "Operations of fog nodes that this node answered.",
		}, []string{"operation", "code"}),
		exchangeErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "exchange_errors_total", Help: "Requests of fog nodes that failed, by gRPC code.",
		}, []string{"code"}),
		exchangeDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "exchange_duration_seconds",
			Help: "Duration of the successful requests of fog nodes, except polls.",
		}),
		lastBackupTime: factory.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "last_backup_timestamp_seconds",
			Help: "When fogsum backup create last told this node that its file was on disk, or 0.",
		}),
		lastSnapshotTime: factory.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "archive_snapshot_timestamp_seconds",
			Help: "When the archive wrote its latest snapshot, or 0 if it has not reported to this node.",
		}),
	}
}

func (m *metrics) observeExchange(
	request *rpc.ExchangeRequest, response *rpc.ExchangeResponse, duration time.Duration,
) {
	if len(response.Results) > 0 {
		m.exchangeDuration.Observe(duration.Seconds())
	}
	for index, result := range response.Results {
		name, operation := "unknown", request.Operations[index].ProtoReflect()
		if field := operation.WhichOneof(operation.Descriptor().Oneofs().Get(0)); field != nil {
			name = string(field.Name())
		}
		m.operations.WithLabelValues(name, strings.ToLower(strings.TrimPrefix(result.Code.String(), "CODE_"))).Inc()
	}
}

func (n *node) collectMetrics(output chan<- prometheus.Metric) {
	emitMetric := func(valueType prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), valueType,
			float64(value))
	}
	emitGauge := func(name, help string, value uint64) { emitMetric(prometheus.GaugeValue, name, help, value, nil) }

	raftStatus := n.raft.Status()
	var connectedCount uint64
	for _, member := range raftStatus.Members {
		connectedCount += convertBool(member.Connected)
	}
	emitGauge("ready", "1 if this node has caught up and knows a leader.", convertBool(n.isReady(raftStatus)))
	emitGauge("is_leader", "1 if this node is the Raft leader.", convertBool(raftStatus.IsLeader))
	emitGauge("raft_term", "The current Raft term.", raftStatus.Term)
	emitGauge("raft_applied_index", "The index of the last applied log entry.", raftStatus.Applied)
	emitGauge("members", "Center nodes in the cluster.", uint64(len(raftStatus.Members)))
	emitGauge("connected_members", "Center nodes connected to this one, itself included.", connectedCount)
	archivedIndex, archiveLag := n.archive.getStatus()
	emitGauge("archive_expected", "1 if an archive is registered, or has reported to this node.",
		convertBool(archivedIndex > 0 && !n.getState().HasVersion(clusterversion.V5) ||
			n.getState().Metadata.Recovery.GetHasArchive()))
	emitGauge("archive_index", "The last log entry that the archive can restore, by its latest report.", archivedIndex)
	emitGauge("archive_lag_seconds", "The time since the archive last had every entry that this node had applied.",
		uint64(archiveLag.Seconds()))

	if storage := n.service.GetStorage(n.config.Node); storage != nil {
		emitGauge("disk_free_bytes", "The free space of the disk with the data directory.", storage.FreeBytes)
		emitGauge("disk_bytes", "The size of that disk.", storage.TotalBytes)
		emitGauge("segments", "Segments of sealed history in the ledger.", uint64(storage.SegmentCount))
		emitGauge("missing_segments", "Those that this node lacks, or has found damaged.",
			uint64(storage.MissingSegmentCount))
		emitGauge("segment_bytes", "The size of this node's segments.", storage.SegmentBytes)
	}
	emitGauge("unsealed_outcomes", "Final outcomes that are in the Raft snapshot, and in no segment.",
		n.getState().CountUnsealed())

	for name, offsetMs := range n.service.MeasureClockSkews() {
		description := prometheus.NewDesc(metricPrefix+"clock_skew_seconds",
			"The wall clock of this node, and of each skewed node, minus the center's time.",
			nil, prometheus.Labels{"skewed_node": name})
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(offsetMs)/1000)
	}

	status, err := n.status.getStatus(context.Background(), maxFindingSeries)
	if err != nil {
		n.logger.Error("ledger metrics are unavailable", "error", err)
		return
	}
	emitGauge("fog_nodes", "Fog nodes in the ledger.", uint64(status.FogNodeCount))
	emitGauge("neighborhoods", "Neighborhoods in the ledger.", uint64(status.NeighborhoodCount))
	emitGauge("active_groups", "Neighborhoods whose mesh has a leader.", uint64(status.ActiveGroupCount))
	emitGauge("complete_groups", "Neighborhoods whose replicas all have their leader's records.",
		uint64(status.CompleteGroupCount))
	emitGauge("unprepared_epochs", "Epochs whose meter keys this node has yet to precompute.",
		uint64(status.UnpreparedEpochCount))
	emitGauge("overdue_intervals", "Totals that are pending past their deadline.", status.OverdueCount)
	emitGauge("provisional_intervals", "Totals that are withheld and may still be published.", status.ProvisionalCount)
	emitGauge("silent_meters", "Meters that missed each of the last four intervals.", uint64(status.SilentMeterCount))
	for name, count := range map[string]uint64{"published": status.PublishedCount, "withheld": status.WithheldCount} {
		emitMetric(prometheus.CounterValue, "outcomes_total", "Final outcomes in the ledger.", count,
			prometheus.Labels{"status": name})
	}
	// The port has no authentication, so no series names a meter.
	emitQuarantined := func(neighborhoodID string, count int) {
		emitMetric(prometheus.GaugeValue, "quarantined_meter", "The quarantined meters of a neighborhood.",
			uint64(count), prometheus.Labels{"neighborhood": neighborhoodID})
	}
	emitQuarantined("", 0)            // The metric exists in a healthy fleet too.
	isEmitted := map[[4]string]bool{} // A mesh can have several moves, and a repeated series fails the whole scrape.
	for _, finding := range status.Findings {
		series := [4]string{finding.Kind, finding.NeighborhoodId, finding.Subject, finding.Reason}
		if isEmitted[series] {
			continue
		}
		isEmitted[series] = true
		emitMetric(prometheus.GaugeValue, "finding", "1 for each finding of fogsum status, up to 100 of a kind.", 1,
			prometheus.Labels{
				"kind": finding.Kind, "neighborhood": finding.NeighborhoodId, "subject": finding.Subject,
				"reason": finding.Reason,
			})
		if finding.Kind == "quarantined_meters" {
			emitQuarantined(finding.NeighborhoodId, len(finding.MeterIds))
		}
	}
	for kind, count := range status.FindingCounts {
		emitMetric(prometheus.GaugeValue, "findings", "Neighborhoods, meshes or nodes with a finding of fogsum status.",
			uint64(count),
			prometheus.Labels{"kind": kind})
	}
}

func convertBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}
