package export

// Spark writes a timestamp as INT96: the nanoseconds of the day, then the Julian day. Package parquet converts
// that to a timestamp as if it were an integer.

import (
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
)

const julianDayOfUnixEpoch = 2440588

// convertInt96Timestamps replaces each INT96 in row by its microseconds since the Unix epoch.
// A null becomes 0, because package parquet panics on it. Its definition level still marks it as null.
func convertInt96Timestamps(row parquet.Row, columns []int) {
	for index, value := range row {
		if !slices.Contains(columns, value.Column()) {
			continue
		}
		var microseconds int64
		if !value.IsNull() {
			day := time.Unix(0, 0).UTC().AddDate(0, 0, int(value.Int96()[2])-julianDayOfUnixEpoch)
			microseconds = day.Add(time.Duration(value.Int96().Int64())).UnixMicro()
		}
		row[index] = parquet.Int96Value(deprecated.Int64ToInt96(microseconds)).
			Level(value.RepetitionLevel(), value.DefinitionLevel(), value.Column())
	}
}

// listInt96Columns returns the indexes of the columns of schema that have the type INT96.
func listInt96Columns(schema *parquet.Schema) (columns []int) {
	for index, path := range schema.Columns() {
		if column, _ := schema.Lookup(path...); column.Node.Type().Kind() == parquet.Int96 {
			columns = append(columns, index)
		}
	}
	return columns
}

// isInt96Microseconds reports whether value is a valid time that converts to microseconds without loss or overflow.
func isInt96Microseconds(value deprecated.Int96) bool {
	timeOfDay := time.Duration(value.Int64())
	return value[2] < 2*julianDayOfUnixEpoch &&
		timeOfDay >= 0 && timeOfDay < 24*time.Hour && timeOfDay%time.Microsecond == 0
}
