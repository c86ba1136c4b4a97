package checker

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"fogsum.example/fogsum/internal/sim/record"
)

// The privacy floor, restated so that the check is independent of the roster code.
const (
	minIncludedMeters = 5
	maxMissingDivisor = 10
)

// never is the time of an event that did not happen.
const never = math.MaxInt64

// reading is the compact form of record.Reading: a fleet has millions.
type reading struct {
	taken, hasVarh                                             bool
	varh                                                       int32
	wh, availableMs, firstSentMs, receiptedMs, ackedMs, darkMs int64
}

type neighborhoodState struct {
	record.Neighborhood
	meterIndexes map[string]int32
	meterIDs     []string
	// labels is indexed like meterIDs.
	labels []string
	totals []totalState
}

type totalState struct {
	result record.Result
	// readings is indexed by, and included holds, values of meterIndexes.
	readings []reading
	included []int32
}

// CountRequired returns the number of readings that meets the privacy floor.
func CountRequired(enrolledCount int) int {
	return max(minIncludedMeters, enrolledCount-enrolledCount/maxMissingDivisor)
}

func getTime(milliseconds *int64) int64 {
	if milliseconds == nil {
		return never
	}
	return *milliseconds
}

// checkSafety streams one record's readings and outcomes, and checks the
// promises that hold under every fault.
func checkSafety(directory string, topology *record.Topology) ([]record.Result, error) {
	indexes, err := indexNeighborhoods(topology)
	if err != nil {
		return nil, err
	}
	states := make([]neighborhoodState, len(topology.Neighborhoods))
	for index, neighborhood := range topology.Neighborhoods {
		totals := make([]totalState, len(topology.IntervalCloseMs))
		for interval := range totals {
			totals[interval].result = record.Result{
				Neighborhood: neighborhood.ID, Interval: interval, Status: record.StatusPending,
			}
		}
		states[index] = neighborhoodState{Neighborhood: neighborhood, meterIndexes: map[string]int32{}, totals: totals}
	}
	findState := func(id string, interval int) (*neighborhoodState, error) {
		index, known := indexes[id]
		if !known || interval < 0 || interval >= len(topology.IntervalCloseMs) {
			return nil, fmt.Errorf("neighborhood %q, interval %d is not in %s", id, interval, record.TopologyFile)
		}
		return &states[index], nil
	}
	if err := record.ReadLines(filepath.Join(directory, record.MetersFile), func(line *record.Reading) error {
		state, err := findState(line.Neighborhood, line.Interval)
		if err != nil {
			return err
		}
		return state.addReading(&state.totals[line.Interval], line)
	}); err != nil {
		return nil, err
	}
	if err := record.ReadLines(filepath.Join(directory, record.TotalsFile), func(line *record.Total) error {
		state, err := findState(line.Neighborhood, line.Interval)
		if err != nil {
			return err
		}
		return state.addObservation(&state.totals[line.Interval], line)
	}); err != nil {
		return nil, err
	}
	if err := record.ReadLines(filepath.Join(directory, record.ProvisionalFile), func(line *record.Total) error {
		state, err := findState(line.Neighborhood, line.Interval)
		if err != nil {
			return err
		}
		return state.totals[line.Interval].addProvisional(line)
	}); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var results []record.Result
	for _, state := range states {
		for interval := range state.totals {
			total := &state.totals[interval]
			total.measureArrivals(state.MeterCount, topology.IntervalCloseMs[interval]+topology.CutoffMs)
			results = append(results, total.result)
		}
	}
	return results, nil
}

