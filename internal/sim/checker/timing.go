package checker

// No fault excuses a violation of the checks in this file. They compare outcomes with
// real time, so no step of a node's clock can hide one.

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// getRetentionMs returns the time for which meters keep a report: 672 intervals, and at least 7 days if an interval has
// 5 minutes or more.
func getRetentionMs(intervalMs int64) int64 {
	if intervalMs < 5*60_000 {
		return 672 * intervalMs
	}
	return max(672*intervalMs, 7*86_400_000)
}

// checkOutcomeTime returns the violation of an outcome that was final too soon, or nil.
func checkOutcomeTime(
	topology *record.Topology, history *faultHistory, neighborhood *record.Neighborhood, result *record.Result,
) *record.Violation {
	if result.ObservedMs == nil {
		return nil
	}
	elapsedMs := *result.ObservedMs - topology.GetCloseMs(result.Interval)
	// The system can know the time only as well as the meters do.
	isBefore := func(offsetMs int64) bool { return elapsedMs+topology.MeterClockSkewMs < offsetMs }
	// A fog node need not wait for a meter in quarantine.
	missingCount := neighborhood.MeterCount - result.IncludedCount
	untilObserved := period{0, *result.ObservedMs}
	for _, fault := range history.listMeterFaults(neighborhood, untilObserved, scenario.CorruptReports) {
		missingCount -= fault.MeterCount
	}
	var kind string
	switch {
	case isBefore(0):
		kind = PrematureOutcome
	case result.Status == record.StatusPublished && missingCount > 0 && isBefore(topology.CutoffMs):
		kind = SealedEarly
	case result.Reason == reasonExpired && isBefore(getRetentionMs(topology.IntervalMs)):
		kind = WronglyExpired
	case isBelowFloorReason(result.Reason) && isBefore(getRetentionMs(topology.IntervalMs)):
		kind = WithheldEarly
	default:
		return nil
	}
	return new(newViolation(result, kind, "%s (reason %q, %d of %d meters included) at %+d ms from the close",
		result.Status, result.Reason, result.IncludedCount, neighborhood.MeterCount, elapsedMs))
}

// loadOtherResults reads the outcomes of intervals in which no meter took a reading.
func loadOtherResults(directory string, topology *record.Topology) (results []record.Result, err error) {
	indexes, err := indexNeighborhoods(topology)
	if err != nil {
		return nil, err
	}
	err = record.ReadLines(filepath.Join(directory, record.OtherTotalsFile), func(line *record.Total) error {
		if _, isKnown := indexes[line.Neighborhood]; !isKnown {
			return fmt.Errorf("neighborhood %q is not in %s", line.Neighborhood, record.TopologyFile)
		}
		results = append(results, record.Result{
			Neighborhood: line.Neighborhood, Interval: line.Interval, Status: line.Status, Reason: line.Reason,
			ObservedMs: &line.ObservedMs,
		})
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return results, err
}

// checkOtherResults accepts only that an interval after the run's last expires.
func checkOtherResults(r *run, history *faultHistory) (violations []record.Violation) {
	for _, result := range r.otherResults {
		neighborhood := &r.topology.Neighborhoods[r.neighborhoodIndexes[result.Neighborhood]]
		switch violation := checkOutcomeTime(&r.topology, history, neighborhood, &result); {
		case violation != nil:
			violations = append(violations, *violation)
		case result.Status == record.StatusPublished:
			violations = append(violations, newViolation(&result, UnsentReading, "published without any reading"))
		case result.Interval < 0:
			violations = append(violations, newViolation(&result, WronglyWithheld, "no meter was enrolled yet"))
		}
	}
	return violations
}
