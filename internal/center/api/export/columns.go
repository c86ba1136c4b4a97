package export

import (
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
	// appendCell appends nothing for a missing value.
	appendCell func(dst []byte, row *Row) []byte
}

var totalColumns = slices.Concat([]column[client.Total]{
	{"neighborhood", cellText, func(b []byte, t *client.Total) []byte { return append(b, t.Neighborhood...) }},
	{"feeder", cellText, func(b []byte, t *client.Total) []byte { return append(b, t.Feeder...) }},
	{"interval", cellNumber, func(b []byte, t *client.Total) []byte { return appendInteger(b, &t.Interval) }},
	{"interval_start", cellToken, func(b []byte, t *client.Total) []byte { return appendTime(b, t.Start) }},
	{"interval_end", cellToken, func(b []byte, t *client.Total) []byte { return appendTime(b, t.End) }},
	{"status", cellToken, func(b []byte, t *client.Total) []byte { return append(b, t.Status...) }},
	{"reason", cellToken, func(b []byte, t *client.Total) []byte { return append(b, t.Reason...) }},
	{"total_wh", cellNumber, func(b []byte, t *client.Total) []byte { return appendInteger(b, t.TotalWh) }},
	{"included_count", cellNumber, func(b []byte, t *client.Total) []byte {
		return appendInteger(b, &t.IncludedCount)
	}},
	{"reported_count", cellNumber, func(b []byte, t *client.Total) []byte {
		return appendInteger(b, t.ReportedCount)
	}},
	{"enrolled_count", cellNumber, func(b []byte, t *client.Total) []byte {
		return appendInteger(b, &t.EnrolledCount)
	}},
	{"settled_at", cellToken, func(b []byte, t *client.Total) []byte { return appendSettledAt(b, t.SettledAt) }},
	{"included_hash", cellToken, func(b []byte, t *client.Total) []byte { return append(b, t.IncludedHash...) }},
	{"signature", cellToken, func(b []byte, t *client.Total) []byte { return append(b, t.Signature...) }},
	{"name", cellText, func(b []byte, t *client.Total) []byte { return append(b, t.Name...) }},
	{"substation", cellText, func(b []byte, t *client.Total) []byte { return append(b, t.Substation...) }},
	{"coverage_percent", cellNumber, func(b []byte, t *client.Total) []byte {
		return appendPercent(b, t.CoveragePercent)
	}},
	{"final", cellToken, func(b []byte, t *client.Total) []byte { return strconv.AppendBool(b, t.Final) }},
	{"closing", cellToken, func(b []byte, t *client.Total) []byte { return strconv.AppendBool(b, t.Closing) }},
}, listSubtotalColumns(), reactiveColumns, supplyColumns)

var rollupColumns = append([]column[client.Rollup]{
	{"neighborhood", cellText, func(b []byte, r *client.Rollup) []byte { return append(b, r.Neighborhood...) }},
	{"feeder", cellText, func(b []byte, r *client.Rollup) []byte { return append(b, r.Feeder...) }},
	{"period_start", cellToken, func(b []byte, r *client.Rollup) []byte { return appendTime(b, r.Start) }},
	{"period_end", cellToken, func(b []byte, r *client.Rollup) []byte { return appendTime(b, r.End) }},
	{"interval_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.IntervalCount)
	}},
	{"complete", cellToken, func(b []byte, r *client.Rollup) []byte {
		return strconv.AppendBool(b, r.Complete)
	}},
	{"total_wh", cellNumber, func(b []byte, r *client.Rollup) []byte { return appendInteger(b, r.TotalWh) }},
	{"published_wh", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, r.PublishedWh)
	}},
	{"expected_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.ExpectedCount)
	}},
	{"published_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.PublishedCount)
	}},
	{"withheld_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.WithheldCount)
	}},
	{"pending_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.PendingCount)
	}},
	{"included_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.IncludedCount)
	}},
	{"enrolled_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.EnrolledCount)
	}},
	{"missing", cellText, func(b []byte, r *client.Rollup) []byte {
		return appendGaps(b, r.Missing, len(r.Missing))
	}},
	{"name", cellText, func(b []byte, r *client.Rollup) []byte { return append(b, r.Name...) }},
	{"substation", cellText, func(b []byte, r *client.Rollup) []byte { return append(b, r.Substation...) }},
	{"coverage_percent", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendPercent(b, r.CoveragePercent)
	}},
	{"provisional_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.ProvisionalCount)
	}},
	{"final", cellToken, func(b []byte, r *client.Rollup) []byte { return strconv.AppendBool(b, r.Final) }},
	{"label", cellText, func(b []byte, r *client.Rollup) []byte { return append(b, r.Label...) }},
	{"unsplit_count", cellNumber, func(b []byte, r *client.Rollup) []byte { return appendInteger(b, &r.UnsplitCount) }},
	{"reactive_count", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, &r.ReactiveCount)
	}},
	{"total_varh", cellNumber, func(b []byte, r *client.Rollup) []byte { return appendInteger(b, r.TotalVarh) }},
	{"published_varh", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendInteger(b, r.PublishedVarh)
	}},
	{"power_factor", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendPowerFactor(b, r.PowerFactor)
	}},
}, loadColumns...)

