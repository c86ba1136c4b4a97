package record

import "cmp"

// Usage holds what one host measured besides readings and outcomes.
type Usage struct {
	// CPU times run from the first close to the last outcome.
	FogCPUS               float64 `json:"fog_cpu_s"`
	CenterCPUS            float64 `json:"center_cpu_s"`
	SimulatorCPUS         float64 `json:"simulator_cpu_s"`
	FogPeakRSSBytes       int64   `json:"fog_peak_rss_bytes"`
	CenterPeakRSSBytes    int64   `json:"center_peak_rss_bytes"`
	SimulatorPeakRSSBytes int64   `json:"simulator_peak_rss_bytes"`
	// SimulatorLagMaxMs is the longest delay of a reading behind its
	// schedule. If it is large, the run offered less load than the scenario states.
	SimulatorLagMaxMs int64 `json:"simulator_lag_max_ms"`
	// Byte counts are UDP payload on the meter link, both ways, retries included.
	ReportBytes   int64 `json:"report_bytes"`
	RecoveryBytes int64 `json:"recovery_bytes"`
	SetupBytes    int64 `json:"setup_bytes"`
	// BackhaulBytes is the TCP payload between a fog node and any other node, both
	// ways, from the first close to the last ack.
	BackhaulBytes int64 `json:"backhaul_bytes"`
	// FogAckCPUS runs from the last outcome to the last ack.
	FogAckCPUS float64 `json:"fog_ack_cpu_s"`
	// Airtime is the sum over all meshes, after the first key setup.
	Airtime  Airtime  `json:"airtime,omitzero"`
	KeySetup KeySetup `json:"key_setup"`
	SetupS   float64  `json:"setup_s"`
	// UnansweredReadings counts the readings of live meters without a final ack at the end.
	UnansweredReadings int   `json:"unanswered_readings"`
	EndMs              int64 `json:"end_ms"`
	// LeaderChanges counts new leaders of all meshes after key setup. It is nil if the
	// center did not answer at the end.
	LeaderChanges *int `json:"leader_changes,omitempty"`
	// UnreadCenters lists the live center nodes that did not answer the final read.
	UnreadCenters []int `json:"unread_centers,omitempty"`
	// UnexpectedExits describes each node exit that no fault explains.
	UnexpectedExits []string `json:"unexpected_exits,omitempty"`
}

// Merge adds the usage of another host.
func (u *Usage) Merge(other Usage) {
	u.FogCPUS += other.FogCPUS
	u.CenterCPUS += other.CenterCPUS
	u.SimulatorCPUS += other.SimulatorCPUS
	u.FogPeakRSSBytes = max(u.FogPeakRSSBytes, other.FogPeakRSSBytes)
	u.CenterPeakRSSBytes = max(u.CenterPeakRSSBytes, other.CenterPeakRSSBytes)
	u.SimulatorPeakRSSBytes += other.SimulatorPeakRSSBytes
	u.SimulatorLagMaxMs = max(u.SimulatorLagMaxMs, other.SimulatorLagMaxMs)
	u.ReportBytes += other.ReportBytes
	u.RecoveryBytes += other.RecoveryBytes
	u.SetupBytes += other.SetupBytes
	u.BackhaulBytes += other.BackhaulBytes
	u.FogAckCPUS += other.FogAckCPUS
	u.Airtime.Merge(other.Airtime)
	u.KeySetup.Merge(other.KeySetup)
	u.UnansweredReadings += other.UnansweredReadings
	u.LeaderChanges = cmp.Or(u.LeaderChanges, other.LeaderChanges)
	u.SetupS = max(u.SetupS, other.SetupS)
	u.EndMs = max(u.EndMs, other.EndMs)
	u.UnexpectedExits = append(u.UnexpectedExits, other.UnexpectedExits...)
	u.UnreadCenters = append(u.UnreadCenters, other.UnreadCenters...)
}

// Violation is one broken promise.
type Violation struct {
	Kind         string `json:"kind"`
	Neighborhood string `json:"neighborhood,omitempty"`
	Interval     int    `json:"interval"`
	Detail       string `json:"detail"`
}

