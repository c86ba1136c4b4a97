package client

import (
	"context"
	"net/url"
	"time"
)

// FindMeter returns the meter with exactly this ID. It needs the scope "meters". The error
// is an *Error with the code not_found if the meter has never been enrolled.
func (c *Client) FindMeter(ctx context.Context, id string) (Meter, error) {
	return getJSON[Meter](ctx, c, request{path: "/v1/meter", parameters: url.Values{"id": {id}}}, retryTimeout)
}

// Meter is the state and the recent history of one meter.
type Meter struct {
	ID string `json:"id"`
	// State is scheduled, enrolled, reporting, silent, quarantined or retired.
	State string `json:"state"`
	// Remedy is empty unless the meter needs an operator's attention.
	Remedy string `json:"remedy"`
	// Neighborhood is the current one, or else the last or the first.
	Neighborhood string `json:"neighborhood"`
	// LastReportStart is the start of the last interval that counts a report of the
	// meter, or zero. MissedCount is the number of later totals that lack its report.
	LastReportStart time.Time `json:"last_report_start,omitzero"`
	MissedCount     int       `json:"missed_count"`
	// Enrollments and RecentTotals are in order of time.
	Enrollments  []Enrollment `json:"enrollments"`
	RecentTotals []MeterTotal `json:"recent_totals"`
}

// Enrollment is a past, current or scheduled period of a meter in one neighborhood.
type Enrollment struct {
	Neighborhood string    `json:"neighborhood"`
	Start        time.Time `json:"start"`
	// End is zero if no end is scheduled.
	End time.Time `json:"end,omitzero"`
}

// MeterTotal is a total for which a meter was enrolled.
type MeterTotal struct {
	Neighborhood string    `json:"neighborhood"`
	Start        time.Time `json:"interval_start"`
	Status       string    `json:"status"`
	Reason       string    `json:"reason"`
	Final        bool      `json:"final"`
	// Participation is included, reported (to a total that is not published), missing
	// or unknown.
	Participation string `json:"participation"`
}
