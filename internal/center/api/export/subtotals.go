package export

// CSV has no lists, so each of the three possible subtotals has columns of its own.

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// isSubtotalColumn reports whether name is that of a column of subtotals. Exports of earlier releases have none.
func isSubtotalColumn(name string) bool { return strings.HasPrefix(name, "subtotal") }

var subtotalColumnPrefixes = [partition.MaxLabelCount]string{"subtotal_1_", "subtotal_2_", "subtotal_3_"}

func listSubtotalColumns() []column[client.Total] {
	columns := []column[client.Total]{
		{"subtotals_by", cellToken, func(b []byte, t *client.Total) []byte { return append(b, t.SubtotalsBy...) }},
		{"subtotals_reason", cellToken, func(b []byte, t *client.Total) []byte {
			return append(b, t.SubtotalsReason...)
		}},
	}
	for index := range partition.MaxLabelCount {
		addColumn := func(field string, kind cellKind, appendCell func([]byte, *client.Subtotal) []byte) {
			columns = append(columns, column[client.Total]{
				subtotalColumnPrefixes[index] + field, kind, func(b []byte, t *client.Total) []byte {
					if index >= len(t.Subtotals) {
						return b
					}
					return appendCell(b, &t.Subtotals[index])
				},
			})
		}
		addColumn("label", cellText, func(b []byte, s *client.Subtotal) []byte { return append(b, s.Label...) })
		addColumn("wh", cellNumber, func(b []byte, s *client.Subtotal) []byte { return appendInteger(b, s.TotalWh) })
		addColumn("included_count", cellNumber, func(b []byte, s *client.Subtotal) []byte {
			return appendInteger(b, &s.IncludedCount)
		})
		addColumn("enrolled_count", cellNumber, func(b []byte, s *client.Subtotal) []byte {
			return appendInteger(b, &s.EnrolledCount)
		})
	}
	return append(columns, column[client.Total]{
		"subtotals_signature", cellToken,
		func(b []byte, t *client.Total) []byte { return append(b, t.SubtotalsSignature...) },
	})
}

// flatSubtotal has the cells of one subtotal, each nil if it is empty.
type flatSubtotal struct {
	label                        *string
	totalWh                      *int64
	includedCount, enrolledCount *int
}

// appendTo adds s to the subtotals of total, unless all its cells are empty.
func (s flatSubtotal) appendTo(total *client.Total) {
	if s != (flatSubtotal{}) {
		total.Subtotals = append(total.Subtotals, client.Subtotal{
			Label: *cmp.Or(s.label, new("")), TotalWh: s.totalWh,
			IncludedCount: *cmp.Or(s.includedCount, new(-1)), EnrolledCount: *cmp.Or(s.enrolledCount, new(-1)),
		})
	}
}

// FlatSubtotals has the columns of CSV, which a database keeps when it converts such an export to another format.
// It is exported so that the decoders see its fields when it is embedded.
type FlatSubtotals struct {
	Label1    *string `json:"subtotal_1_label" parquet:"subtotal_1_label"`
	Wh1       *int64  `json:"subtotal_1_wh" parquet:"subtotal_1_wh"`
	Included1 *int    `json:"subtotal_1_included_count" parquet:"subtotal_1_included_count"`
	Enrolled1 *int    `json:"subtotal_1_enrolled_count" parquet:"subtotal_1_enrolled_count"`
	Label2    *string `json:"subtotal_2_label" parquet:"subtotal_2_label"`
	Wh2       *int64  `json:"subtotal_2_wh" parquet:"subtotal_2_wh"`
	Included2 *int    `json:"subtotal_2_included_count" parquet:"subtotal_2_included_count"`
	Enrolled2 *int    `json:"subtotal_2_enrolled_count" parquet:"subtotal_2_enrolled_count"`
	Label3    *string `json:"subtotal_3_label" parquet:"subtotal_3_label"`
	Wh3       *int64  `json:"subtotal_3_wh" parquet:"subtotal_3_wh"`
	Included3 *int    `json:"subtotal_3_included_count" parquet:"subtotal_3_included_count"`
	Enrolled3 *int    `json:"subtotal_3_enrolled_count" parquet:"subtotal_3_enrolled_count"`
}

func (f *FlatSubtotals) appendTo(total *client.Total) {
	flatSubtotal{f.Label1, f.Wh1, f.Included1, f.Enrolled1}.appendTo(total)
	flatSubtotal{f.Label2, f.Wh2, f.Included2, f.Enrolled2}.appendTo(total)
	flatSubtotal{f.Label3, f.Wh3, f.Included3, f.Enrolled3}.appendTo(total)
}

// parseCSVSubtotals sets the subtotals of total. parseInteger records its own errors.
func parseCSVSubtotals(total *client.Total, row table.Row, parseInteger func(string, int64, int64) int64) {
	total.SubtotalsBy, total.SubtotalsReason = row.Text("subtotals_by"), row.Text("subtotals_reason")
	total.SubtotalsSignature = row.Text("subtotals_signature")
	parseCount := func(column string) *int {
		if row.Text(column) == "" {
			return nil
		}
		return new(int(parseInteger(column, 0, math.MaxInt32)))
	}
	for index := range partition.MaxLabelCount {
		prefix := subtotalColumnPrefixes[index]
		cells := flatSubtotal{
			includedCount: parseCount(prefix + "included_count"), enrolledCount: parseCount(prefix + "enrolled_count"),
		}
		if label := row.Text(prefix + "label"); label != "" {
			cells.label = new(removeTextMarker(label))
		}
		if row.Text(prefix+"wh") != "" {
			cells.totalWh = new(parseInteger(prefix+"wh", -1<<53, 1<<53))
		}
		cells.appendTo(total)
	}
}

// appendSubtotalSummary appends the cell of a table, such as "A=120 B=95 C=-4".
func appendSubtotalSummary(dst []byte, total *client.Total) []byte {
	if total.SubtotalsReason != "" {
		return fmt.Appendf(dst, "withheld (%s)", total.SubtotalsReason)
	}
	for index, subtotal := range total.Subtotals {
		if index > 0 {
			dst = append(dst, ' ')
		}
		dst = appendInteger(append(append(dst, subtotal.Label...), '='), subtotal.TotalWh)
	}
	return dst
}