// Result condenses the readings and outcomes of one total. It does not depend
// on faults, so results can be merged and judged again with more faults. Status and
// Reason are those at the end of the run.
type Result struct {
	Neighborhood   string `json:"neighborhood"`
	Interval       int    `json:"interval"`
	Status         string `json:"status"`
	Reason         string `json:"reason,omitempty"`
	TotalWh        *int64 `json:"total_wh"`
	IncludedCount  int    `json:"included_count"`
	AvailableCount int    `json:"available_count"`
	SentCount      int    `json:"sent_count"`
	AckedCount     int    `json:"acked_count"`
	// LiveCount counts the readings that were available by the cutoff, and
	// LiveIncludedCount the included ones among them.
	LiveCount         int `json:"live_count"`
	LiveIncludedCount int `json:"live_included_count"`
	// DarkOmittedCount counts the live readings that are not included, and whose meters went dark by the cutoff.
	DarkOmittedCount int `json:"dark_omitted_count"`
	// These count the reports with a receipt by the cutoff, and the included ones among them.
	ReceiptedCount         int `json:"receipted_count"`
	ReceiptedIncludedCount int `json:"receipted_included_count"`
	// ReadyMs is nil if too few readings were ever available, ObservedMs without a final
	// outcome, and WithheldMs if the total was never read as withheld provisionally.
	ReadyMs    *int64 `json:"ready_ms"`
	ObservedMs *int64 `json:"observed_ms"`
	WithheldMs *int64 `json:"withheld_ms"`
	// IsUntested means that the provisional outcome had the reason untested.
	IsUntested bool `json:"untested,omitempty"`
	// These are the advisory fields of a provisional total, as they were last read.
	NoSupplyCount  int  `json:"no_supply_count,omitempty"`
	IsSupplyOutage bool `json:"supply_outage,omitempty"`
	// AckHistogram counts acks by latency in ms, rounded up to 2 significant digits.
	AckHistogram map[int64]int `json:"ack_histogram"`
	Violations   []Violation   `json:"violations,omitempty"`
}

// Figures summarizes a set of totals. Latencies cover the eligible ones.
type Figures struct {
	Published int `json:"published"`
	Withheld  int `json:"withheld"`
	Pending   int `json:"pending"`
	Eligible  int `json:"eligible"`
	// SupplyOutages counts the withheld totals that read supply_outage.
	SupplyOutages int `json:"supply_outages,omitempty"`
	// PublishedLate counts the published totals that were withheld first.
	PublishedLate int `json:"published_late"`
	// IncludedFraction is included over enrolled meters in published totals.
	IncludedFraction float64 `json:"included_fraction"`
	// LiveIncludedFraction is the included share of the readings that were
	// available by the cutoff, in published totals.
	LiveIncludedFraction float64 `json:"live_included_fraction"`
	OnTimeFraction       float64 `json:"on_time_fraction"`
	PublishP50Ms         int64   `json:"publish_p50_ms"`
	PublishP99Ms         int64   `json:"publish_p99_ms"`
	PublishMaxMs         int64   `json:"publish_max_ms"`
	AddedP50Ms           int64   `json:"added_p50_ms"`
	AddedP99Ms           int64   `json:"added_p99_ms"`
	AddedMaxMs           int64   `json:"added_max_ms"`
	AckP50Ms             int64   `json:"ack_p50_ms"`
	AckP99Ms             int64   `json:"ack_p99_ms"`
	ReportsAcked         int     `json:"reports_acked"`
}

// Summary is the content of SummaryFile.
type Summary struct {
	Scheme     string `json:"scheme"`
	Violations int    `json:"violations"`
	Meters     int    `json:"meters"`
	// UncheckedNeighborhoods counts those whose host's record was not given.
	UncheckedNeighborhoods int `json:"unchecked_neighborhoods"`
	Figures
	WithheldReasons map[string]int `json:"withheld_reasons"`
	Usage
	FogCPUUsPerReport      float64 `json:"fog_cpu_us_per_report"`
	SimulatorBytesPerMeter int64   `json:"simulator_bytes_per_meter"`
	// FaultedReplica covers the totals with a fault on a fog replica between
	// their close and their deadline.
	FaultedReplica Figures   `json:"faulted_replica"`
	Intervals      []Figures `json:"intervals"`
	// FirstViolations holds at most 100 of the violations.
	FirstViolations []Violation `json:"first_violations,omitempty"`
}
