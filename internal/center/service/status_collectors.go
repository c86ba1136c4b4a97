package service

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// closeDeadlineRatio leaves a fifth of the deadline for a storm or a change of leader.
	closeDeadlineRatio = 0.8

	slowMeshRemedy = "Unless an outage caused it, move meters to another collector, let them relay, or change the " +
		"cutoff or the deadline (fogsum mesh set)."
)

// ListCollectors returns the collectors that have a recent measurement, by mesh number and prefix.
func (s *Service) ListCollectors(now time.Time) (list []*rpc.CollectorStatus) {
	for _, mesh := range s.ledger.GetState().Meshes() {
		list = append(list, s.describeCollectors(mesh.Definition, now)...)
	}
	return list
}

// describeCollectors sums up the measurements of the intervals whose deadline has not
// passed, and of the recentIntervalCount before them.
func (s *Service) describeCollectors(mesh *rpc.Mesh, now time.Time) (list []*rpc.CollectorStatus) {
	timing := mesh.ApplyTiming(s.config.Deployment.Timing)
	byPrefix := make(map[string]*rpc.CollectorStatus)
	for _, measurement := range slices.Backward(s.measurements.getHistory(mesh.Number)) {
		if measurement.Interval+recentIntervalCount < timing.IntervalAt(now.Add(-timing.Deadline)) {
			break
		}
		for _, collector := range measurement.Collectors {
			status := byPrefix[collector.Prefix]
			if status == nil {
				status = &rpc.CollectorStatus{
					Mesh: mesh.Name, Prefix: collector.Prefix, MeterCount: collector.MeterCount,
					ReportsPerSecond: collector.ReportsPerSecond, RoundTripMs: collector.RoundTripMs,
					Interval: measurement.Interval, DeadlineMs: uint32(timing.Deadline.Milliseconds()),
				}
				list, byPrefix[collector.Prefix] = append(list, status), status
			}
			addInterval(status, collector)
		}
	}
	slices.SortFunc(list, func(a, b *rpc.CollectorStatus) int { return strings.Compare(a.Prefix, b.Prefix) })
	return list
}

func addInterval(status *rpc.CollectorStatus, measurement *rpc.CollectorMeasurement) {
	status.IntervalCount++
	status.CompletionMs = max(status.CompletionMs, measurement.CompletionMs)
	if measurement.IsIncomplete || measurement.CompletionMs > status.DeadlineMs {
		status.LateCount++
	}
	switch {
	case status.LateCount > 0:
		status.State = rpc.CollectorLate
	case status.ComputeDeadlineRatio() >= closeDeadlineRatio:
		status.State = rpc.CollectorClose
	default:
		status.State = rpc.CollectorOnTime
	}
}

// compareSlowness orders collectors from the one that misses its deadline most often.
func compareSlowness(a, b *rpc.CollectorStatus) int {
	return cmp.Or(cmp.Compare(b.LateCount, a.LateCount),
		cmp.Compare(b.ComputeDeadlineRatio(), a.ComputeDeadlineRatio()))
}

// checkCollectors reports the slowest collector of each mesh that has a close or late one.
func (b *statusBuilder) checkCollectors() {
	collectors := b.ListCollectors(b.now)
	slices.SortStableFunc(collectors, compareSlowness)
	b.response.CollectorCount = uint32(len(collectors))
	b.response.Collectors = collectors[:min(b.response.CollectorCount, b.findingLimit)]
	isReported := make(map[string]bool)
	for _, collector := range collectors {
		if collector.State != rpc.CollectorOnTime && !isReported[collector.Mesh] {
			isReported[collector.Mesh] = true
			b.appendFinding(&rpc.Finding{
				Kind: "slow_mesh", Subject: "mesh " + collector.Mesh, Reason: collector.State,
				Detail: describeSlowCollector(collector),
			})
		}
	}
}

func describeSlowCollector(c *rpc.CollectorStatus) string {
	result := fmt.Sprintf("needed up to %.1f s in", float64(c.CompletionMs)/1000)
	if c.LateCount > 0 {
		result = fmt.Sprintf("was late in %d of", c.LateCount)
	}
	return fmt.Sprintf("Collector %s (%d meters, %.1f reports/s) %s the last %d intervals, and the deadline is %v s.",
		c.Prefix, c.MeterCount, c.ReportsPerSecond, result, c.IntervalCount, float64(c.DeadlineMs)/1000)
}
