package service

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// closeDeadlineRatio leaves a fifth of the deadline for a storm or a change of leader.
	closeDeadlineRatio = 0.8

	slowMeshRemedy = "Unless an outage caused it, move meters to another collector, let them relay, or change the " +
		"cutoff or the deadline (fogsum mesh set)."
)

// ListCollectors returns the collectors that have a recent measurement, or a recent total that is late or
// withheld, by mesh number and prefix.
func (s *Service) ListCollectors(reader keyvalue.Reader, now time.Time) (list []*rpc.CollectorStatus) {
	state := s.ledger.GetState()
	for _, mesh := range state.Meshes() {
		list = append(list, s.describeCollectors(reader, state, mesh.Definition, now)...)
	}
	return list
}

// GetDeadline returns that of a neighborhood's mesh.
func (s *Service) GetDeadline(neighborhood uint32) time.Duration {
	state := s.ledger.GetState()
	return state.ApplyMeshTiming(state.GetGroup(neighborhood), s.config.Deployment.Timing).Deadline
}

// describeCollectors sums up the latest recentIntervalCount intervals that were measured, late or withheld, among
// those whose deadline has not passed and the recentIntervalCount before them.
func (s *Service) describeCollectors(
	reader keyvalue.Reader, state *ledger.State, mesh *rpc.Mesh, now time.Time,
) (list []*rpc.CollectorStatus) {
	timing, history := mesh.ApplyTiming(s.config.Deployment.Timing), s.measurements.getHistory(mesh.Number)
	byPrefix, groups := make(map[string]*rpc.CollectorStatus), state.ListMeshGroups(mesh.Number)
	dueEnd, deadlineMs := timing.IntervalAt(now.Add(-timing.Deadline)), uint32(timing.Deadline.Milliseconds())
	end, intervalCount := dueEnd, 0
	if len(history) > 0 {
		end = max(dueEnd, history[len(history)-1].Interval+1)
	}
	for ; end+recentIntervalCount > dueEnd && end > 0 && intervalCount < recentIntervalCount; end-- {
		result := meshInterval{interval: end - 1, deadlineMs: deadlineMs, isDue: end <= dueEnd}
		result.readTotals(reader, groups, timing, now)
		measurement := result.selectMeasurement(history, func() int { return state.CountMeshMeters(mesh.Number) })
		if measurement == nil {
			continue
		}
		intervalCount++
		// The totals decide. If the leader blames no collector for one that is late or withheld, it counts for all.
		isUnexplained := result.isUnhealthy() && !slices.ContainsFunc(measurement.Collectors, lacksTotal)
		for _, collector := range measurement.Collectors {
			status := byPrefix[collector.Prefix]
			if status == nil {
				status = &rpc.CollectorStatus{
					Mesh: mesh.Name, Prefix: collector.Prefix, MeterCount: collector.MeterCount,
					ReportCount: collector.ReportCount, ReportsPerSecond: collector.ReportsPerSecond,
					IsLimited: collector.IsLimited, RoundTripMs: collector.RoundTripMs,
					Interval: measurement.Interval, DeadlineMs: deadlineMs,
				}
				list, byPrefix[collector.Prefix] = append(list, status), status
			}
			result.addTo(status, collector, isUnexplained || lacksTotal(collector))
		}
	}
	slices.SortFunc(list, func(a, b *rpc.CollectorStatus) int { return strings.Compare(a.Prefix, b.Prefix) })
	return list
}

// meshInterval is what the ledger has of one interval of a mesh.
type meshInterval struct {
	interval, deadlineMs uint32
	// isDue means that the deadline has passed, and isWithheld that a total is withheld, finally or not.
	isDue, isWithheld bool
	// completionMs is the time from the close until the last total was published, or until now if one is pending or
	// cannot be read.
	completionMs uint32
}

func (m *meshInterval) readTotals(
	reader keyvalue.Reader, groups []*ledger.Group, timing deployment.Timing, now time.Time,
) {
	closeUnixMs, longestMs := timing.CloseTime(m.interval).UnixMilli(), int64(0)
	for _, group := range groups {
		record, err := ledger.ReadRecord(reader, group.Number, m.interval)
		switch {
		case record != nil && record.Status == outcome.Published:
			longestMs = max(longestMs, record.SettledUnixMs-closeUnixMs)
		case record != nil || group.IsProvisional(m.interval):
			m.isWithheld = true
		case err != nil || group.CountUnsettled(m.interval+1) > group.CountUnsettled(m.interval):
			longestMs = max(longestMs, now.UnixMilli()-closeUnixMs)
		}
	}
	m.completionMs = uint32(min(longestMs, math.MaxUint32))
}

