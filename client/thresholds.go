package client

import (
	"context"
	"time"
)

// ListThresholds returns those of every neighborhood, with the limits of at least the
// intervals from the time from on. The zero time stands for the latest closed interval.
func (c *Client) ListThresholds(ctx context.Context, from time.Time) ([]Thresholds, error) {
	r := request{path: "/v1/thresholds", parameters: Query{From: from}.encode()}
	result, err := getJSON[page[Thresholds]](ctx, c, r, retryTimeout)
	return result.Rows, err
}

// Thresholds are the times and limits that apply to the totals of one neighborhood.
type Thresholds struct {
	Neighborhood string `json:"neighborhood"`
	// CutoffMs and DeadlineMs are the current ones of the neighborhood's mesh.
	CutoffMs   float64 `json:"cutoff_ms"`
	DeadlineMs float64 `json:"deadline_ms"`
	// Limits is in order of time.
	Limits []Limits `json:"limits"`
}

// Limits are a neighborhood's privacy floor from Start until the next entry.
type Limits struct {
	Start              time.Time `json:"start"`
	MinIncluded        int       `json:"min_included"`
	MaxMissingPermille int       `json:"max_missing_permille"`
}
