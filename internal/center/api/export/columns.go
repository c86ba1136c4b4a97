package export

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"fogsum.example/fogsum/client"
)

type cellKind int

const (
	// cellText may contain any text that a user chose, and must be escaped.
	cellText cellKind = iota
	cellNumber
	// cellToken is a time, a boolean, an enumerated name or a hexadecimal string.
	cellToken
)

// column is a column of the CSV and table formats.
type column[Row any] struct {
	name string
	kind cellKind
	// csvOnly is set for columns that would make the table too wide to read.
	csvOnly bool
	// appendCell appends nothing for a missing value.
	appendCell func(dst []byte, row *Row) []byte
}

var totalColumns = []column[client.Total]{
	{"neighborhood", cellText, false, func(b []byte, t *client.Total) []byte { return append(b, t.Neighborhood...) }},
	{"feeder", cellText, false, func(b []byte, t *client.Total) []byte { return append(b, t.Feeder...) }},
	{"interval", cellNumber, true, func(b []byte, t *client.Total) []byte { return appendInteger(b, &t.Interval) }},
	{"interval_start", cellToken, false, func(b []byte, t *client.Total) []byte { return appendTime(b, t.Start) }},
	{"interval_end", cellToken, true, func(b []byte, t *client.Total) []byte { return appendTime(b, t.End) }},
	{"status", cellToken, false, func(b []byte, t *client.Total) []byte { return append(b, t.Status...) }},
	{"reason", cellToken, false, func(b []byte, t *client.Total) []byte { return append(b, t.Reason...) }},
	{"total_wh", cellNumber, false, func(b []byte, t *client.Total) []byte { return appendInteger(b, t.TotalWh) }},
	{"included_count", cellNumber, false, func(b []byte, t *client.Total) []byte {
		return appendInteger(b, &t.IncludedCount)
	}},
	{"reported_count", cellNumber, true, func(b []byte, t *client.Total) []byte {
		return appendInteger(b, t.ReportedCount)
	}},
	{"enrolled_count", cellNumber, false, func(b []byte, t *client.Total) []byte {
		return appendInteger(b, &t.EnrolledCount)
	}},
	{"settled_at", cellToken, true, func(b []byte, t *client.Total) []byte { return appendTime(b, t.SettledAt) }},
	{"included_hash", cellToken, true, func(b []byte, t *client.Total) []byte { return append(b, t.IncludedHash...) }},
	{"signature", cellToken, true, func(b []byte, t *client.Total) []byte { return append(b, t.Signature...) }},
}

var rollupColumns = []column[client.Rollup]{
	{"neighborhood", cellText, false, func(b []byte, r *client.Rollup) []byte { return append(b, r.Neighborhood...) }},
	{"feeder", cellText, false, func(b []byte, r *client.Rollup) []byte { return append(b, r.Feeder...) }},
	{"period_start", cellToken, false, func(b []byte, r *client.Rollup) []byte { return appendTime(b, r.Start) }},
	{"period_end", cellToken, true, func(b []byte, r *client.Rollup) []byte { return appendTime(b, r.End) }},
	{"interval_count", cellNumber, true, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.IntervalCount)
	}},
	{"complete", cellToken, false, func(b []byte, r *client.Rollup) []byte {
		return strconv.AppendBool(b, r.Complete)
	}},
	{"total_wh", cellNumber, true, func(b []byte, r *client.Rollup) []byte { return appendInteger(b, r.TotalWh) }},
	{"published_wh", cellNumber, false, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, r.PublishedWh)
	}},
	{"expected_count", cellNumber, false, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.ExpectedCount)
	}},
	{"published_count", cellNumber, true, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.PublishedCount)
	}},
	{"withheld_count", cellNumber, false, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.WithheldCount)
	}},
	{"pending_count", cellNumber, false, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.PendingCount)
	}},
	{"included_count", cellNumber, false, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.IncludedCount)
	}},
	{"enrolled_count", cellNumber, false, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.EnrolledCount)
	}},
	{"missing", cellText, true, func(b []byte, r *client.Rollup) []byte {
		return appendGaps(b, r.Missing, len(r.Missing))
	}},
}

// maxGapsInTable keeps a row of the table short. The other formats list every gap.
const maxGapsInTable = 2

var rollupTableColumns = slices.Concat(rollupColumns, []column[client.Rollup]{
	{"missing", cellText, false, func(b []byte, r *client.Rollup) []byte {
		return appendGaps(b, r.Missing, maxGapsInTable)
	}},
})

func appendInteger[Integer int | int64 | uint32](dst []byte, value *Integer) []byte {
	if value == nil {
		return dst
	}
	return strconv.AppendInt(dst, int64(*value), 10)
}

func appendTime(dst []byte, instant time.Time) []byte {
	if instant.IsZero() {
		return dst
	}
	return instant.AppendFormat(dst, time.RFC3339Nano)
}

func appendGaps(dst []byte, gaps []client.Gap, limit int) []byte {
	for index, gap := range gaps {
		if index > 0 {
			dst = append(dst, "; "...)
		}
		if index == limit {
			return fmt.Appendf(dst, "and %d more", len(gaps)-limit)
		}
		dst = fmt.Appendf(dst, "%s %s/%s %s (%s)",
			gap.Neighborhood, appendTime(nil, gap.Start), appendTime(nil, gap.End), gap.Status, gap.Reason)
	}
	return dst
}
