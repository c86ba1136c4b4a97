package service

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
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
// provisional, by mesh number and prefix.
func (s *Service) ListCollectors(reader keyvalue.Reader, now time.Time) (list []*rpc.CollectorStatus) {
	state := s.ledger.GetState()
	for _, mesh := range state.Meshes() {
		list = append(list, s.describeCollectors(reader, state, mesh.Definition, now)...)
	}
	return list
}

// describeCollectors sums up the latest recentIntervalCount intervals that were measured, late or provisional, among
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
		result.isProvisional = slices.ContainsFunc(groups,
			func(group *ledger.Group) bool { return group.IsProvisional(result.interval) })
		result.findCompletionMs = sync.OnceValue(func() uint32 {
			return findMeshCompletionMs(reader, groups, timing, result.interval, now)
		})
		measurement := result.selectMeasurement(history)
		if measurement == nil {
			continue
		}
		intervalCount++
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
			result.addTo(status, collector)
		}
	}
	slices.SortFunc(list, func(a, b *rpc.CollectorStatus) int { return strings.Compare(a.Prefix, b.Prefix) })
	return list
}

// meshInterval is what the ledger has of one interval of a mesh.
type meshInterval struct {
	interval, deadlineMs uint32
	// isDue means that the deadline has passed, and isProvisional that a total is withheld provisionally.
	isDue, isProvisional bool
	findCompletionMs     func() uint32
}

// selectMeasurement returns the measurement of the interval, or nil if it has none and no total is late or provisional.
// A leader that is down or has heard no meter measures nothing. The result then has the collectors of the nearest
// measurement without their figures, or one without a prefix.
func (m *meshInterval) selectMeasurement(history []storedMeasurement) *rpc.LinkMeasurement {
	index, isMeasured := findMeasurement(history, m.interval)
	if isMeasured {
		return history[index].LinkMeasurement
	} else if !m.isDue || !m.isProvisional && (len(history) == 0 || m.findCompletionMs() <= m.deadlineMs) {
		return nil
	}
	known := []*rpc.CollectorMeasurement{{}}
	if len(history) > 0 {
		known = history[max(index-1, 0)].Collectors
	}
	substitute := &rpc.LinkMeasurement{Interval: m.interval}
	for _, collector := range known {
		substitute.Collectors = append(substitute.Collectors, &rpc.CollectorMeasurement{
			Prefix: collector.Prefix, MeterCount: collector.MeterCount, HasUnpublishedTotal: true,
		})
	}
	return substitute
}

// addTo adds the measurement of a collector to its status.
func (m *meshInterval) addTo(status *rpc.CollectorStatus, measurement *rpc.CollectorMeasurement) {
	completionMs := measurement.CompletionMs
	if measurement.IsIncomplete || measurement.HasUnpublishedTotal { // The measurement ends at the deadline.
		completionMs = max(completionMs, m.findCompletionMs())
		if m.isProvisional {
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

// findMeshCompletionMs returns the time from the close of interval until the last total of groups was
// published, or until now if one is pending or cannot be read. It ignores a withheld total.
func findMeshCompletionMs(
	reader keyvalue.Reader, groups []*ledger.Group, timing deployment.Timing, interval uint32, now time.Time,
) uint32 {
	closeUnixMs, longestMs := timing.CloseTime(interval).UnixMilli(), int64(0)
	for _, group := range groups {
		record, err := ledger.ReadRecord(reader, group.Number, interval)
		isPending := group.CountUnsettled(interval+1) > group.CountUnsettled(interval) && !group.IsProvisional(interval)
		if err != nil || record == nil && isPending {
			longestMs = max(longestMs, now.UnixMilli()-closeUnixMs)
		} else if record != nil && record.Status == outcome.Published {
			longestMs = max(longestMs, record.SettledUnixMs-closeUnixMs)
		}
	}
	return uint32(min(longestMs, math.MaxUint32))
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
		if isSlow && !isReported[collector.Mesh] {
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
