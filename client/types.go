package client

import (
	"time"

	"fogsum.example/fogsum/internal/platform/failover"
)

// The values of Total.Status. Published is final. So is withheld, unless Query.Provisional is set.
const (
	StatusPublished = "published"
	StatusWithheld  = "withheld"
	StatusPending   = "pending"
)

// StatusUnenrolled is the status of a Gap before a neighborhood's first interval,
// or after its last.
const StatusUnenrolled = "unenrolled"

// Total is the state of one neighborhood in one interval.
type Total struct {
	// Neighborhood is the permanent ID, which a rename does not change.
	Neighborhood string `json:"neighborhood" parquet:"neighborhood,dict"`
	// Feeder is the neighborhood's feeder in this interval. It is not signed.
	Feeder string `json:"feeder" parquet:"feeder,dict"`
	// Interval counts intervals since the Unix epoch, and covers [Start, End).
	Interval uint32    `json:"interval" parquet:"interval"`
	Start    time.Time `json:"interval_start" parquet:"interval_start,timestamp(microsecond)"`
	End      time.Time `json:"interval_end" parquet:"interval_end,timestamp(microsecond)"`
	Status   string    `json:"status" parquet:"status,dict"`
	// Reason says why the total is withheld or pending.
	Reason string `json:"reason" parquet:"reason,optional,dict"`
	// TotalWh is the net energy of the included meters, negative for a net
	// export. It is nil unless the total is published.
	TotalWh *int64 `json:"total_wh" parquet:"total_wh"`
	// IncludedCount is the number of readings in TotalWh.
	IncludedCount int `json:"included_count" parquet:"included_count"`
	// ReportedCount is the number of meters that reported in time, or so far if the
	// total is provisional. It is nil while the total is pending.
	ReportedCount *int `json:"reported_count" parquet:"reported_count"`
	EnrolledCount int  `json:"enrolled_count" parquet:"enrolled_count"`
	// SettledAt is the time at which the row became final, by the center's clock. It
	// is not signed, and is zero until then.
	SettledAt time.Time `json:"settled_at,omitzero" parquet:"settled_at,optional,timestamp(microsecond)"`
	// IncludedHash and Signature are hexadecimal.
	IncludedHash string `json:"included_hash" parquet:"included_hash,optional"`
	Signature    string `json:"signature" parquet:"signature,optional"`
	// Included lists the IDs of the included meters, and IncludedSalt links it to
	// IncludedHash. Both are present on request, if the total is published.
	Included     []string `json:"included,omitempty" parquet:"included,optional,list"`
	IncludedSalt string   `json:"included_salt,omitempty" parquet:"included_salt,optional"`
	// MissingMeters lists the enrolled meters that did not report. It comes with
	// the same request, also for a withheld total, and is not signed.
	MissingMeters []string `json:"missing_meters,omitempty" parquet:"missing_meters,optional,list"`
	// Name and Substation are those of this interval. They are not signed.
	Name       string `json:"name" parquet:"name,dict"`
	Substation string `json:"substation" parquet:"substation,dict"`
	// CoveragePercent is IncludedCount as a percentage of EnrolledCount, rounded down.
	CoveragePercent float64 `json:"coverage_percent" parquet:"coverage_percent"`
	// Final reports whether the row is signed, and will never change.
	Final bool `json:"final" parquet:"final"`
	// Closing reports whether this is the last interval of a closed neighborhood. It is not signed.
	Closing bool `json:"closing" parquet:"closing"`
	// Subtotals splits a published total by SubtotalsBy, in ascending order of label. These four fields are empty
	// unless the neighborhood has labels.
	Subtotals   []Subtotal `json:"subtotals,omitempty" parquet:"subtotals,optional,list"`
	SubtotalsBy string     `json:"subtotals_by,omitempty" parquet:"subtotals_by,optional,dict"`
	// SubtotalsReason is "dropout" if one label had too few readings, so that only the total was released.
	SubtotalsReason string `json:"subtotals_reason,omitempty" parquet:"subtotals_reason,optional,dict"`
	// SubtotalsSignature is hexadecimal, and covers these fields and those of Signature.
	SubtotalsSignature string `json:"subtotals_signature,omitempty" parquet:"subtotals_signature,optional"`
	// TotalVarh is the net reactive energy of the included meters, positive for an inductive load. These three fields
	// are empty unless the total is published and its neighborhood has reactive energy.
	TotalVarh *int64 `json:"total_varh,omitzero" parquet:"total_varh"`
	// PowerFactor is |TotalWh| / sqrt(TotalWh² + TotalVarh²), to four decimals. It is nil if both are 0.
	PowerFactor *float64 `json:"power_factor,omitzero" parquet:"power_factor"`
	// ReactiveSignature is hexadecimal, and covers TotalVarh and the fields of Signature.
	ReactiveSignature string `json:"reactive_signature,omitempty" parquet:"reactive_signature,optional"`
	// NoSupplyCount is the number of missing meters that have stated a loss of supply, and have no reading.
	// SupplyOutage means that they alone put the total below its floor, so that waiting will not help. Both are
	// advisory and not signed, and are zero unless the total is provisional.
	NoSupplyCount int  `json:"no_supply_count,omitzero" parquet:"no_supply_count,optional"`
	SupplyOutage  bool `json:"supply_outage,omitzero" parquet:"supply_outage,optional"`
}

