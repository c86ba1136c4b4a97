package sim

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/sim/checker"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// BuildTopology describes a run of s whose interval 0 is firstInterval, and closes at firstClose. neighborhoods are
// those of this host.
func BuildTopology(
	s *scenario.Scenario, neighborhoods []scenario.Neighborhood, id scheme.ID,
	firstInterval uint32, firstClose time.Time,
) record.Topology {
	topology := record.Topology{
		FormatVersion: record.FormatVersion, Scheme: id.String(), FirstInterval: firstInterval,
		CutoffMs: s.Timing.Cutoff.Milliseconds(), DeadlineMs: s.Timing.Deadline.Milliseconds(),
		IntervalMs: s.Timing.Interval.Milliseconds(), MeterClockSkewMs: s.ClockSkew.Milliseconds(),
		CenterNodes: s.CenterNodes, NeighborhoodCount: len(s.ListNeighborhoods()),
		Neighborhoods: []record.Neighborhood{},
	}
	for interval := range s.Intervals {
		closeTime := firstClose.Add(time.Duration(interval) * s.Timing.Interval)
		topology.IntervalCloseMs = append(topology.IntervalCloseMs, closeTime.UnixMilli())
	}
	for _, n := range neighborhoods {
		committeeSize := min(n.MeterCount, roster.MaxCommitteeSize)
		line := record.Neighborhood{
			ID: n.ID, MeterCount: n.MeterCount, Fog: n.Fog,
			SpareHolders: committeeSize - roster.ComputeThreshold(committeeSize),
		}
		if n.LabelCount > 0 {
			line.SpareHolders, line.LabelSizes = committeeSize-partition.Threshold, map[string]int{}
			for index := range n.MeterCount {
				line.LabelSizes[scenario.GetLabel(index, n.LabelCount)]++
			}
		}
		topology.Neighborhoods = append(topology.Neighborhoods, line)
	}
	return topology
}

func (r *run) writeTopology() error {
	topology := BuildTopology(r.Scenario, r.neighborhoods, r.schemeID, r.plan.FirstInterval, r.firstClose)
	if err := record.WriteJSON(r.recordDirectory, record.TopologyFile, topology); err != nil ||
		r.recordDirectory == r.OutputDirectory {
		return err
	}
	topology.ResultsOnly = true
	return record.WriteJSON(r.OutputDirectory, record.TopologyFile, topology)
}

// finishRecord checks the record as it is on disk, and adds the verdict to it.
func (r *run) finishRecord(usage record.Usage) (*record.Summary, error) {
	if err := record.WriteJSON(r.recordDirectory, record.UsageFile, usage); err != nil || len(r.neighborhoods) == 0 {
		return nil, err
	}
	r.printProgress("checking the record in %s", r.recordDirectory)
	report, err := checker.Check([]string{r.recordDirectory}, nil)
	if err != nil {
		return nil, err
	}
	if r.recordDirectory != r.OutputDirectory {
		for _, name := range []string{
			record.UsageFile, record.FaultsFile, record.MeterFaultsFile, record.OtherTotalsFile,
		} {
			content, readErr := os.ReadFile(filepath.Join(r.recordDirectory, name))
			err = errors.Join(err, readErr, os.WriteFile(filepath.Join(r.OutputDirectory, name), content, 0o644))
		}
	}
	return &report.Summary, errors.Join(err,
		record.WriteLines(r.OutputDirectory, record.ResultsFile, r.Compress, report.Results),
		record.WriteJSON(r.OutputDirectory, record.SummaryFile, report.Summary))
}

// PrintSummary writes the main figures and the violations for a reader.
func PrintSummary(output io.Writer, s *record.Summary) {
	const megabyte = 1e6
	fmt.Fprintf(output, "totals    %d published (%d of them withheld first), %d withheld, %d pending (%d meters, %s)\n",
		s.Published, s.PublishedLate, s.Withheld, s.Pending, s.Meters, s.Scheme)
	if s.SupplyOutages > 0 {
		fmt.Fprintf(output, "supply    %d of the withheld totals read as a supply outage\n", s.SupplyOutages)
	}
	fmt.Fprintf(output, "included  %.2f%% of enrolled meters, %.2f%% of live meters\n",
		100*s.IncludedFraction, 100*s.LiveIncludedFraction)
	fmt.Fprintf(output, "acks      %d reports acked, p99 %d ms; %d readings of live meters unanswered\n",
		s.ReportsAcked, s.AckP99Ms, s.UnansweredReadings)
	fmt.Fprintf(output, "on time   %.2f%% of %d eligible totals\n", 100*s.OnTimeFraction, s.Eligible)
	fmt.Fprintf(output, "latency   from close p50 %d, p99 %d, max %d ms; added p50 %d, p99 %d, max %d ms\n",
		s.PublishP50Ms, s.PublishP99Ms, s.PublishMaxMs, s.AddedP50Ms, s.AddedP99Ms, s.AddedMaxMs)
	fmt.Fprintf(output, "CPU       fog %.2f s (%.0f µs per report), center %.2f s, simulator %.2f s (at most "+
		"%d ms behind)\n",
		s.FogCPUS, s.FogCPUUsPerReport, s.CenterCPUS, s.SimulatorCPUS, s.SimulatorLagMaxMs)
	fmt.Fprintf(output, "memory    largest fog node %.0f MB, largest center node %.0f MB, simulator %.0f MB\n",
		float64(s.FogPeakRSSBytes)/megabyte, float64(s.CenterPeakRSSBytes)/megabyte,
		float64(s.SimulatorPeakRSSBytes)/megabyte)
	fmt.Fprintf(output, "traffic   reports %.2f MB, recovery %.2f MB, key setup %.2f MB; backhaul %.2f MB\n",
		float64(s.ReportBytes)/megabyte, float64(s.RecoveryBytes)/megabyte, float64(s.SetupBytes)/megabyte,
		float64(s.BackhaulBytes)/megabyte)
	if s.Airtime.OfferedS > 0 {
		fmt.Fprintf(output, "airtime   %s\n", formatAirtime(s.Airtime))
	}
	fmt.Fprintf(output, "key setup %s\n", formatKeySetup(s.KeySetup))
	if s.LeaderChanges != nil {
		fmt.Fprintf(output, "leaders   %d changes\n", *s.LeaderChanges)
	}
	if s.UncheckedNeighborhoods > 0 {
		fmt.Fprintf(output, "partial   %d more neighborhoods are in the records of other hosts\n",
			s.UncheckedNeighborhoods)
	}
	for _, v := range s.FirstViolations {
		if v.Neighborhood != "" {
			v.Detail = fmt.Sprintf("%s, interval %d: %s", v.Neighborhood, v.Interval, v.Detail)
		}
		fmt.Fprintf(output, "VIOLATION %s: %s\n", v.Kind, v.Detail)
	}
	fmt.Fprintf(output, "verdict   %d violations\n", s.Violations)
}

