package client

import (
	"context"
	"time"
)

// ListCollectors returns the collectors that have a recent measurement. It needs the scope "health".
func (c *Client) ListCollectors(ctx context.Context) ([]Collector, error) {
	result, err := getJSON[page[Collector]](ctx, c, request{path: "/v1/collectors"}, retryTimeout)
	return result.Rows, err
}

// Collector is what the leader of a mesh has measured for the meters behind one address prefix.
type Collector struct {
	Mesh string `json:"mesh"`
	// Prefix is empty if no collector of the mesh is known.
	Prefix string `json:"prefix"`
	// State is on_time, close (to the deadline), withheld or late.
	State string `json:"state"`
	// Start is that of the latest interval, which the next five fields describe.
	Start      time.Time `json:"interval_start"`
	MeterCount int       `json:"meter_count"`
	// ReportCount reports arrived, at up to ReportsPerSecond. Both are zero if the interval was not measured.
	ReportCount      int     `json:"report_count"`
	ReportsPerSecond float32 `json:"reports_per_second"`
	// Limited reports whether the link was at its capacity. Otherwise ReportsPerSecond is only the demand.
	Limited     bool `json:"limited"`
	RoundTripMs int  `json:"round_trip_ms"`
	// Of the last IntervalCount intervals, LateCount missed the deadline, and the slowest
	// took CompletionMs from its close to its last total.
	IntervalCount int `json:"interval_count"`
	LateCount     int `json:"late_count"`
	CompletionMs  int `json:"completion_ms"`
	DeadlineMs    int `json:"deadline_ms"`
	// WithheldCount of those intervals have a provisional total.
	WithheldCount int `json:"withheld_count"`
}
