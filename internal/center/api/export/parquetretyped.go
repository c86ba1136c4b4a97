package export

// A tool that converts or saves an export infers the type of each column. It may store a time or a number as text, a
// name as a number, and an empty list with any type. Package parquet converts none of these exactly. So such a
// column is hidden from it, and its values are read as those of a JSON Lines file.

import (
	"encoding/hex"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

const julianDayOfUnixEpoch = 2440588

// retypedColumn is a top-level column whose type differs in kind from that of an export.
type retypedColumn struct {
	name       string
	columnType parquet.Type
}

// retypedColumns maps the index of each such column of a file to the column.
type retypedColumns map[int]retypedColumn

// hiddenField has a name that no export has.
type hiddenField struct{ parquet.Field }

func (f *hiddenField) Name() string { return "hidden " + f.Field.Name() }

// visibleSchema is the schema of a file with other fields.
type visibleSchema struct {
	parquet.Node
	fields []parquet.Field
}

func (s *visibleSchema) Fields() []parquet.Field { return s.fields }

// findRetypedColumns also returns schema with those columns hidden.
func findRetypedColumns(schema *parquet.Schema) (retypedColumns, parquet.Node) {
	columns, visible := retypedColumns{}, &visibleSchema{Node: schema}
	expectedFields := map[string]parquet.Field{}
	for _, field := range parquet.SchemaOf(parquetRow{}).Fields() {
		expectedFields[field.Name()] = field
	}
	for _, field := range schema.Fields() {
		expected, isKnown := expectedFields[field.Name()]
		if isKnown && field.Leaf() && !field.Repeated() && isRetyped(field.Type(), expected) {
			leaf, _ := schema.Lookup(field.Name())
			columns[leaf.ColumnIndex], field = retypedColumn{field.Name(), field.Type()}, &hiddenField{field}
		}
		visible.fields = append(visible.fields, field)
	}
	return columns, visible
}

func isRetyped(actual parquet.Type, expected parquet.Node) bool {
	isBinary := actual.Kind() == parquet.ByteArray || actual.Kind() == parquet.FixedLenByteArray
	return !expected.Leaf() || actual.Kind() == parquet.Int96 ||
		(isBinary || expected.Type().Kind() == parquet.ByteArray) && !parquet.EqualTypes(actual, expected.Type())
}

// decodeInto sets one of fields for each value that row has in the columns.
func (c retypedColumns) decodeInto(fields *jsonRow, row parquet.Row) error {
	for _, value := range row {
		column, isRetyped := c[value.Column()]
		if !isRetyped || value.IsNull() {
			continue
		}
		converted, isExact := convertValue(value, column.columnType)
		if !isExact {
			return fmt.Errorf("column %q: the stored value %.60q of type %s does not convert exactly",
				column.name, value.String(), column.columnType)
		}
		object, err := json.Marshal(map[string]any{column.name: converted})
		if err == nil {
			err = json.Unmarshal(object, fields, jsonRowOptions)
		}
		if err != nil {
			return fmt.Errorf("column %q: %w", column.name, err)
		}
	}
	return nil
}

// convertValue returns what a reader sees in value, as a value that encodes to JSON.
func convertValue(value parquet.Value, columnType parquet.Type) (converted any, isExact bool) {
	switch getLogicalType(columnType).(type) {
	case *format.StringType:
		return string(value.ByteArray()), true
	case *format.JsonType:
		return jsontext.Value(value.ByteArray()), true
	case *format.UUIDType: // DuckDB may take included_salt for one.
		return hex.EncodeToString(value.ByteArray()), true
	}
	if value.Kind() == parquet.Int96 { // Spark's timestamps have the nanoseconds of the day, then the Julian day.
		timeOfDay, julianDay := time.Duration(value.Int96().Int64()), value.Int96()[2]
		day := time.Unix(0, 0).UTC().AddDate(0, 0, int(julianDay)-julianDayOfUnixEpoch)
		return day.Add(timeOfDay), julianDay < 2*julianDayOfUnixEpoch && timeOfDay >= 0 && timeOfDay < 24*time.Hour
	}
	return getNumber(value), isLossless(value, columnType, parquet.Int(64).Type())
}