func formatAirtime(airtime record.Airtime) string {
	text := fmt.Sprintf("offered %.1f s, dropped %.1f s", airtime.OfferedS, airtime.DroppedS)
	for _, class := range slices.Sorted(maps.Keys(airtime.CarriedS)) {
		text += fmt.Sprintf(", %s %.1f s", class, airtime.CarriedS[class])
	}
	return text
}

func formatKeySetup(setup record.KeySetup) string {
	text := fmt.Sprintf("%.1f s", setup.DurationS)
	if setup.MinAirtimeS > 0 {
		text += fmt.Sprintf(" for a minimum airtime of %.1f s; %s", setup.MinAirtimeS, formatAirtime(setup.Airtime))
	}
	return text
}

// CheckSummary returns an error if a promise was broken or expected is not met.
// The summary of part of a run is not compared with expected.
func CheckSummary(s *record.Summary, expected scenario.Expectation) error {
	if s.Violations > 0 {
		return fmt.Errorf("the record has %d violations", s.Violations)
	}
	if s.UncheckedNeighborhoods > 0 {
		return nil
	}
	var problems []error
	compareCount := func(key string, actual int, expected *int) {
		if expected != nil && actual != *expected {
			problems = append(problems, fmt.Errorf("expect.%s is %d, but the run gave %d", key, *expected, actual))
		}
	}
	compareCount("published", s.Published, expected.Published)
	compareCount("published_late", s.PublishedLate, expected.PublishedLate)
	compareCount("withheld", s.Withheld, expected.Withheld)
	compareCount("supply_outages", s.SupplyOutages, expected.SupplyOutages)
	compareCount("pending", s.Pending, expected.Pending)
	for _, reason := range slices.Sorted(maps.Keys(expected.Reasons)) {
		compareCount("reasons."+reason, s.WithheldReasons[reason], new(expected.Reasons[reason]))
	}
	compareMinimum := func(key string, actual, minimum float64) {
		if actual < minimum {
			problems = append(problems, fmt.Errorf("expect.%s is %g, but the run gave %g", key, minimum, actual))
		}
	}
	compareMinimum("min_included_fraction", s.IncludedFraction, expected.MinIncludedFraction)
	compareMinimum("min_live_included_fraction", s.LiveIncludedFraction, expected.MinLiveIncludedFraction)
	compareMinimum("on_time_fraction", s.OnTimeFraction, expected.OnTimeFraction)
	if expected.MaxAdded > 0 && s.AddedMaxMs > expected.MaxAdded.Milliseconds() {
		problems = append(problems, fmt.Errorf("expect.max_added is %s, but the run gave %d ms",
			expected.MaxAdded, s.AddedMaxMs))
	}
	if limit := expected.MaxWithheld; limit != nil && s.Withheld > *limit {
		problems = append(problems, fmt.Errorf("expect.max_withheld is %d, but the run gave %d", *limit, s.Withheld))
	}
	switch limit := expected.MaxLeaderChanges; {
	case limit == nil:
	case s.LeaderChanges == nil:
		problems = append(problems, errors.New("expect has max_leader_changes, but the center did not answer"))
	case *s.LeaderChanges > *limit:
		problems = append(problems, fmt.Errorf("expect.max_leader_changes is %d, but the run gave %d",
			*limit, *s.LeaderChanges))
	}
	if (expected.OnTimeFraction > 0 || expected.MaxAdded > 0) && s.Eligible == 0 {
		problems = append(problems, errors.New("expect has on_time_fraction or max_added, but no total was eligible"))
	}
	return errors.Join(problems...)
}