// IsProvisional reports whether t is withheld, and may still be published. It is false
// for a withheld row of an export that predates the field Final.
func (t *Total) IsProvisional() bool {
	return t.Status == StatusWithheld && !t.Final && t.Signature == ""
}

// Rollup is the sum of the published totals of a group of neighborhoods over a
// period. It never estimates: Missing lists everything that the sum lacks.
type Rollup struct {
	// Neighborhood is empty unless the group is one neighborhood. Feeder is empty
	// if the group is a substation or the fleet.
	Neighborhood string `json:"neighborhood" parquet:"neighborhood,dict"`
	Feeder       string `json:"feeder" parquet:"feeder,dict"`
	// Start and End have the offsets of the requested time zone.
	Start time.Time `json:"period_start" parquet:"period_start,timestamp(microsecond)"`
	End   time.Time `json:"period_end" parquet:"period_end,timestamp(microsecond)"`
	// IntervalCount is the number of intervals in the period.
	IntervalCount int `json:"interval_count" parquet:"interval_count"`
	// Complete reports whether every total is published, so that Missing is empty, and no neighborhood
	// can still join the group in the period. Those totals may still lack meters: see CoveragePercent.
	Complete bool `json:"complete" parquet:"complete"`
	// TotalWh is nil unless the roll-up is complete.
	TotalWh *int64 `json:"total_wh" parquet:"total_wh"`
	// PublishedWh is the sum of the published totals, or nil if there is none.
	PublishedWh *int64 `json:"published_wh" parquet:"published_wh"`
	// ExpectedCount is the number of totals in the period since each
	// neighborhood's first interval. The next three counts add up to it.
	ExpectedCount  int64 `json:"expected_count" parquet:"expected_count"`
	PublishedCount int64 `json:"published_count" parquet:"published_count"`
	WithheldCount  int64 `json:"withheld_count" parquet:"withheld_count"`
	PendingCount   int64 `json:"pending_count" parquet:"pending_count"`
	// IncludedCount and EnrolledCount are summed over the published totals. Their
	// difference is the number of readings that those totals lack.
	IncludedCount int64 `json:"included_count" parquet:"included_count"`
	EnrolledCount int64 `json:"enrolled_count" parquet:"enrolled_count"`
	Missing       []Gap `json:"missing" parquet:"missing,list"`
	// Name is set with Neighborhood. Substation is empty if the group is a feeder
	// or the fleet. A neighborhood's roll-up has the last values of its period.
	Name       string `json:"name" parquet:"name,dict"`
	Substation string `json:"substation" parquet:"substation,dict"`
	// CoveragePercent is the percentage of the period's readings that PublishedWh
	// contains, rounded down. Those of withheld and pending totals count as missing.
	CoveragePercent float64 `json:"coverage_percent" parquet:"coverage_percent"`
	// ProvisionalCount is the part of WithheldCount that may still be published.
	ProvisionalCount int64 `json:"provisional_count" parquet:"provisional_count"`
	// Final reports whether every total of the period is final, and no neighborhood can still join
	// the group in it, so that the sums will not change.
	Final bool `json:"final" parquet:"final"`
	// With Query.Subtotals, a group has a row for each Label, and a row without one for the UnsplitCount published
	// totals that lack those subtotals. The sums, IncludedCount and EnrolledCount are then the row's own, and add up
	// to the group's. A label's CoveragePercent is that of all labels together.
	Label        string `json:"label" parquet:"label,dict"`
	UnsplitCount int64  `json:"unsplit_count" parquet:"unsplit_count"`
	// ReactiveCount is the number of published totals that have reactive energy, and PublishedVarh is their sum.
	// PowerFactor is that of those totals alone. TotalVarh is nil unless the roll-up is complete, and each of its
	// totals has reactive energy. All four are empty with Query.Subtotals, because no label has reactive energy.
	ReactiveCount int64    `json:"reactive_count,omitzero" parquet:"reactive_count"`
	TotalVarh     *int64   `json:"total_varh,omitzero" parquet:"total_varh"`
	PublishedVarh *int64   `json:"published_varh,omitzero" parquet:"published_varh"`
	PowerFactor   *float64 `json:"power_factor,omitzero" parquet:"power_factor"`
	// AverageKW is PublishedWh over the duration of the intervals that have a published total. PeakKW and MinKW are
	// the highest and the lowest mean power of one such interval. Like PublishedWh, they omit each total that is not
	// published, and are nil if none is.
	AverageKW *float64 `json:"average_kw" parquet:"average_kw"`
	PeakKW    *float64 `json:"peak_kw" parquet:"peak_kw"`
	MinKW     *float64 `json:"min_kw" parquet:"min_kw"`
	// PeakStart begins the first interval with PeakKW, and PeakCoveragePercent is the coverage of that interval.
	PeakStart           time.Time `json:"peak_start,omitzero" parquet:"peak_start,optional,timestamp(microsecond)"`
	PeakCoveragePercent *float64  `json:"peak_coverage_percent" parquet:"peak_coverage_percent"`
}

