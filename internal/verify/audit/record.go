// Package audit checks a simulator run against the promises of docs/promises.md,
// from what clients sent and received.
//
// It is a second implementation on purpose. It follows the documented formats and
// imports no other internal package, so that a defect in the simulator's checker,
// record types or signing code cannot hide itself.
package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

const (
	statusPublished = "published"
	statusWithheld  = "withheld"
	statusPending   = "pending"
)

// Record is the content of one run's output directory.
type Record struct {
	topology topology
	readings []reading
	outcomes []outcome
	// provisionalOutcomes holds the first read of each total as withheld provisionally.
	provisionalOutcomes []provisionalOutcome
	// otherOutcomes are those of intervals outside the topology.
	otherOutcomes []outcome
	nodeFaults    []nodeFault
	meterFaults   []meterFault
	summary       map[string]any
	// history is nil if no client history was recorded.
	history *History
}

type topology struct {
	IntervalCloseMs  []int64        `json:"interval_close_ms"`
	IntervalMs       int64          `json:"interval_ms"`
	MeterClockSkewMs int64          `json:"meter_clock_skew_ms"`
	CutoffMs         int64          `json:"cutoff_ms"`
	DeadlineMs       int64          `json:"deadline_ms"`
	CenterNodes      int            `json:"center_nodes"`
	FirstInterval    int64          `json:"first_interval"`
	Neighborhoods    []neighborhood `json:"neighborhoods"`
}

type neighborhood struct {
	ID         string `json:"id"`
	MeterCount int    `json:"meter_count"`
	Fog        []int  `json:"fog"`
	// LabelSizes is empty without subtotals.
	LabelSizes map[string]int `json:"label_sizes"`
}

type totalKey struct {
	Neighborhood string `json:"neighborhood"`
	Interval     int64  `json:"interval"`
}

func (k totalKey) String() string { return fmt.Sprintf("%s interval %d", k.Neighborhood, k.Interval) }

type reading struct {
	totalKey
	Meter       string `json:"meter"`
	Wh          int64  `json:"wh"`
	AvailableMs *int64 `json:"available_ms"`
	FirstSentMs *int64 `json:"first_sent_ms"`
	AckedMs     *int64 `json:"acked_ms"`
	Label       string `json:"label"`
	Varh        *int64 `json:"varh"`
}

type outcome struct {
	totalKey
	ObservedMs int64    `json:"observed_ms,omitempty"`
	Status     string   `json:"status"`
	TotalWh    *int64   `json:"total_wh"`
	Included   []string `json:"included"`
	Reason     string   `json:"reason"`
	TotalVarh  *int64   `json:"total_varh,omitempty"`
	// SubtotalWh is a field of the record, and not of the API.
	SubtotalWh map[string]int64 `json:"subtotal_wh,omitempty"`
}

type provisionalOutcome struct {
	outcome
	IsPendingAgain bool `json:"pending_again"`
}

type nodeFault struct {
	Action  string `json:"action"`
	Tier    string `json:"tier"`
	Node    int    `json:"node"`
	Disk    string `json:"disk"`
	StartMs int64  `json:"start_ms"`
	EndMs   *int64 `json:"end_ms"`
}

type meterFault struct {
	Action       string `json:"action"`
	Neighborhood string `json:"neighborhood"`
	MeterCount   int    `json:"meter_count"`
	StartMs      int64  `json:"start_ms"`
	EndMs        *int64 `json:"end_ms"`
}

// LoadRecord reads the uncompressed record of a run on one machine.
func LoadRecord(directory string) (*Record, error) {
	r := &Record{}
	historyErr := readObject(filepath.Join(directory, HistoryFile), &r.history)
	if errors.Is(historyErr, os.ErrNotExist) {
		historyErr = nil
	}
	return r, errors.Join(historyErr,
		readObject(filepath.Join(directory, "topology.json"), &r.topology),
		readObject(filepath.Join(directory, "summary.json"), &r.summary),
		readLines(filepath.Join(directory, "meters.jsonl"), &r.readings),
		readLines(filepath.Join(directory, "totals.jsonl"), &r.outcomes),
		readLines(filepath.Join(directory, "provisional.jsonl"), &r.provisionalOutcomes),
		readLines(filepath.Join(directory, "other_totals.jsonl"), &r.otherOutcomes),
		readLines(filepath.Join(directory, "faults.jsonl"), &r.nodeFaults),
		readLines(filepath.Join(directory, "meter_faults.jsonl"), &r.meterFaults))
}

func readObject(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func readLines[T any](path string, values *[]T) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		var value T
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, len(*values)+1, err)
		}
		*values = append(*values, value)
	}
}
