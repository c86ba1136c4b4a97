package client

import "time"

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