// Gap is a run of consecutive totals of one neighborhood that a Rollup lacks.
type Gap struct {
	Neighborhood string    `json:"neighborhood" parquet:"neighborhood,dict"`
	Start        time.Time `json:"start" parquet:"start,timestamp(microsecond)"`
	End          time.Time `json:"end" parquet:"end,timestamp(microsecond)"`
	Status       string    `json:"status" parquet:"status,dict"`
	Reason       string    `json:"reason" parquet:"reason,optional,dict"`
	// Final reports whether the gap will never be filled.
	Final bool `json:"final" parquet:"final"`
}

// Neighborhood is an entry of the directory.
type Neighborhood struct {
	ID string `json:"id"`
	// Name, Feeder and Substation are the current ones.
	Name       string `json:"name"`
	Feeder     string `json:"feeder"`
	Substation string `json:"substation"`
	// FirstIntervalStart is zero if the neighborhood has no roster.
	FirstIntervalStart time.Time `json:"first_interval_start,omitzero"`
	// LastIntervalEnd is zero unless the neighborhood is closed, or scheduled to close.
	LastIntervalEnd time.Time `json:"last_interval_end,omitzero"`
	// Sites lists the past, current and scheduled sites, in order of time.
	Sites []Site `json:"sites"`
	// Closures lists the times for which the neighborhood was closed, before it opened again.
	Closures []Closure `json:"closures,omitempty"`
}

