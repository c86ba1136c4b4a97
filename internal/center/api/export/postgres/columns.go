package postgres

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// column is a column of a table. A statement gets all its values as one array.
type column struct {
	name, sqlType string
	listValues    func([]client.Total) any
}

type columns []column

func newColumn[Value any](name, sqlType string, getValue func(*client.Total) Value) column {
	return column{name, sqlType, func(totals []client.Total) any {
		values := make(pgtype.FlatArray[Value], len(totals))
		for index := range totals {
			values[index] = getValue(&totals[index])
		}
		return values
	}}
}

// newOptionalTextColumn stores an empty string as null.
func newOptionalTextColumn(name string, getValue func(*client.Total) string) column {
	return newColumn(name, "text", func(t *client.Total) pgtype.Text {
		return pgtype.Text{String: getValue(t), Valid: getValue(t) != ""}
	})
}

var pendingColumns = columns{
	newColumn("neighborhood", "text", func(t *client.Total) string { return t.Neighborhood }),
	newColumn("name", "text", func(t *client.Total) string { return t.Name }),
	newColumn("feeder", "text", func(t *client.Total) string { return t.Feeder }),
	newColumn("substation", "text", func(t *client.Total) string { return t.Substation }),
	newColumn("interval_start", "timestamptz", func(t *client.Total) time.Time { return t.Start }),
	newColumn("interval_end", "timestamptz", func(t *client.Total) time.Time { return t.End }),
}

// totalColumns are those of the final rows of a CSV export, so that `fogsum verify` accepts a copy of the table.
var totalColumns = slices.Concat(pendingColumns, columns{
	newColumn("interval", "bigint", func(t *client.Total) int64 { return int64(t.Interval) }),
	newColumn("status", "text", func(t *client.Total) string { return t.Status }),
	newOptionalTextColumn("reason", func(t *client.Total) string { return t.Reason }),
	newColumn("total_wh", "bigint", func(t *client.Total) *int64 { return t.TotalWh }),
	newColumn("included_count", "integer", func(t *client.Total) int { return t.IncludedCount }),
	newColumn("reported_count", "integer", func(t *client.Total) *int { return t.ReportedCount }),
	newColumn("enrolled_count", "integer", func(t *client.Total) int { return t.EnrolledCount }),
	newColumn("coverage_percent", "float8", func(t *client.Total) float64 { return t.CoveragePercent }),
	newColumn("settled_at", "timestamptz", func(t *client.Total) pgtype.Timestamptz {
		return pgtype.Timestamptz{Time: t.SettledAt, Valid: !t.SettledAt.IsZero()}
	}),
	newColumn("final", "boolean", func(t *client.Total) bool { return t.Final }),
	newColumn("closing", "boolean", func(t *client.Total) bool { return t.Closing }),
	newOptionalTextColumn("included_hash", func(t *client.Total) string { return t.IncludedHash }),
	newColumn("signature", "text", func(t *client.Total) string { return t.Signature }),
	newColumn("total_varh", "bigint", func(t *client.Total) *int64 { return t.TotalVarh }),
	newColumn("power_factor", "float8", func(t *client.Total) *float64 { return t.PowerFactor }),
	newOptionalTextColumn("reactive_signature", func(t *client.Total) string { return t.ReactiveSignature }),
	newOptionalTextColumn("subtotals_by", func(t *client.Total) string { return t.SubtotalsBy }),
	newOptionalTextColumn("subtotals_reason", func(t *client.Total) string { return t.SubtotalsReason }),
	newOptionalTextColumn("subtotals_signature", func(t *client.Total) string { return t.SubtotalsSignature }),
}, listSubtotalColumns())

func listSubtotalColumns() (list columns) {
	for index := range partition.MaxLabelCount {
		list = append(list,
			newSubtotalColumn(index, "label", "text", func(s *client.Subtotal) *string { return &s.Label }),
			newSubtotalColumn(index, "wh", "bigint", func(s *client.Subtotal) *int64 { return s.TotalWh }),
			newSubtotalColumn(index, "included_count", "integer",
				func(s *client.Subtotal) *int { return &s.IncludedCount }),
			newSubtotalColumn(index, "enrolled_count", "integer",
				func(s *client.Subtotal) *int { return &s.EnrolledCount }))
	}
	return list
}

func newSubtotalColumn[Value any](index int, field, sqlType string, getValue func(*client.Subtotal) *Value) column {
	return newColumn(fmt.Sprintf("subtotal_%d_%s", index+1, field), sqlType, func(t *client.Total) *Value {
		if index >= len(t.Subtotals) {
			return nil
		}
		return getValue(&t.Subtotals[index])
	})
}

func (c columns) join(format func(index int, quotedName, sqlType string) string) string {
	parts := make([]string, len(c))
	for index, column := range c {
		parts[index] = format(index, pgx.Identifier{column.name}.Sanitize(), column.sqlType)
	}
	return strings.Join(parts, ", ")
}

func (c columns) formatNames() string {
	return c.join(func(_ int, quotedName, _ string) string { return quotedName })
}

func (c columns) formatDefinitions() string {
	return c.join(func(_ int, quotedName, sqlType string) string { return quotedName + " " + sqlType })
}

// formatRows returns a table expression with the arrays of listArrays, which begin at parameter firstParameter.
func (c columns) formatRows(firstParameter int) string {
	parameters := c.join(func(index int, _, sqlType string) string {
		return fmt.Sprintf("$%d::%s[]", firstParameter+index, sqlType)
	})
	return fmt.Sprintf("unnest(%s) AS input (%s)", parameters, c.formatNames())
}

func (c columns) listArrays(totals []client.Total) (arrays []any) {
	for _, column := range c {
		arrays = append(arrays, column.listValues(totals))
	}
	return arrays
}
