// Package record defines the files of a run record, which outside checkers
// read: fields may be added, but never renamed or reinterpreted. Times are Unix
// milliseconds on the simulator's real clock, and intervals count from 0.
package record

import "fogsum.example/fogsum/internal/sim/scenario"

// FormatVersion is the version of a record. A record without one has version 1.
const FormatVersion = 1

// The files of a record. Each JSON Lines file may instead end in ".gz".
const (
	TopologyFile    = "topology.json"
	MetersFile      = "meters.jsonl"
	TotalsFile      = "totals.jsonl"
	ProvisionalFile = "provisional.jsonl"
	OtherTotalsFile = "other_totals.jsonl"
	FaultsFile      = "faults.jsonl"
	SummaryFile     = "summary.json"
	MeterFaultsFile = "meter_faults.jsonl"
	ResultsFile     = "results.jsonl"
	UsageFile       = "usage.json"
	SamplesFile     = "samples.jsonl"
	HostSamplesFile = "host_samples.jsonl"
	TimelinesFile   = "timelines.jsonl"
)

// The values of Total.Status. A center reports StatusPending in a record only
// if, at the end of the run, it lacks an outcome that was read before.
const (
	StatusPublished = "published"
	StatusWithheld  = "withheld"
	StatusPending   = "pending"
)

// Topology describes a run, or one host's share of it.
type Topology struct {
	FormatVersion   int     `json:"format_version"`
	Scheme          string  `json:"scheme"`
	IntervalCloseMs []int64 `json:"interval_close_ms"`
	IntervalMs      int64   `json:"interval_ms"`
	CutoffMs        int64   `json:"cutoff_ms"`
	DeadlineMs      int64   `json:"deadline_ms"`
	CenterNodes     int     `json:"center_nodes"`
	// MeterClockSkewMs bounds the error of each meter's clock.
	MeterClockSkewMs int64 `json:"meter_clock_skew_ms"`
	// Neighborhoods lists those whose meters ran on this host, out of
	// NeighborhoodCount in the run.
	Neighborhoods     []Neighborhood `json:"neighborhoods"`
	NeighborhoodCount int            `json:"neighborhood_count"`
	// FirstInterval is the deployment's number of interval 0, as nodes log it.
	FirstInterval uint32 `json:"first_interval"`
	// ResultsOnly marks a record that has ResultsFile in place of MetersFile and TotalsFile.
	ResultsOnly bool `json:"results_only,omitempty"`
}

// GetCloseMs returns the close of an interval, which may lie outside the run.
func (t *Topology) GetCloseMs(interval int) int64 {
	nearest := min(max(interval, 0), len(t.IntervalCloseMs)-1)
	return t.IntervalCloseMs[nearest] + int64(interval-nearest)*t.IntervalMs
}

// Neighborhood describes one neighborhood of a Topology.
type Neighborhood struct {
	ID         string `json:"id"`
	MeterCount int    `json:"meter_count"`
	Fog        []int  `json:"fog"`
	// SpareHolders is the committee size minus the threshold.
	SpareHolders int `json:"spare_holders"`
	// LabelSizes has the number of meters with each label, if the neighborhood has subtotals.
	LabelSizes map[string]int `json:"label_sizes,omitempty"`
}

// Reading is one reading, as its meter saw it.
type Reading struct {
	Neighborhood string `json:"neighborhood"`
	Meter        string `json:"meter"`
	Interval     int    `json:"interval"`
	Wh           int64  `json:"wh"`
	Label        string `json:"label,omitempty"`
	// Varh is nil unless the roster of the interval has reactive energy.
	Varh *int64 `json:"varh,omitempty"`
	// AvailableMs is the first instant at which the meter had the reading and was not dark.
	AvailableMs *int64 `json:"available_ms"`
	FirstSentMs *int64 `json:"first_sent_ms"`
	ReceiptedMs *int64 `json:"receipted_ms,omitempty"`
	AckedMs     *int64 `json:"acked_ms"`
	// DarkMs is the first instant between AvailableMs and AckedMs at which the meter went dark.
	DarkMs *int64 `json:"dark_ms,omitempty"`
}

// Total is one outcome, as a client read it from the public API. TotalsFile has the final
// ones, and ProvisionalFile the first read of each total as withheld provisionally. Final
// outcomes of intervals outside the scenario are in OtherTotalsFile, without their included lists.
type Total struct {
	Neighborhood string   `json:"neighborhood"`
	Interval     int      `json:"interval"`
	ObservedMs   int64    `json:"observed_ms"`
	Status       string   `json:"status"`
	TotalWh      *int64   `json:"total_wh"`
	Included     []string `json:"included"`
	Reason       string   `json:"reason"`
	// SubtotalWh is by label, and absent if only the total was released.
	SubtotalWh map[string]int64 `json:"subtotal_wh,omitempty"`
	TotalVarh  *int64           `json:"total_varh,omitempty"`
	// Center is the node that answered a read at the end of the run.
	Center *int `json:"center,omitempty"`
	// IsPendingAgain marks a provisional row whose total was pending at the end of the run.
	IsPendingAgain bool `json:"pending_again,omitempty"`
	// These are the advisory fields of a provisional total, as they were last read.
	NoSupplyCount  int  `json:"no_supply_count,omitempty"`
	IsSupplyOutage bool `json:"supply_outage,omitempty"`
}

// AddSubtotal sets one element of SubtotalWh.
func (t *Total) AddSubtotal(label string, wh int64) {
	if t.SubtotalWh == nil {
		t.SubtotalWh = map[string]int64{}
	}
	t.SubtotalWh[label] = wh
}

// Fault is the effect of one fault on one node.
type Fault struct {
	Action  scenario.Action `json:"action"`
	Tier    scenario.Tier   `json:"tier"`
	Node    int             `json:"node"`
	Disk    scenario.Disk   `json:"disk"`
	StartMs int64           `json:"start_ms"`
	EndMs   *int64          `json:"end_ms"`
	// Replacement is the node that took over in a replace_fog action.
	Replacement *int `json:"replacement,omitempty"`
}

// MeterFault is the effect of one fault on the meters of one neighborhood.
type MeterFault struct {
	Action       scenario.Action `json:"action"`
	Neighborhood string          `json:"neighborhood"`
	MeterCount   int             `json:"meter_count"`
	// Holders lists the committee indexes of the share holders among the meters.
	Holders []int  `json:"holders"`
	StartMs int64  `json:"start_ms"`
	EndMs   *int64 `json:"end_ms"`
}

// Sample is one node's use of resources at one instant.
type Sample struct {
	TimeMs    int64         `json:"time_ms"`
	Tier      scenario.Tier `json:"tier"`
	Node      int           `json:"node"`
	CPUS      float64       `json:"cpu_s"`
	RSSBytes  int64         `json:"rss_bytes"`
	DiskBytes int64         `json:"disk_bytes"`
}
