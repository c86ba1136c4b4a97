package service

// Link measurements inform operators and decide nothing, so they are not in the ledger. Each
// center node keeps the latest in memory, and polls the others for those that it lacks.

import (
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxCollectorCount bounds the memory and the metric series that a faulty fog node can take.
const maxCollectorCount = 256

type measurementStore struct {
	mutex sync.Mutex
	// revision counts the stored measurements.
	revision uint64
	// byMesh holds the latest recentIntervalCount intervals of each mesh, ascending.
	byMesh map[uint32][]storedMeasurement
}

type storedMeasurement struct {
	*rpc.LinkMeasurement
	revision uint64
}

// RecordMeasurements stores those of measurements that are well formed, are for a mesh of
// which node is a replica, and are for an interval that has started.
func (s *Service) RecordMeasurements(node uint32, measurements []*rpc.LinkMeasurement, now time.Time) {
	for _, measurement := range measurements {
		replicas := s.ledger.GetState().GetMesh(measurement.Mesh).GetDefinition().GetReplicas()
		if slices.Contains(replicas, node) && measurement.Interval <= s.config.Deployment.Timing.IntervalAt(now) &&
			areCollectorsValid(measurement.Collectors) {
			s.measurements.put(measurement)
		}
	}
}

func areCollectorsValid(collectors []*rpc.CollectorMeasurement) bool {
	isListed := make(map[string]bool)
	for _, collector := range collectors {
		_, err := netip.ParsePrefix(collector.Prefix)
		isRateValid := collector.ReportsPerSecond >= 0 && collector.ReportsPerSecond <= math.MaxFloat32
		if err != nil && collector.Prefix != "nat" || isListed[collector.Prefix] || !isRateValid ||
			len(isListed) == maxCollectorCount {
			return false
		}
		isListed[collector.Prefix] = true
	}
	return true
}

// MergeMeasurements stores the result of ListMeasurements of another center node.
func (s *Service) MergeMeasurements(measurements []*rpc.LinkMeasurement) {
	for _, measurement := range measurements {
		s.measurements.put(measurement)
	}
}

// ListMeasurements returns the measurements stored after a revision that it has returned
// before, and the current revision.
func (s *Service) ListMeasurements(after uint64) (measurements []*rpc.LinkMeasurement, revision uint64) {
	store := &s.measurements
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if after > store.revision {
		after = 0 // This node has restarted.
	}
	for _, history := range store.byMesh {
		for _, stored := range history {
			if stored.revision > after {
				measurements = append(measurements, stored.LinkMeasurement)
			}
		}
	}
	return measurements, store.revision
}

// put keeps, of two measurements of one interval, the one that was taken later.
func (m *measurementStore) put(measurement *rpc.LinkMeasurement) {
	measurement = proto.CloneOf(measurement) // The sender may be of a release that names single homes.
	measurement.Collectors = rpc.MergeSmallCollectors(measurement.Collectors, (*rpc.CollectorMeasurement).Add)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	history := slices.Clone(m.byMesh[measurement.Mesh])
	index, exists := findMeasurement(history, measurement.Interval)
	if exists {
		if findLongestCompletion(measurement) <= findLongestCompletion(history[index].LinkMeasurement) {
			return
		}
		history = slices.Delete(history, index, index+1)
	}
	m.revision++
	history = slices.Insert(history, index, storedMeasurement{measurement, m.revision})
	if m.byMesh == nil {
		m.byMesh = make(map[uint32][]storedMeasurement)
	}
	m.byMesh[measurement.Mesh] = history[max(len(history)-recentIntervalCount, 0):]
}

// getHistory returns a slice that is never modified.
func (m *measurementStore) getHistory(mesh uint32) []storedMeasurement {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.byMesh[mesh]
}

func findLongestCompletion(measurement *rpc.LinkMeasurement) (milliseconds uint32) {
	for _, collector := range measurement.Collectors {
		milliseconds = max(milliseconds, collector.CompletionMs)
	}
	return milliseconds
}