// CheckTotal is the part of Check that needs only one total: its readings, its final outcome, the counts of its
// enrolled meters and the time of its cutoff. A simulator can call it as soon as the total is final.
func CheckTotal(
	readings []record.Reading, outcome record.Total, enrolled record.Neighborhood, cutoffMs int64,
) (record.Result, error) {
	state := neighborhoodState{Neighborhood: enrolled, meterIndexes: map[string]int32{}}
	total := &totalState{result: record.Result{Neighborhood: outcome.Neighborhood, Interval: outcome.Interval}}
	for index := range readings {
		if err := state.addReading(total, &readings[index]); err != nil {
			return record.Result{}, err
		}
	}
	err := state.addObservation(total, &outcome)
	total.measureArrivals(enrolled.MeterCount, cutoffMs)
	return total.result, err
}

func (n *neighborhoodState) internMeter(id string) int32 {
	index, known := n.meterIndexes[id]
	if !known {
		index = int32(len(n.meterIDs))
		n.meterIndexes[id] = index
		n.meterIDs, n.labels = append(n.meterIDs, id), append(n.labels, "")
	}
	return index
}

func (n *neighborhoodState) addReading(total *totalState, line *record.Reading) error {
	index := int(n.internMeter(line.Meter))
	if missing := index + 1 - len(total.readings); missing > 0 {
		total.readings = append(total.readings, make([]reading, missing)...)
	}
	if total.readings[index].taken {
		return fmt.Errorf("meter %q has a second reading for interval %d", line.Meter, line.Interval)
	}
	n.labels[index] = line.Label
	// In a record without available_ms, meters sent each reading as soon as they had it.
	availableMs := getTime(cmp.Or(line.AvailableMs, line.FirstSentMs))
	total.readings[index] = reading{
		taken: true, wh: line.Wh, availableMs: availableMs, firstSentMs: getTime(line.FirstSentMs),
		receiptedMs: getTime(line.ReceiptedMs), ackedMs: getTime(line.AckedMs), darkMs: getTime(line.DarkMs),
	}
	if line.Varh != nil {
		if *line.Varh != int64(int32(*line.Varh)) {
			return fmt.Errorf("varh of meter %q is %d, expected a 32-bit integer", line.Meter, *line.Varh)
		}
		total.readings[index].varh, total.readings[index].hasVarh = int32(*line.Varh), true
	}
	return nil
}

func (n *neighborhoodState) addObservation(total *totalState, line *record.Total) error {
	result := &total.result
	switch {
	case !slices.Contains([]string{record.StatusPublished, record.StatusWithheld, record.StatusPending}, line.Status):
		return fmt.Errorf("status is %q, expected published or withheld", line.Status)
	case line.Status == record.StatusPublished && line.TotalWh == nil:
		return fmt.Errorf("total_wh is missing although status is %s", line.Status)
	}
	included := make([]int32, len(line.Included))
	for position, id := range line.Included {
		included[position] = n.internMeter(id)
	}
	slices.Sort(included)
	if line.Status == record.StatusPublished {
		n.checkPublished(total, included, *line.TotalWh)
		n.checkSubtotals(total, included, line.SubtotalWh)
		total.checkReactive(included, line.TotalVarh)
	} else if line.SubtotalWh != nil || line.TotalVarh != nil {
		total.addViolation(BelowPrivacyFloor, "a %s outcome discloses subtotals or reactive energy", line.Status)
	} else if line.TotalWh != nil && *line.TotalWh != 0 {
		total.addViolation(BelowPrivacyFloor, "a %s outcome discloses a total of %d Wh", line.Status, *line.TotalWh)
	}
	switch {
	case result.ObservedMs == nil && line.Status == record.StatusPending:
	case result.ObservedMs == nil:
		result.Status, result.Reason, result.TotalWh = line.Status, line.Reason, line.TotalWh
		result.IncludedCount, result.ObservedMs, total.included = len(included), new(line.ObservedMs), included
	case line.Status != result.Status || line.Reason != result.Reason:
		total.addViolation(ChangedOutcome, "status changed from %s %q to %s %q",
			result.Status, result.Reason, line.Status, line.Reason)
	case line.Status == record.StatusPublished && *line.TotalWh != *result.TotalWh:
		total.addViolation(ChangedOutcome, "total changed from %d Wh to %d Wh", *result.TotalWh, *line.TotalWh)
	case !slices.Equal(included, total.included):
		total.addViolation(ChangedOutcome, "the list of included meters changed")
	default:
		*result.ObservedMs = min(*result.ObservedMs, line.ObservedMs)
	}
	return nil
}

