package client

import (
	"context"
	"time"
)

// The values of FeederLoad.State. A feeder has the first that holds for any interval of the range.
const (
	// FeederOverloaded means that the published totals exceed the rating.
	FeederOverloaded = "overloaded"
	// FeederIncomplete means that a total is withheld or pending, so the load is unknown.
	FeederIncomplete = "incomplete"
	// FeederHigh begins at 80% of the rating.
	FeederHigh    = "high"
	FeederNormal  = "normal"
	FeederUnrated = "unrated"
)

// ListFeederLoads returns the feeders that have a neighborhood in [from, to), the most urgent first. Without to, the
// range ends with the latest interval whose deadline has passed. Without from, it has one interval.
func (c *Client) ListFeederLoads(ctx context.Context, from, to time.Time) ([]FeederLoad, error) {
	r := request{path: "/v1/feeders", parameters: Query{From: from, To: to}.encode()}
	result, err := getJSON[page[FeederLoad]](ctx, c, r, retryTimeout)
	return result.Rows, err
}

// FeederLoad is the highest load of a feeder in a range, against the rating of that time.
type FeederLoad struct {
	// Feeder is its name in the last interval of the range.
	Feeder string `json:"feeder"`
	State  string `json:"state"`
	// Start begins the interval with the highest loading, which the next four fields describe. An incomplete interval
	// counts only from 80% of the rating on. If none counts, they are empty, but for the last RatingKW.
	Start time.Time `json:"interval_start,omitzero"`
	// LoadKW is negative for a net export, and LoadingPercent is its magnitude against RatingKW.
	LoadKW          *float64 `json:"load_kw"`
	RatingKW        *float64 `json:"rating_kw"`
	LoadingPercent  *float64 `json:"loading_percent"`
	CoveragePercent *float64 `json:"coverage_percent"`
	// Of the IntervalCount intervals in which it has a neighborhood, OverloadedCount exceed its rating, and
	// IncompleteCount lack a total.
	IntervalCount   int `json:"interval_count"`
	OverloadedCount int `json:"overloaded_count"`
	IncompleteCount int `json:"incomplete_count"`
}
