package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Query selects totals. The zero Query selects the latest closed interval of
// every neighborhood.
type Query struct {
	// Neighborhoods (IDs or names), Feeders and Substations select the union of
	// their totals.
	Neighborhoods, Feeders, Substations []string
	// From and To select the intervals that overlap [From, To). Without To, the
	// range ends with the latest closed interval. Without From, it has one interval.
	From, To time.Time
	// Included requests Total.Included and Total.MissingMeters, which need the scope "meters".
	Included bool
	// Provisional makes a total that is below the privacy floor, and may still be published,
	// withheld with Final false. Otherwise it is pending, with the reason below_floor.
	Provisional bool
	// PageSize is the number of rows in a response. Zero is the server's default.
	PageSize int

	// Period (interval, hour, day or month), GroupBy (neighborhood, feeder, substation or
	// fleet) and TimeZone (an IANA name) apply to roll-ups, whose range is extended
	// to whole periods. TimeZone also applies to an export in the format espi.
	// The defaults are interval, neighborhood and UTC.
	Period, GroupBy, TimeZone string
	// Subtotals (phase or tariff_class) splits each roll-up into one for each label.
	Subtotals string
	// OmitMissing leaves Rollup.Missing nil. The counts remain, and a year of a fleet may have millions of gaps.
	OmitMissing bool
}

func (q Query) encode() url.Values {
	parameters := url.Values{"neighborhood": q.Neighborhoods, "feeder": q.Feeders, "substation": q.Substations}
	for name, instant := range map[string]time.Time{"from": q.From, "to": q.To} {
		if !instant.IsZero() {
			parameters.Set(name, instant.UTC().Format(time.RFC3339Nano))
		}
	}
	for name, value := range map[string]string{
		"period": q.Period, "group_by": q.GroupBy, "time_zone": q.TimeZone, "subtotals": q.Subtotals,
	} {
		if value != "" {
			parameters.Set(name, value)
		}
	}
	if q.Included {
		parameters.Set("included", "true")
	}
	if q.OmitMissing {
		parameters.Set("missing", "false")
	}
	if q.Provisional {
		parameters.Set("provisional", "true")
	}
	if q.PageSize != 0 {
		parameters.Set("limit", strconv.Itoa(q.PageSize))
	}
	return parameters
}

// ListTotals iterates over one row for each selected neighborhood and interval,
// pending ones too, in order of time. An error is the last element.
func (c *Client) ListTotals(ctx context.Context, query Query) iter.Seq2[Total, error] {
	return func(yield func(Total, error) bool) {
		for total, err := range listRows[Total](ctx, c, "/v1/totals", query) {
			if err == nil {
				err = c.verifyTotals(total)
			}
			if err != nil {
				yield(Total{}, err)
				return
			}
			if !yield(total, nil) {
				return
			}
		}
	}
}

// ListRollups iterates over one row for each selected group and period, in order
// of time. An error is the last element.
func (c *Client) ListRollups(ctx context.Context, query Query) iter.Seq2[Rollup, error] {
	return listRows[Rollup](ctx, c, "/v1/rollups", query)
}

// page is the body of every response that is a list.
type page[Row any] struct {
	Rows       []Row  `json:"rows"`
	NextCursor string `json:"next_cursor"`
}

func listRows[Row any](ctx context.Context, c *Client, path string, query Query) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for parameters := query.encode(); ; {
			current, err := getJSON[page[Row]](ctx, c, request{path: path, parameters: parameters}, retryTimeout)
			if err != nil {
				yield(*new(Row), err)
				return
			}
			for _, row := range current.Rows {
				if !yield(row, nil) {
					return
				}
			}
			if current.NextCursor == "" {
				return
			}
			parameters.Set("cursor", current.NextCursor)
		}
	}
}

// ExportTotals streams the selected totals to output in a format: table, csv,
// jsonl, parquet or espi. After an error, the output is incomplete.
func (c *Client) ExportTotals(ctx context.Context, query Query, format string, output io.Writer) error {
	return c.export(ctx, "/v1/totals", query, format, output)
}

// ExportRollups is like ExportTotals, for roll-ups. It does not support espi.
func (c *Client) ExportRollups(ctx context.Context, query Query, format string, output io.Writer) error {
	return c.export(ctx, "/v1/rollups", query, format, output)
}

func (c *Client) export(ctx context.Context, path string, query Query, format string, output io.Writer) error {
	query.PageSize = 0
	parameters := query.encode()
	parameters.Set("format", format)
	response, err := retry(ctx, retryTimeout, func() (*http.Response, error) {
		return c.sendRequest(ctx, request{path: path, parameters: parameters})
	})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if byteCount, err := io.Copy(output, response.Body); err != nil {
		return fmt.Errorf("export is incomplete after %d bytes: %w", byteCount, err)
	}
	return nil
}

// ListNeighborhoods returns the directory of neighborhoods.
func (c *Client) ListNeighborhoods(ctx context.Context) ([]Neighborhood, error) {
	result, err := getJSON[page[Neighborhood]](ctx, c, request{path: "/v1/neighborhoods"}, retryTimeout)
	return result.Rows, err
}

// ListFogNodes returns the state of the fog nodes. It needs the scope "health".
func (c *Client) ListFogNodes(ctx context.Context) ([]FogNode, error) {
	result, err := getJSON[page[FogNode]](ctx, c, request{path: "/v1/fog-nodes"}, retryTimeout)
	return result.Rows, err
}

// ListOverdue returns the neighborhoods that have totals pending past their deadline.
func (c *Client) ListOverdue(ctx context.Context) ([]Overdue, error) {
	result, err := getJSON[page[Overdue]](ctx, c, request{path: "/v1/overdue"}, retryTimeout)
	return result.Rows, err
}

// ListProvisional returns the neighborhoods that have provisional totals, of any interval.
func (c *Client) ListProvisional(ctx context.Context) ([]Overdue, error) {
	result, err := getJSON[page[Overdue]](ctx, c, request{path: "/v1/provisional"}, retryTimeout)
	return result.Rows, err
}

// ListFindings returns up to 100 findings of each kind. It needs the scope "health".
func (c *Client) ListFindings(ctx context.Context) ([]Finding, error) {
	result, err := getJSON[page[Finding]](ctx, c, request{path: "/v1/findings"}, retryTimeout)
	return result.Rows, err
}

// GetInfo describes the deployment. It accepts a token of any scope.
func (c *Client) GetInfo(ctx context.Context) (Info, error) {
	return getJSON[Info](ctx, c, request{path: "/v1/info"}, retryTimeout)
}
