package export

import (
	"slices"
	"strconv"

	"fogsum.example/fogsum/client"
)

var loadColumns = []column[client.Rollup]{
	{"average_kw", cellNumber, func(b []byte, r *client.Rollup) []byte { return appendDecimal(b, r.AverageKW, 3) }},
	{"peak_kw", cellNumber, func(b []byte, r *client.Rollup) []byte { return appendDecimal(b, r.PeakKW, 3) }},
	{"min_kw", cellNumber, func(b []byte, r *client.Rollup) []byte { return appendDecimal(b, r.MinKW, 3) }},
	{"peak_start", cellToken, func(b []byte, r *client.Rollup) []byte { return appendTime(b, r.PeakStart) }},
	{"peak_coverage_percent", cellNumber, func(b []byte, r *client.Rollup) []byte {
		return appendDecimal(b, r.PeakCoveragePercent, 2)
	}},
}

// loadTableColumns mark a load that lacks a total, which a reader could take for a light one.
var loadTableColumns = slices.Concat(selectColumns(loadColumns, "average_kw"),
	omitInSingleInterval(selectColumns(loadColumns, "peak_kw", "peak_start", "peak_coverage_percent")),
	[]column[client.Rollup]{{"load", cellToken, func(b []byte, r *client.Rollup) []byte {
		if r.PublishedCount < r.ExpectedCount || r.UnsplitCount > 0 {
			return append(b, "incomplete"...)
		}
		return b
	}}})

// omitInSingleInterval leaves columns empty for a period of one interval, whose peak is its average.
func omitInSingleInterval(columns []column[client.Rollup]) []column[client.Rollup] {
	for index, original := range columns {
		columns[index].appendCell = func(b []byte, r *client.Rollup) []byte {
			if r.IntervalCount == 1 {
				return b
			}
			return original.appendCell(b, r)
		}
	}
	return columns
}

func appendDecimal(dst []byte, value *float64, decimalCount int) []byte {
	if value == nil {
		return dst
	}
	return strconv.AppendFloat(dst, *value, 'f', decimalCount, 64)
}
