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

// ListCollectors returns the collectors that have a recent measurement or a recent late total,
// by mesh number and prefix.
func (s *Service) ListCollectors(reader keyvalue.Reader, now time.Time) (list []*rpc.CollectorStatus) {
	state := s.ledger.GetState()
	for _, mesh := range state.Meshes() {
		list = append(list, s.describeCollectors(reader, state, mesh.Definition, now)...)
	}
	return list
}

// describeCollectors sums up the latest recentIntervalCount intervals that were measured or late, among those
// whose deadline has not passed and the recentIntervalCount before them.
func (s *Service) describeCollectors(
	reader keyvalue.Reader, state *ledger.State, mesh *rpc.Mesh, now time.Time,
) (list []*rpc.CollectorStatus) {
	timing, history := mesh.ApplyTiming(s.config.Deployment.Timing), s.measurements.getHistory(mesh.Number)
	if len(history) == 0 {
		return nil
	}
	byPrefix := make(map[string]*rpc.CollectorStatus)
	dueEnd, deadlineMs := timing.IntervalAt(now.Add(-timing.Deadline)), uint32(timing.Deadline.Milliseconds())
	end, intervalCount := max(dueEnd, history[len(history)-1].Interval+1), 0
	for ; end+recentIntervalCount > dueEnd && end > 0 && intervalCount < recentIntervalCount; end-- {
		interval := end - 1
		findCompletionMs := sync.OnceValue(func() uint32 {
			return findMeshCompletionMs(reader, state.ListMeshGroups(mesh.Number), timing, interval, now)
		})
		index, isMeasured := findMeasurement(history, interval)
		if !isMeasured {
			// A leader that is down measures nothing, so the ledger decides for the collectors that it last had.
			if interval >= dueEnd || index == 0 || findCompletionMs() <= deadlineMs {
				continue
			}
			index--
		}
		intervalCount++
		for _, collector := range history[index].Collectors {
			status := byPrefix[collector.Prefix]
			if status == nil {
				status = &rpc.CollectorStatus{
					Mesh: mesh.Name, Prefix: collector.Prefix, MeterCount: collector.MeterCount,
					ReportsPerSecond: collector.ReportsPerSecond, RoundTripMs: collector.RoundTripMs,
					Interval: history[index].Interval, DeadlineMs: deadlineMs,
				}
				list, byPrefix[collector.Prefix] = append(list, status), status
			}
			if !isMeasured || collector.IsIncomplete {
				// An incomplete measurement ends at the deadline.
				collector = &rpc.CollectorMeasurement{
					IsIncomplete: true, CompletionMs: max(collector.CompletionMs, findCompletionMs()),
				}
			}
			addInterval(status, collector)
		}
	}
	slices.SortFunc(list, func(a, b *rpc.CollectorStatus) int { return strings.Compare(a.Prefix, b.Prefix) })
	return list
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
func (b *statusBuilder) checkCollectors(reader keyvalue.Reader) {
	collectors := b.ListCollectors(reader, b.now)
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
