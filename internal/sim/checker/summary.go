package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/sim/record"
)

const maxListedViolations = 100

func summarize(r *run, history *faultHistory) record.Summary {
	topology := &r.topology
	intervalCount := len(topology.IntervalCloseMs)
	if r.usage.EndMs == 0 {
		r.usage.EndMs = estimateEndTime(r)
	}
	summary := record.Summary{
		Scheme: topology.Scheme, Usage: r.usage, WithheldReasons: map[string]int{},
		UncheckedNeighborhoods: max(0, topology.NeighborhoodCount-len(topology.Neighborhoods)),
	}
	var violations []record.Violation
	var all, faulted []verdict
	byInterval := make([][]verdict, intervalCount)
	for index := range r.results {
		neighborhood := &topology.Neighborhoods[index/intervalCount]
		v := evaluateFreshness(r, history, neighborhood, &r.results[index])
		violations = append(violations, v.Violations...)
		violation := cmp.Or(checkOutcomeTime(topology, history, neighborhood, v.Result), v.violation,
			checkSupply(history, neighborhood, v.Result))
		if violation != nil {
			violations = append(violations, *violation)
		}
		if v.Status == record.StatusWithheld {
			summary.WithheldReasons[v.Reason]++
		}
		all, byInterval[v.Interval] = append(all, v), append(byInterval[v.Interval], v)
		if v.faultedReplica {
			faulted = append(faulted, v)
		}
	}
	violations = append(violations, checkInclusion(r, history)...)
	violations = append(violations, checkOtherResults(r, history)...)
	for _, exit := range r.usage.UnexpectedExits {
		violations = append(violations, record.Violation{Kind: NodeExited, Detail: exit})
	}
	summary.Violations = len(violations)
	summary.FirstViolations = violations[:min(len(violations), maxListedViolations)]
	summary.Figures, summary.FaultedReplica = computeFigures(all, r.usage.EndMs), computeFigures(faulted, r.usage.EndMs)
	for _, verdicts := range byInterval {
		summary.Intervals = append(summary.Intervals, computeFigures(verdicts, r.usage.EndMs))
	}
	for _, neighborhood := range topology.Neighborhoods {
		summary.Meters += neighborhood.MeterCount
	}
	summary.SimulatorBytesPerMeter = r.usage.SimulatorPeakRSSBytes / int64(summary.Meters)
	if summary.ReportsAcked > 0 {
		summary.FogCPUUsPerReport = 1e6 * (r.usage.FogCPUS + r.usage.FogAckCPUS) / float64(summary.ReportsAcked)
	}
	return summary
}

// estimateEndTime returns the latest end of a run whose record has no usage file:
// two deadlines after the last close or healed fault.
func estimateEndTime(r *run) int64 {
	lastMs := slices.Max(r.topology.IntervalCloseMs)
	for _, fault := range r.faults {
		if fault.EndMs != nil {
			lastMs = max(lastMs, *fault.EndMs)
		}
	}
	return lastMs + 2*r.topology.DeadlineMs
}

func computeFigures(verdicts []verdict, endMs int64) record.Figures {
	figures := record.Figures{OnTimeFraction: 1}
	var includedCount, enrolledCount, liveIncludedCount, liveCount, onTimeCount int
	publishLatency, addedLatency, ackLatency := histogram{}, histogram{}, histogram{}
	var unpublished []verdict
	for _, v := range verdicts {
		switch v.Status {
		case record.StatusPublished:
			figures.Published++
			if v.WithheldMs != nil {
				figures.PublishedLate++
			}
			includedCount += v.IncludedCount
			enrolledCount += v.enrolledCount
			liveIncludedCount += v.LiveIncludedCount
			liveCount += v.LiveCount
		case record.StatusWithheld:
			if figures.Withheld++; v.IsSupplyOutage {
				figures.SupplyOutages++
			}
		default:
			figures.Pending++
		}
		figures.ReportsAcked += v.AckedCount
		for latencyMs, count := range v.AckHistogram {
			ackLatency[latencyMs] += count
		}
		if !v.eligible {
			continue
		}
		figures.Eligible++
		if v.onTime {
			onTimeCount++
		}
		if v.Status == record.StatusPublished {
			publishLatency[*v.ObservedMs-v.closeMs]++
			addedLatency[*v.ObservedMs-*v.ReadyMs]++
		} else {
			unpublished = append(unpublished, v)
		}
	}
	// An unpublished total waited until the end of the run, and ranks slowest.
	slowestPublishMs, slowestAddedMs := publishLatency.findQuantile(1), addedLatency.findQuantile(1)
	for _, v := range unpublished {
		publishLatency[max(slowestPublishMs, endMs-v.closeMs)]++
		addedLatency[max(slowestAddedMs, endMs-*v.ReadyMs)]++
	}
	if enrolledCount > 0 {
		figures.IncludedFraction = float64(includedCount) / float64(enrolledCount)
	}
	if liveCount > 0 {
		figures.LiveIncludedFraction = float64(liveIncludedCount) / float64(liveCount)
	}
	if figures.Eligible > 0 {
		figures.OnTimeFraction = float64(onTimeCount) / float64(figures.Eligible)
	}
	figures.PublishP50Ms = publishLatency.findQuantile(0.5)
	figures.PublishP99Ms, figures.PublishMaxMs = publishLatency.findQuantile(0.99), publishLatency.findQuantile(1)
	figures.AddedP50Ms = addedLatency.findQuantile(0.5)
	figures.AddedP99Ms, figures.AddedMaxMs = addedLatency.findQuantile(0.99), addedLatency.findQuantile(1)
	figures.AckP50Ms, figures.AckP99Ms = ackLatency.findQuantile(0.5), ackLatency.findQuantile(0.99)
	return figures
}

// histogram counts the occurrences of each value.
type histogram map[int64]int

// findQuantile returns the nearest-rank quantile, or 0 for an empty histogram.
func (h histogram) findQuantile(quantile float64) int64 {
	totalCount := 0
	for _, count := range h {
		totalCount += count
	}
	rank := int(math.Ceil(quantile * float64(totalCount)))
	for _, value := range slices.Sorted(maps.Keys(h)) {
		if rank -= h[value]; rank <= 0 {
			return value
		}
	}
	return 0
}
