package checker

import (
	"slices"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// maxShortTotalCount is the number of consecutive published totals in which a lossy link may explain omissions.
const maxShortTotalCount = 2

// checkInclusion returns a violation for each total that continues a run of totals without healthy meters.
func checkInclusion(r *run, history *faultHistory) (violations []record.Violation) {
	shortCounts := map[string]int{}
	for index := range r.results {
		result := &r.results[index]
		if result.Status != record.StatusPublished {
			continue
		}
		omittedCount := countOmittedMeters(r, history, result)
		if omittedCount < 2 || 100*omittedCount <= result.LiveCount {
			shortCounts[result.Neighborhood] = 0
		} else if shortCounts[result.Neighborhood]++; shortCounts[result.Neighborhood] > maxShortTotalCount {
			violations = append(violations, newViolation(result, LiveReadingsMissing,
				"%d of %d live readings are missing without a fault of their meters, in %d totals in a row",
				omittedCount, result.LiveCount, shortCounts[result.Neighborhood]))
		}
	}
	return violations
}

// countOmittedMeters returns a lower bound of the live readings that a published total lacks without a cause.
func countOmittedMeters(r *run, history *faultHistory, result *record.Result) int {
	neighborhood := &r.topology.Neighborhoods[r.neighborhoodIndexes[result.Neighborhood]]
	count := result.LiveCount - result.LiveIncludedCount
	window := period{r.topology.GetCloseMs(result.Interval), *result.ObservedMs}
	for _, fault := range history.listMeterFaults(neighborhood, window,
		append(slices.Clip(scenario.DisconnectingActions), scenario.CorruptReports)...) {
		// A meter that is dark from the close to the cutoff is not live.
		isLive := fault.StartMs >= window.startMs || getTime(fault.EndMs) <= window.startMs+r.topology.CutoffMs
		if isLive || fault.Action == scenario.CorruptReports {
			count -= fault.MeterCount
		}
	}
	return count
}
