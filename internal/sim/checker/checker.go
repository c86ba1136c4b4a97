// Package checker judges run records against the system's promises. It reads
// only the records, and shares no logic with the system that it checks.
package checker

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/sim/record"
)

// The kinds of violation.
const (
	// Exact or nothing.
	WrongTotal     = "wrong_total"
	DuplicateMeter = "duplicate_meter"
	UnsentReading  = "unsent_reading"
	ChangedOutcome = "changed_outcome"
	// No outcome is final before its time.
	PrematureOutcome = "premature_outcome"
	SealedEarly      = "sealed_early"
	WithheldEarly    = "withheld_early"
	WronglyExpired   = "wrongly_expired"
	// Durable acks.
	AckedReadingMissing     = "acked_reading_missing"
	ReceiptedReadingMissing = "receipted_reading_missing"
	// Privacy floor.
	BelowPrivacyFloor = "below_privacy_floor"
	// Freshness.
	LateOutcome     = "late_outcome"
	WronglyWithheld = "wrongly_withheld"
	NeverSettled    = "never_settled"
	// Inclusion.
	LiveReadingsMissing = "live_readings_missing"
	// No lost total.
	LostTotal = "lost_total"
	// The advisory fields of a provisional total are true.
	WrongSupplyHint = "wrong_supply_hint"
	// A node exited although no fault hit it.
	NodeExited = "node_exited"
)

// Report is the verdict on one run.
type Report struct {
	Summary record.Summary
	// Results is ordered by record, then neighborhood, then interval.
	Results []record.Result
	// Topology has the neighborhoods, and Faults the node faults, of all records.
	Topology record.Topology
	Faults   []record.Fault
}

// run is the union of the records of one run.
type run struct {
	topology            record.Topology
	neighborhoodIndexes map[string]int
	// otherResults are those of intervals outside the topology.
	results, otherResults []record.Result
	faults                []record.Fault
	meterFaults           []record.MeterFault
	usage                 record.Usage
}

// Check merges and checks the records of one run, one directory for each host.
// externalFaults were injected outside the simulator. The error reports an
// unreadable record, never a violation.
func Check(directories []string, externalFaults []record.Fault) (*Report, error) {
	merged := run{faults: slices.Clone(externalFaults)}
	for _, directory := range directories {
		if err := merged.addRecord(directory); err != nil {
			return nil, err
		}
	}
	if len(merged.results) == 0 {
		return nil, errors.New("the records contain no neighborhood: include the record of a meter host")
	}
	var err error
	if merged.neighborhoodIndexes, err = indexNeighborhoods(&merged.topology); err != nil {
		return nil, err
	}
	history, err := newFaultHistory(&merged)
	if err != nil {
		return nil, err
	}
	return &Report{
		Summary: summarize(&merged, history), Results: merged.results, Topology: merged.topology, Faults: merged.faults,
	}, nil
}

func (r *run) addRecord(directory string) error {
	var topology record.Topology
	if err := record.ReadJSON(directory, record.TopologyFile, &topology); err != nil {
		return err
	}
	if err := validateTopology(&topology); err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(directory, record.TopologyFile), err)
	}
	switch {
	case r.topology.IntervalCloseMs == nil:
		r.topology = topology
	case !slices.Equal(r.topology.IntervalCloseMs, topology.IntervalCloseMs):
		return fmt.Errorf("%s belongs to another run: its interval_close_ms differs", directory)
	default:
		r.topology.Neighborhoods = append(r.topology.Neighborhoods, topology.Neighborhoods...)
	}
	results, err := loadResults(directory, &topology)
	if err != nil {
		return err
	}
	otherResults, err := loadOtherResults(directory, &topology)
	if err != nil {
		return err
	}
	var usage record.Usage
	usageErr := record.ReadJSON(directory, record.UsageFile, &usage)
	faults, faultsErr := record.ReadAllLines[record.Fault](filepath.Join(directory, record.FaultsFile))
	meterFaults, meterFaultsErr := record.ReadAllLines[record.MeterFault](filepath.Join(directory,
		record.MeterFaultsFile))
	for _, err := range []error{usageErr, faultsErr, meterFaultsErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	r.usage.Merge(usage)
	r.results = append(r.results, results...)
	r.otherResults = append(r.otherResults, otherResults...)
	r.faults = append(r.faults, faults...)
	r.meterFaults = append(r.meterFaults, meterFaults...)
	return nil
}

func validateTopology(topology *record.Topology) error {
	switch {
	case topology.FormatVersion > record.FormatVersion:
		return fmt.Errorf("format_version is %d, expected at most %d", topology.FormatVersion, record.FormatVersion)
	case len(topology.IntervalCloseMs) == 0:
		return errors.New("interval_close_ms is empty")
	case topology.CutoffMs <= 0 || topology.DeadlineMs <= topology.CutoffMs:
		return fmt.Errorf("cutoff_ms is %d and deadline_ms is %d, expected 0 < cutoff_ms < deadline_ms",
			topology.CutoffMs, topology.DeadlineMs)
	case topology.CenterNodes < 1 || topology.CenterNodes > 99:
		return fmt.Errorf("center_nodes is %d, expected 1 to 99", topology.CenterNodes)
	}
	return nil
}

func indexNeighborhoods(topology *record.Topology) (map[string]int, error) {
	indexes := map[string]int{}
	for index, neighborhood := range topology.Neighborhoods {
		if _, repeated := indexes[neighborhood.ID]; repeated {
			return nil, fmt.Errorf("%s: neighborhood %q appears twice", record.TopologyFile, neighborhood.ID)
		}
		if neighborhood.MeterCount < 1 || len(neighborhood.Fog) == 0 {
			return nil, fmt.Errorf("%s: neighborhood %q needs a positive meter_count and a fog list",
				record.TopologyFile, neighborhood.ID)
		}
		indexes[neighborhood.ID] = index
	}
	return indexes, nil
}

// loadResults computes the results from the readings. It takes the host's own
// results only from a record that has neither readings nor totals.
func loadResults(directory string, topology *record.Topology) ([]record.Result, error) {
	if len(topology.Neighborhoods) == 0 {
		return nil, nil
	}
	if !topology.ResultsOnly {
		return checkSafety(directory, topology)
	}
	path := filepath.Join(directory, record.ResultsFile)
	results, err := record.ReadAllLines[record.Result](path)
	if err != nil {
		return nil, err
	}
	intervalCount := len(topology.IntervalCloseMs)
	if expected := len(topology.Neighborhoods) * intervalCount; len(results) != expected {
		return nil, fmt.Errorf("%s has %d results, expected %d", path, len(results), expected)
	}
	for index, result := range results {
		isFinal := result.ObservedMs != nil
		isProvisional := result.Status == record.StatusWithheld && result.WithheldMs != nil
		if result.Neighborhood != topology.Neighborhoods[index/intervalCount].ID ||
			result.Interval != index%intervalCount ||
			(result.Status == record.StatusPending) == isFinal && !isProvisional {
			return nil, fmt.Errorf("%s: result %d is out of order, or its status contradicts its observed_ms",
				path, index+1)
		}
	}
	return results, nil
}