// Closure is a time in which a neighborhood has no rows.
type Closure struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Site is a neighborhood's name, feeder and substation from Start on.
type Site struct {
	// Start is zero for the first site.
	Start      time.Time `json:"start,omitzero"`
	Name       string    `json:"name"`
	Feeder     string    `json:"feeder"`
	Substation string    `json:"substation"`
}

// Overdue describes a neighborhood's totals that are pending past their deadline, or those that are provisional.
type Overdue struct {
	Neighborhood  string    `json:"neighborhood"`
	IntervalCount int       `json:"interval_count"`
	OldestStart   time.Time `json:"oldest_interval_start"`
	// Reason is that of the oldest interval.
	Reason string `json:"reason"`
}

// Finding is a current condition that needs an operator's attention.
type Finding struct {
	Kind string `json:"kind"`
	// Subject is the ID of a neighborhood, or the name of a node or substation.
	Subject string `json:"subject"`
	Detail  string `json:"detail"`
	Remedy  string `json:"remedy"`
	// Meters is present only if the token has the scope "meters".
	Meters []string `json:"meters,omitempty"`
	// KindCount is the number of findings of this kind, including unlisted ones.
	KindCount int `json:"kind_count"`
	// KindMeterCount is the number of meters that all those findings name.
	KindMeterCount int `json:"kind_meter_count"`
}

// FogNode is the center's record of a fog node.
type FogNode struct {
	Node          uint32 `json:"node"`
	Name          string `json:"name"`
	FailureDomain string `json:"failure_domain"`
	// State is serving, degraded, down, idle, unregistered or unknown.
	State string `json:"state"`
	// Neighborhoods lists those of which the node is a replica.
	Neighborhoods []string `json:"neighborhoods"`
	// MemberCount and LeaderCount are the numbers of neighborhoods whose current
	// records the node has, and that it leads.
	MemberCount int    `json:"member_count"`
	LeaderCount int    `json:"leader_count"`
	Version     string `json:"version"`
	// LastContact is the last request to any center node, or zero if it is unknown.
	LastContact time.Time `json:"last_contact,omitzero"`
}

// The values of Info.Features.
const (
	FeatureSubtotals = "subtotals"
	FeatureReactive  = "reactive"
)

// Info describes the deployment, the center's clock and the caller's token.
type Info struct {
	DeploymentID string    `json:"deployment_id"`
	Now          time.Time `json:"now"`
	IntervalMs   float64   `json:"interval_ms"`
	CutoffMs     float64   `json:"cutoff_ms"`
	DeadlineMs   float64   `json:"deadline_ms"`
	// LatestIntervalStart is the start of the latest closed interval.
	LatestIntervalStart time.Time `json:"latest_interval_start"`
	// FeedCursor is the position after every outcome that is settled now.
	FeedCursor string   `json:"feed_cursor"`
	Scopes     []string `json:"scopes"`
	// The retention has deleted the totals before TotalsFrom, and the meter lists before MeterListsFrom. Each is zero
	// until it has deleted any.
	TotalsFrom     time.Time `json:"totals_from,omitzero"`
	MeterListsFrom time.Time `json:"meter_lists_from,omitzero"`
	// Features has FeatureSubtotals and FeatureReactive if a recent, current or scheduled roster asks for them.
	Features []string `json:"features,omitempty"`
	// Reasons maps each value of Total.Reason to an explanation.
	Reasons map[string]string `json:"reasons"`
	// Remedies maps each value of Total.Reason to what an operator can do.
	Remedies map[string]string `json:"remedies"`
}

// Error is a response with a status other than 200. Its fields are StatusCode, Message
// and Code, a stable name such as invalid_parameter or cursor_expired.
type Error = failover.Error