// addProvisional is called after every final observation has been added.
func (t *totalState) addProvisional(line *record.Total) error {
	result := &t.result
	switch {
	case line.Status != record.StatusWithheld:
		return fmt.Errorf("status is %q, expected withheld", line.Status)
	case result.WithheldMs != nil:
		return fmt.Errorf("neighborhood %q has a second row for interval %d", line.Neighborhood, line.Interval)
	case line.TotalWh != nil:
		t.addViolation(BelowPrivacyFloor, "a provisional outcome discloses a total of %d Wh", *line.TotalWh)
	case line.TotalVarh != nil:
		t.addViolation(BelowPrivacyFloor, "a provisional outcome discloses a total of %d varh", *line.TotalVarh)
	case line.ObservedMs > getTime(result.ObservedMs):
		t.addViolation(ChangedOutcome, "withheld provisionally %d ms after it was %s",
			line.ObservedMs-*result.ObservedMs, result.Status)
	case line.Reason == reasonUntested:
		result.IsUntested = true
	case !isBelowFloorReason(line.Reason):
		t.addViolation(WronglyWithheld, "withheld provisionally as %q", line.Reason)
	}
	if result.WithheldMs = &line.ObservedMs; result.ObservedMs == nil && !line.IsPendingAgain {
		result.Status, result.Reason = line.Status, line.Reason
	}
	result.NoSupplyCount, result.IsSupplyOutage = line.NoSupplyCount, line.IsSupplyOutage
	return nil
}

// checkPublished checks one observation of a published total. included is sorted.
func (n *neighborhoodState) checkPublished(total *totalState, included []int32, totalWh int64) {
	var expectedWh int64
	distinctCount := 0
	for position, index := range included {
		switch {
		case position > 0 && included[position-1] == index:
			total.addViolation(DuplicateMeter, "meter %q is included more than once", n.meterIDs[index])
		case int(index) >= len(total.readings) || !total.readings[index].taken ||
			total.readings[index].firstSentMs == never:
			total.addViolation(UnsentReading, "meter %q is included but sent no reading", n.meterIDs[index])
		default:
			expectedWh += total.readings[index].wh
			distinctCount++
		}
	}
	if totalWh != expectedWh {
		total.addViolation(WrongTotal, "total is %d Wh, but the included readings sum to %d Wh", totalWh, expectedWh)
	}
	if required := CountRequired(n.MeterCount); distinctCount < required {
		total.addViolation(BelowPrivacyFloor, "%d of %d meters are included, expected at least %d",
			distinctCount, n.MeterCount, required)
	}
	for index, r := range total.readings {
		if r.taken && r.ackedMs != never {
			if _, found := slices.BinarySearch(included, int32(index)); !found {
				total.addViolation(AckedReadingMissing, "meter %q was acked at %d but is not included",
					n.meterIDs[index], r.ackedMs)
			}
		}
	}
}

// addViolation keeps the first violation of each kind for a total.
func (t *totalState) addViolation(kind, format string, arguments ...any) {
	if !slices.ContainsFunc(t.result.Violations, func(v record.Violation) bool { return v.Kind == kind }) {
		t.result.Violations = append(t.result.Violations, newViolation(&t.result, kind, format, arguments...))
	}
}

func newViolation(result *record.Result, kind, format string, arguments ...any) record.Violation {
	return record.Violation{
		Kind: kind, Neighborhood: result.Neighborhood, Interval: result.Interval,
		Detail: fmt.Sprintf(format, arguments...),
	}
}