// maxGapsInTable keeps a row of the table short. The other formats list every gap.
const maxGapsInTable = 2

// A table has fewer columns, so that it fits a terminal.
var (
	totalTableColumns = append(selectColumns(totalColumns, "name", "feeder", "interval_start", "status", "reason",
		"total_wh", "total_varh", "power_factor", "included_count", "enrolled_count", "coverage_percent", "final",
		"no_supply_count", "supply_outage"),
		column[client.Total]{"subtotals", cellText, appendSubtotalSummary})
	rollupTableColumns = slices.Concat(
		selectColumns(rollupColumns, "name", "feeder", "substation", "period_start", "label", "published_wh",
			"published_varh", "power_factor", "coverage_percent"),
		loadTableColumns, selectColumns(rollupColumns, "expected_count", "withheld_count", "pending_count", "final"),
		[]column[client.Rollup]{{"missing", cellText, func(b []byte, r *client.Rollup) []byte {
			return appendGaps(b, r.Missing, maxGapsInTable)
		}}})
)

func selectColumns[Row any](columns []column[Row], names ...string) (selected []column[Row]) {
	for _, name := range names {
		index := slices.IndexFunc(columns, func(c column[Row]) bool { return c.name == name })
		selected = append(selected, columns[index])
	}
	return selected
}

func appendPercent(dst []byte, percent float64) []byte {
	return strconv.AppendFloat(dst, percent, 'f', 2, 64)
}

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

// appendSettledAt keeps trailing zeros, because pandas refuses a column whose times have several formats.
func appendSettledAt(dst []byte, instant time.Time) []byte {
	if instant.IsZero() {
		return dst
	}
	return instant.AppendFormat(dst, "2006-01-02T15:04:05.000Z07:00")
}

// formattedTime caches the text of a time, because consecutive gaps mostly have the same interval.
type formattedTime struct {
	instant time.Time
	text    string
}

func (f *formattedTime) format(instant time.Time) string {
	if !instant.Equal(f.instant) {
		f.instant, f.text = instant, string(appendTime(nil, instant))
	}
	return f.text
}

func appendGaps(dst []byte, gaps []client.Gap, limit int) []byte {
	var start, end formattedTime
	for index := range gaps {
		gap := &gaps[index]
		if index > 0 {
			dst = append(dst, "; "...)
		}
		if index == limit {
			return append(dst, "and more"...)
		}
		dst = append(append(dst, gap.Neighborhood...), ' ')
		dst = append(append(dst, start.format(gap.Start)...), '/')
		dst = append(append(dst, end.format(gap.End)...), ' ')
		dst = append(append(dst, gap.Status...), " ("...)
		dst = append(append(dst, gap.Reason...), ')')
		if gap.Status == client.StatusWithheld && !gap.Final {
			dst = append(dst, " provisionally"...)
		}
	}
	return dst
}