func (m *meshInterval) isUnhealthy() bool { return m.isWithheld || m.completionMs > m.deadlineMs }

func lacksTotal(c *rpc.CollectorMeasurement) bool { return c.IsIncomplete || c.HasUnpublishedTotal }

// selectMeasurement returns the measurement of the interval, or nil if it has none and no total is late or withheld.
// A leader that is down or has heard no meter measures nothing. The result then has the collectors of the nearest
// measurement without their figures, or one without a prefix that has all meters.
func (m *meshInterval) selectMeasurement(history []storedMeasurement, countMeters func() int) *rpc.LinkMeasurement {
	index, isMeasured := findMeasurement(history, m.interval)
	if isMeasured {
		return history[index].LinkMeasurement
	} else if !m.isDue || !m.isUnhealthy() {
		return nil
	}
	substitute := &rpc.LinkMeasurement{Interval: m.interval}
	if len(history) == 0 {
		substitute.Collectors = []*rpc.CollectorMeasurement{{MeterCount: uint32(countMeters())}}
		return substitute
	}
	for _, collector := range history[max(index-1, 0)].Collectors {
		substitute.Collectors = append(substitute.Collectors,
			&rpc.CollectorMeasurement{Prefix: collector.Prefix, MeterCount: collector.MeterCount})
	}
	return substitute
}

// addTo adds the measurement of a collector to its status. If followsTotals, that measurement ended before them.
func (m *meshInterval) addTo(status *rpc.CollectorStatus, measurement *rpc.CollectorMeasurement, followsTotals bool) {
	completionMs := measurement.CompletionMs
	if followsTotals {
		completionMs = max(completionMs, m.completionMs)
		if m.isWithheld {
			status.WithheldCount++
		}
	}
	status.IntervalCount++
	status.CompletionMs = max(status.CompletionMs, completionMs)
	if measurement.IsIncomplete || completionMs > m.deadlineMs {
		status.LateCount++
	}
	switch {
	case status.LateCount > 0:
		status.State = rpc.CollectorLate
	case status.WithheldCount > 0:
		status.State = rpc.CollectorWithheld
	case status.ComputeDeadlineRatio() >= closeDeadlineRatio:
		status.State = rpc.CollectorClose
	default:
		status.State = rpc.CollectorOnTime
	}
}

// describeCongestion returns the remedy for the missing meters of group in interval, if a collector of
// its mesh was still collecting at the deadline. Otherwise it returns "".
func (s *Service) describeCongestion(group *ledger.Group, interval uint32) string {
	history := s.measurements.getHistory(group.Mesh)
	if index, isMeasured := findMeasurement(history, interval); isMeasured {
		for _, collector := range history[index].Collectors {
			if collector.IsIncomplete {
				return fmt.Sprintf("Collector %s had not finished at the deadline, so missing meters may be "+
					"healthy. %s", collector.Prefix, slowMeshRemedy)
			}
		}
	}
	return ""
}

func findMeasurement(history []storedMeasurement, interval uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(history, interval,
		func(stored storedMeasurement, interval uint32) int { return cmp.Compare(stored.Interval, interval) })
}

// compareSlowness orders collectors from the one that misses its deadline most often.
func compareSlowness(a, b *rpc.CollectorStatus) int {
	return cmp.Or(cmp.Compare(b.LateCount, a.LateCount), cmp.Compare(b.WithheldCount, a.WithheldCount),
		cmp.Compare(b.ComputeDeadlineRatio(), a.ComputeDeadlineRatio()))
}

// checkCollectors reports the slowest collector of each mesh that has a close or late one.
func (b *statusBuilder) checkCollectors(reader keyvalue.Reader) {
	collectors := b.ListCollectors(reader, b.now)
	slices.SortStableFunc(collectors, compareSlowness)
	b.response.CollectorCount = uint32(len(collectors))
	b.response.Collectors = collectors[:min(b.response.CollectorCount, b.findingLimit)]
	isReported := make(map[string]bool)
	for _, collector := range collectors {
		reason := rpc.CollectorLate
		if collector.LateCount == 0 {
			reason = rpc.CollectorClose
		}
		isSlow := collector.LateCount > 0 || collector.ComputeDeadlineRatio() >= closeDeadlineRatio
		// Without a measurement, nothing shows that the link is the cause.
		if isSlow && collector.Prefix != "" && !isReported[collector.Mesh] {
			isReported[collector.Mesh] = true
			b.appendFinding(&rpc.Finding{
				Kind: "slow_mesh", Subject: "mesh " + collector.Mesh, Reason: reason,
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
